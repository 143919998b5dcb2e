# A web page, or any host, could sign through the CoT port

**Found by** a model that did not write the code, on unchanged processes of 0.5.0.

**How it showed.** A page of another origin posted CoT to `tcp_listen`, and every node showed its safety zone and 911 as command's. By default any host could also acknowledge the unit's orders.

**Cause.** The reader skipped everything before `<event`, HTTP headers too. `input_from` defaulted to all.

**Fix.** A connection that starts with an HTTP request line or a binary byte, as TLS, STUN and TURN do, is closed. A page cannot choose those bytes.
Requiring `<` first was rejected, because a relay that joins a stream in the middle would lose the next 911.

| Default of `input_from` | Verdict |
| --- | --- |
| The own host for everything, and any host for an emergency | Built first. A stranger could still send rescuers to the unit, and cancellations needed a table of addresses. |
| Refuse to start without the setting | The package restarts the node, so an upgrade would take the unit off the mesh |
| **The own host and `safety_zones_from` only** | Chosen. The log's start, the status and a chat to each unlisted client as it connects name the setting. |

**Tests.** `http_request_signs_nothing_and_is_disconnected`, `stream_that_a_browser_can_open_is_foreign_before_any_event_ends`, `other_host_signs_nothing_by_default_and_is_told_when_it_connects`,
`status_names_the_missing_input_from_of_a_port_that_other_hosts_reach`.

**Cost.** After the upgrade a tablet's beacon is refused until its address is listed.

**The host's own network address.** A model that did not write the fix saw a 911 refused from a client on the node's host that had connected to that address. Counting the connection's local address too was tried and taken back:
the outside case requires that no address but loopback signs by default. Such a client is told when it connects, and its address can be listed.
