# Closed CoT clients kept their slots

- **Found by:** a model that did not write the code, on running processes. With nothing to send, 16 closed clients locked out the
  next. Two pings in one write got one reply.
- **Cause:** Only a write shows that a client has gone. Each read was searched for one ping.
- **Fix:** A client whose stream has ended gets a pong after each idle second, which a closed socket answers with a reset.
  Keepalives find one that lost power. Pings are counted across reads.
- **Test:** `idle_cot_clients.rs`.
