# Unicast CoT fell back to the radio

Found by a model tester, on an unchanged node in a network namespace.

- **Symptom:** A tablet on USB was unplugged, and its CoT left on the radio in plain text, because the default route led there.
- **Cause:** Only multicast required `udp_interface`. A unicast socket follows the routing table.
- **Fix:** Without `udp_interface`, each batch is dropped, with a warning, while the main routing table reaches the destination only by a default route on the radio's interface.
- **Rejected:** Requiring `udp_interface` would stop upgraded nodes. A `udpout` link has no such check, because a false refusal would cost an autopilot its traffic reports. The manual says so.
- **Cost:** A read of the routing table for each batch. A client that is meant to be reached that way, or by policy routing beside it, needs `udp_interface`.
  A radio with unicast destinations and no `interface` is not recognized.
- **Tests:** `test_unicast_cot_does_not_follow_the_default_route_to_the_radio`.

**Wide routes and MAVLink.** A model tester found that a route such as 10.0.0.0/8 still took an unplugged tablet's events, and any route an autopilot's traffic reports.

| Option | Result |
| --- | --- |
| Nothing on the radio's interface | Cuts off an autopilot or a tablet on the radio's Ethernet segment |
| Refuse the radio once another interface has led there | Misses a device that is unplugged at the start |
| **Refuse a route wider than a /24 that sends without the device** | Chosen. On the segment itself, ARP fails for an absent device and nothing is sent. Through a gateway, or without ARP, it is. |

The kernel is now asked for its route over netlink, which covers policy routing, IPv6 and local addresses. `tcp`, `udpout` and the answers of `udpin` have the same check, and the status names a refusal.
A narrow route is the way to ask for the radio. Test: `test_output_for_an_unplugged_device_stays_off_the_radio`.
