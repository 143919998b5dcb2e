# A second radio

A node had one radio, so two nets on the same ground needed a hub to see each other. [The manual](../docs/backhaul.md#two-radios) describes the result.
Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| One replica, and the live path once for each link | The least memory and verification. But every task reaches the replica through its link's `Context`, and the set of silent heads, the fork search and the restart guard each assume one neighbourhood. |
| Two daemons, joined by the backhaul on loopback | It works without code, and needs a second enrolment, state directory and status. |
| A second node inside the first, which signs no log, joined by a connection in memory | Chosen. Its peers, plan and budgets are separate by construction, and the gateway's code decides what crosses. |

The second node has the unit's keys, so it must never sign a position or a message: two authors under one key would look like a clone.
It gets no fix, no store of its slot counter is answered, and its author of messages is disabled. It takes its time from the first node, as a viewer does from a hub.

It costs a second verification of every bundle and a second history in memory. The other net sees the unit as an import, and so does not plan it as a forwarder.

`scenarios/two-radios-23.toml` kills the only such node, rotates its key and revokes another unit. In `sim`, seeds 1 to 4 keep every promise on IP radios and on hopping ones.
The first version dropped the outputs of the first input, which hold the roster and the stored marks. The checker found it at once.
