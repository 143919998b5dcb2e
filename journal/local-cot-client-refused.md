# The route check dropped CoT for a client on the same host

Found by a model tester, on an unchanged node in a network namespace. It is a regression of [the route check](unicast-cot-on-the-radio.md).

- **Symptom:** With the default route on the radio, nothing was sent to `0.0.0.0` or to a /32 address of the host.
- **Cause:** The main routing table omits local addresses.
- **Fix:** `0.0.0.0` is exempt, as is a destination that the kernel also selects as the source address.
- **Cost:** One more socket for each batch that the table would refuse.
- **Test:** `test_unicast_cot_reaches_an_address_of_its_own_host`.
