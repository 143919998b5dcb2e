# The outside check of 0.4.0

A model that did not write the product ran the [black box](../docs/independent-check.md) against it. Every decision below is model-labelled.
The machine was virtual, with 32 EPYC cores and a load average of up to 200 from other builds, and 60 in the final runs. Each small fleet had one or two cores.
The 600-unit runs are in [their own entry](full-size-on-several-machines.md), as are [the cases](cases-from-outside.md).

## What was missing

The black box had no check of zones, the backhaul or an upgrade, its messages had one fixed schedule, and its soak had never ended. It gained `backhaul`, `upgrade` and `messages --random-s`.

`backhaul` runs the schedule of `messages` unchanged on two nets, so that the same mutations apply. Zones were not added to `messages` itself, which runs in CI and would take 50 s longer.
`upgrade` first starts the new nodes with all frames lost, because a neighbour would otherwise replace whatever a disk had lost.

## Every run

The loss is 40%, and a fleet has 15 units unless stated. "Late" counts failed `delivery` checks.

| Seed | Command | Build | Result |
| --- | --- | --- | --- |
| 1301 | `soak`, 120 units on 2 cores | 311c50b4 | Stopped after 2 minutes without a verdict: the cores were saturated |
| 1301 | `soak`, 80 units on 2 cores | 311c50b4 | The same |
| 1301 | `soak`, 50 units on 2 cores, 1 hour | 311c50b4 | **Failed**: 131,515 of 1,746,758 late, and 2,065 of 1,208,595 `silent_units`. All else held. |
| 1301 | Its first 330 s on 4 cores | 49421078 | No violation. Invalid, as `growth` checked nothing |
| 1302, 1308 | `messages` | 311c50b4 | Passed. `mutate` reported 18 of 18 in both |
| 1303 | `backhaul` | 311c50b4 | Fault A, and then **failed**: 7 of 98,463 late, by up to 1 s, at the line's end while its drone had no fix. `mutate`: 27 of 27 |
| 1304 | `upgrade` | 311c50b4 | Failed by faults B and C |
| 1305 | `faults` | 311c50b4 | Passed. `mutate`: 30 of 30 |
| 1306 | `combined` | 311c50b4 | Passed |
| 1307 | `upgrade` | 311c50b4 | Passed |
| 1309 | `upgrade --delay-s 2100` | 49421078 | **Failed**: 4 of 917,655 late, all under 0.3.0. Every comparison held, with about 50,000 history rows at each node |
| 1310, 1312 | `upgrade`, with an executable that deletes two nodes' history and a third's records | 311c50b4 | Fault D |
| 1314 | The same | 311c50b4 | Failed as it must, with 36 violations of `operations` |
| 1311 | `messages --random-s 240` | 311c50b4 | Fault E, and **failed**: 185 of 141,428 late. Three fleets shared two cores, and the checker was delayed 65 times |
| 1313 | `messages --random-s 300` | 311c50b4 | Ended by the [product's fault](#a-damaged-directory-was-taken-for-another-incidents) |
| 1315 | `messages --random-s 300` | dd2c6d1c | Passed |
| 1316 | `messages --random-s 400` | dd2c6d1c | Failed by fault F alone |
| 1317 | `backhaul` | dd2c6d1c | Failed by fault F alone. `mutate`: 27 of 27 |
| 1318 | `messages --random-s 400` | dd2c6d1c | Passed |
| 1319 | `messages --random-s 400` | dd2c6d1c | Failed by fault G alone |
| 1320 | `faults` | 510e7108, the final code | Passed. `mutate`: 30 of 30 |
| 1321 | `upgrade` | 510e7108 | Passed |
| 1322 | `backhaul`, on one core | 510e7108 | **Failed**: 156 of 99,416 late. `mutate`: 27 of 27 |
| 1322 | The same on four cores, to test that cause | 510e7108 | Passed |
| 1323 | `combined` | 510e7108 | Passed |
| 1324 | `messages` | 510e7108 | Passed. `mutate`: 18 of 18 |
| 1301 | The soak's first 330 s on 2 cores | 510e7108 | **Failed**: 9,372 of 124,688 late, and 6 `silent_units` |
| 1301 | The same on 4 cores | 510e7108 | No violation. Invalid, as `growth` checked nothing |

No small run broke another check than `delivery`, apart from the checker's own faults. All that were late had one core for a fleet, or less.
In seed 1322, 152 of the late entries were at one node. After its restart it heard four forwarders, showed only its stored entries for 7.5 s, and was up to date after 11 s. Its ages were true.
A starved thread for signature checks would do that, as would a wait for old heads that is too long. It was not traced, and one pass on four cores does not exclude the second.

## The soak

I sized it for 0.012 cores a node. A small fleet spends its spare airtime, and a node of 50 takes 0.025, so two starts were too large and the third still had no slack.

| First 330 s, seed 1301 | Late | Airtime | Oldest entry |
| --- | --- | --- | --- |
| 510e7108 on 2 cores | 7.5% | 60% | 44.5 s |
| 510e7108 on 4 cores | 0 | 32% | 1.5 s |
| 49421078 on 4 cores | 0 | 28% | 1.5 s |

So the hour's 7.5% measures the processor. **The shortage does not only delay: it doubles the traffic, and 50 units then fill 2.5 Mbit/s for up to 40 s.** Which frames do so was not traced.
Ordinary signature checks run 10 nice levels below the protocol thread, which is 19 in a soak, so they starve first, and also share their core with other users' idle-priority work.
It was found after the last change of the code, and is a known issue without a marked test. No hour has run with enough cores, or on the final code.

`growth` made 50 checks, of memory and files at each of the 25 nodes that are never killed. One node went from 22.7 MiB to 31.6 at minute 30, and stayed between 27.9 and 29.1 from minute 35.
Its files levelled off at 3.6 MiB, and the largest archive was 944 of 1,024 KiB. The peak of any node was 35.3 MiB. None of 268 restarts marked a key or lowered a number.
The insiders' floods reached only 10,500 datagrams a second, which alone would have made the run invalid.
The run's checker could not damage a disk with a subdirectory, so a script moved one `incident-unknown/` away, at minute 52.

## A damaged directory was taken for another incident's

Seed 1313 cut each file of a 10 s old node and appended junk. The node then moved its history, picture and messages to `incident-unknown/`, with a warning about another incident.

**Cause.** Without a readable `incident` file or a record, the last bundle of each of eight segments tells whose files they are. The last bundle is the one that a damaged end hits.

**Fix.** The first bundle of each counts too. `damaged_file_ends_are_not_taken_for_another_incident` failed before. Its first version inverted the last byte, and passed without the fix.
A directory in which all 16 bundles decode and none verifies is still set aside, and nothing is deleted.

## Faults of the checker

The records of A, E, F and G were judged again after the correction. Nobody else has reviewed A to G.

| | Fault | Correction |
| --- | --- | --- |
| A | It crashed on a clone that had not started yet | Such a device is not silent |
| B | It took `rotate --at` for removed, which `--help` only hides | It gives each earlier option to the parser |
| C | It compared history rows after two more key changes, which alter their `trust` | It compares whole rows before those changes |
| D | It crashed on a lost perimeter or proof | Each is a violation |
| E | It required a drop zone's alert for a stood-down crew behind a partition | As the manual says, only while that crew's positions arrive |
| F | It ignored the zones that a node showed in its first 3 s, and so took a clearing alert for false | They count |
| G | It timed a stand-down's quiet from an earlier, equal message of the same signer | It also counts from the node's last change of that state |
| H | One mutation of `messages` had one response to fail on, and none if a restart took 1 s | The schedule counts from its restarts |

## Installation, and the manual of 0.3.0

| Step | Build | Result |
| --- | --- | --- |
| `cargo run --release -- demo` in a fresh clone, on two cores | 72565a91 | Passed, with no late pair of 316,608. The tree stayed clean |
| `packaging/build-deb`, `dpkg --install` on an overlay, the manual's enrolment, a node as the service's user, and a purge | 72565a91 | Worked, and the purge kept the keys and the state. systemd did not run |
| `cargo install --locked --git file://…`, and its demo after the clone was deleted | 72565a91 | Passed, with no late pair |
| Every key of 0.3.0's configuration and interface pages, the four position sources, CoT, events and 25 command lines, on both releases | 311c50b4, 510e7108 | The same exit statuses, columns and event types. `history` now ends its standard error with `gap:` lines |
| The 65 scenario files of 0.3.0 | 49421078 | None is refused. They were not run to their ends |

`cargo test --workspace` was left to CI.
