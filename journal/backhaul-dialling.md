# Dialling kept a slow link down

**Found by** a model that did not write the code, on unchanged processes of 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a modem stalled for 10 s at 48 kbit/s, the gateway never reconnected | A handshake every 2 s sent 30 kbit/s for each hub, so the queue stayed above their 4 s timeout | A probe of 32 bytes must be answered within 3 s first. Other attempts back off to 64 s | `dialling_a_silent_hub_takes_little_bandwidth`, `a_hub_answers_a_probe` |
| An import of 60 zones at 28 kbit/s started the same | Statuses waited over 10 s behind the records | Any message keeps a connection open | `a_peer_whose_statuses_wait_behind_other_messages_stays_connected` |
| A restart of the only hub cost 10 s | Its key for stateless resets was random, and clients paused for 1 s | The key derives from the identity. It took 4.9 s in one run | `a_restarted_hub_resets_its_connections` |
| A rolling restart of two hubs made positions 5 s old | A second hub was dialled only every 10 s | It is probed like the first | `dialling_a_silent_hub_takes_little_bandwidth` has a packet in each second |
| One host could hold all 128 unauthenticated connections (found by reading) | No limit for an address | 32 for each IPv4 address or IPv6 prefix | `one_host_cannot_hold_every_unauthenticated_connection` |

**Options.** A plain backoff would make the end of a long outage as late as its interval. QUIC's version negotiation would be a standard probe, but needs 1,200 bytes.
A stateless reset answers any short packet, if the hub does not first check its connection id.

**Cost.** A reconnection after an outage takes one more round trip. A hub answers any host's short packet with a shorter one, up to 500 a second.
Four hosts can still hold all unauthenticated connections. On a network that drops the probes, a reconnection can take 64 s.
