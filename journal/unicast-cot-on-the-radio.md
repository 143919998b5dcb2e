# Unicast CoT fell back to the radio

Found by a model tester, on an unchanged node in a network namespace.

- **Symptom:** A tablet on USB was unplugged, and its CoT left on the radio in plain text, because the default route led there.
- **Cause:** Only multicast required `udp_interface`. A unicast socket follows the routing table.
- **Fix:** Without `udp_interface`, each batch is dropped, with a warning, while the main routing table reaches the destination only by a default route on the radio's interface.
- **Rejected:** Requiring `udp_interface` would stop upgraded nodes. A `udpout` link has no such check, because a false refusal would cost an autopilot its traffic reports. The manual says so.
- **Cost:** A read of the routing table for each batch. A client that is meant to be reached that way, or by policy routing beside it, needs `udp_interface`.
  A radio with unicast destinations and no `interface` is not recognized.
- **Tests:** `test_unicast_cot_does_not_follow_the_default_route_to_the_radio`, `only_the_preferred_default_route_counts`.
- **Open:** A model tester found that a wide route on the radio, such as 10.0.0.0/8, still takes an unplugged tablet's events. The table does not tell it from a route that is meant for the client.
  `test_output_for_an_unplugged_device_stays_off_the_radio` shows that and the `udpout` link, as expected failures.
