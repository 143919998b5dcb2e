# Records do not spread while no node has GNSS time (open)

- **Found by:** a model tester, on real processes. `submit` exited 0, and after 45 s no neighbour had the records. They spread 1.5 s after any node got GNSS time.
- **Cause:** As read from the code, nodes on their wall clocks exchange no digests, and only a locked-out node offers records without one.
- **Not tried:** Such offers would also have to keep the perimeter off the fallback key. A refusal would stop an operator from preparing a device indoors.
- **Test:** `revocation_spreads_while_no_node_has_gnss_time`, an expected failure.
