# A user's test of thinning, forks, the backhaul and planning

A model's test, by a model that did not write the code. The nodes were real processes on loopback, with simulated NMEA receivers and a relay that lost, delayed or partitioned datagrams.
The build was 311c50b, on three cores of a busy machine. Unless a count is given, each case ran once.

## Fixed

Each but the last has a test that was seen to fail without its fix.

| Steps | Before | After |
| --- | --- | --- |
| `firemesh plan` at a node of two joined nets | The other net's units, and those without a radio, counted as load and as cut off | It takes one net, by `--net` |
| `firemesh plan` at a node of `run` or `demo` | "This node's protocol measures no links". `/v1/records` was empty too. | Both are served |
| `firemesh plan --grounded` on a fleet of drones | 0 units "fit", exit 0 | Exit 2 |
| `firemesh fleet` at a node that hears no radio | Its own row never had a report, so its own low battery raised no warning | The node takes the report from the run that it signs |
| `firemesh status` at a viewer without a radio | Up to 2.5% of airtime sent | 0 |
| A second radio's `net` with a decomposed accent | By the code, it matched no certificate | Normalized as they are |

## Open

**Emergencies are late on an overloaded slow channel.** The fleet is 86 crews and 7 repeaters on a line of 48 km, on IP radios at 40% loss, with three emergencies. The table has the slowest, in `sim` with seeds 1 to 3.

| Variant | 330 kbit/s | 450 kbit/s | 800 kbit/s | 2.5 Mbit/s |
| --- | --- | --- | --- | --- |
| As it is | 23 s, 16 s, never | 4.9, 6.6, 6.9 s | 1.5, 2.0, 1.2 s | 0.2, 0.6, 0.3 s |
| Urgent records go before late bundles, as proofs do | 5.1, 22, 16 s | 7.3, 3.1, 4.0 s | | |
| Each forwarder pushes three more copies, 250 ms apart | 10, 9.9, 10 s | 7.4, 10, 6.5 s | | |
| Both | 14, 14, 4.7 s | 4.7, 4.2, 7.9 s | | |

A push that is lost costs a digest, a request and an answer, which take 1 to 3 s on each hop. No variant reached 3 s, so none was kept. The first guess was that thinning starves records. But this fleet never thins: it predicts 71% while
90% is used. In `target/large-fire-thinned-1200`, with all units on from the start and no fault, three emergencies took at most 0.5 s and a mark 1.5 s.

- **A hub's own revocation** stayed in the net where it was submitted while that hub was the only one, and the other sites kept their connections to it. They were joined again 5.7 s after a second hub started. The manual now says so.
- **A second radio's `net` is not checked.** A misspelt name, or the node's own net, still joined two nets of three units with no late entry. A large net was not tried.
- **A node without a radio** assesses a plan at the default 2.5 Mbit/s. The manual now says so.
- **The loss in health reports** was 11 to 56%, and 32% on average, among six nodes that lost 40%.
- **A TAK client can get its drawing back before that is on the disk.** A kill in that instant loses the zone. The API and the command line confirm only after the store.

## What held

| Attempt | Result |
| --- | --- |
| Two nets of 14 nodes with two hubs, three gateways, a node with two radios and a repeater without a receiver, at 30% loss and a backhaul round trip of 0 or 600 ms. Five seeds, 100 or 200 s of kills, empty and old disks, pauses, partitions, cuts and silent receivers | No honest key was marked, no age was understated, and no position went back within a boot. All nodes were joined 0.8 to 3.5 s after the last fault. |
| After each of those, a clone that only two nodes hear, and that stops before the heal | Marked on all 14 nodes within 0.8 s of the heal, or within 4.1 s in the two runs whose witnesses had restarted |
| 170 processes at 152% of capacity by `plan`, of which 120 stop at 60 s | Every sampled node reported thinning after about 25 s, and none 16 s after the stop. Authenticity and monotonicity held. While it lasted, 19% of the pairs within 1.5 km were late, an emergency took 12.5 s at the median, and the mark missed its 10 s. |
| 93 processes at 155%, over six hops | The same two promises held. Only about half of the nodes thinned, the equivocator was not marked in 80 s, and the mesh was still congested 50 s after 50 units had stopped. |
| 169 processes in a layout that was less than half connected, by mistake | No node thinned. No pair was late from 5 s after the stop. |
| With 600 ms and 2% loss: a revoked hub that restarts on an empty disk, a gateway that is rotated during its outage, and a hub that is rotated while it runs | The revoked hub got no position. The gateway's net was back 9.8 s after its link. The post's export had no gap but that of a revoked unit. |
| 211 exports of a node that runs and is killed eight times | All valid, with no unreadable bundle. A missing directory, an existing file and another incident's state are refused. |
| 51 variants of a unit list with roles, divisions and nets, and 68 of a GeoJSON and a KML file of zones | No misread, except that the role "command." or one in full-width letters grants nothing, silently. Each rejection names its cause. |
| The chain of `neighbours_that_all_lack_a_head_...`, seeds 1 to 1,500 in `sim` | No violation of monotonicity, authenticity or accountability. An intermediate build once had one with seed 115. That build was not run again, so its cause is not known. |

## The repeat on the final code

These ran on 510e710, with the same relay.

| Attempt | Result |
| --- | --- |
| At 40% loss, a command key withdraws a safety zone and is revoked, while the zone's signer and a crew are away. Two runs | All five nodes, a new one too, had the withdrawal 3.4 and 3.6 s after the heal. The same zone could be marked again. |
| Twelve starts on an empty disk beside 64 zones, of which 60 are large | The alerts were complete after 11.8 to 12.7 s, each time with all 64. |
| A key rotation in each of those runs | The unit was at most 1.4 s old at three other nodes. |
| A gateway's outage of 65 s, in which a crew stops | The post's history read complete 10.6 s after the return, and had all of that crew's positions. It read incomplete once more, for 9 bundles, 3.5 s later. |
| The 14 nodes' faults for 130 s, with emergencies and three or four rotations, and then the clone. Two seeds | No honest mark, wrong age or lost emergency. All nodes had one hop key, and marked the clone within 3.9 s. Four seeds on dd2c6d1 held too. |
| The revoked and the rotated hub, `plan --net`, a lone node's own report and a viewer's airtime | As fixed or described above |

A third run of the zones was void, because a port that the test had chosen was taken, and its node exited with that cause. Two earlier runs of the empty disks read a wrong field of the alerts, and two a wrong condition.
Not repeated by hand: the deletion in TAK, the memory beside slow clients, and the recovery of a hop key in a large group.
