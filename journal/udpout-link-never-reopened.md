# A `udpout` link never recovered, and never started for NMEA

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** After an address change, or an interface that came up late, nothing arrived until a restart. An NMEA
  server never learned the node's address.
- **Cause:** A connected socket keeps its source address, and its reader had no timeout. The NMEA input sent nothing.
- **Fix:** A silent `udpout` link compares its source address with the route's twice a second, and reopens if they
  differ. The NMEA input sends an empty line on each opening.
- **Cost:** None known, after the correction below.
- **Tests:** `udpout_fails_once_its_source_address_is_not_the_routes`,
  `udp_server_that_sends_sentences_without_line_feeds_is_read`.

**Regression**, found by a model that tested the fix on running nodes: after 10 s of silence the link reopened from a new port,
and PX4 sends only to its first partner's. The link now binds its previous port again, unless another process has taken it
(`reopened_udpout_link_keeps_its_source_port`). PX4's behaviour is from its source, and was tested with a mock.

A restart of the node lost PX4 in the same way, as a model found with that mock. The first source port is now derived from the peer's port,
from 61000 up (`udpout_link_has_the_same_source_port_after_a_restart`).

If that port was in use at the first start, a restart still lost PX4, as a model reproduced with that mock. The link now binds four derived ports, sends
from the first, and stays with the one that receives (`udpout_link_is_heard_again_after_a_restart_that_finds_its_first_port_free`). It costs three sockets.
No node can hear PX4 while another process holds the very port that PX4 sends to.
