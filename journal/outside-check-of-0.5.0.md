# The outside check of 0.5.0

A model that wrote no product code read the changes since 0.4.0, and ran real processes against them. Every decision below is model-labelled.
The machine was virtual, with 32 EPYC cores that builds and simulations kept busy. The soak and the runs from seed 2710 had four cores of their own, and the others idle priority.

## The one-hour soak

0.4.0 with 50 units and seed 2701, on four cores. **It failed: 3 of 1,857,285 `delivery` checks were late**, where [two cores](outside-check-of-0.4.0.md#the-soak) had 7.5%.
All three concern one unit at second 1376. It had restarted on an old disk during a flood, and its first update appeared 6 s later. That was not traced.
The ages' p99 was 1.0 s and their maximum 9.0 s. None of 313 restarts marked a key or lowered a number. `growth` held, with a peak of 32.6 MiB.

| Minutes | Memory (MiB) | Files, with the archive (MiB) | Busy cores, with the checker | Airtime | The host's load average | Steal time of the four cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 10 | 26.1 | 1.4 | 1.6 | 33% | 47 | 6.8%, and 23% in one minute |
| 10 to 20 | 28.3 | 2.3 | 2.0 | 39% | 60 | 2.8% |
| 20 to 30 | 29.8 | 3.2 | 1.9 | 42% | 65 | 2.6% |
| 30 to 40 | 31.1 | 3.7 | 1.8 | 35% | 47 | 0.7% |
| 40 to 50 | 31.3 | 3.7 | 1.5 | 31% | 48 | 0.8% |
| 50 to 60 | 31.4 | 3.6 | 1.7 | 33% | 48 | 0.4% |

Memory and files are the means of the 25 nodes that are never killed. The archive stayed under its 1,024 KiB. No hour has run on 0.5.0.

## Every run of the black box

Each has 15 units and 40% loss. `mutate` reported every mutation of each `faults` (30), `messages` (18) and `backhaul` (27).

| Seed | Command | Build | Result |
| --- | --- | --- | --- |
| 2702 | `upgrade` from 0.4.0, before it had messages | 5de8e5b2, before a rebase | Passed |
| 2703 | With messages | The same | Failed by fault B |
| 2704, 2705 | From 0.4.0, and from 0.3.0 | The same | Passed |
| 2706 | With an executable that deletes one node's messages | The same | Failed as it must, with five violations |
| 2710 to 2714 | `faults`, `messages`, `backhaul`, `combined`, `messages --random-s 300` | 2ac57492 | Passed |
| 2715, 2716, 2718 | `faults`, `combined`, `backhaul`, with 12 KiB of history in memory, so that the audit reads the disk | 01c38155 | Passed |
| 2717 | `upgrade` from 0.4.0 | 30653219 | Failed by fault C |
| 2761 to 2764 | `upgrade` from 0.4.0, `messages`, `backhaul`, `faults` | 5ef26035 | Passed |
| 2781 to 2785 | `upgrade` from 0.4.0, `messages`, `backhaul`, `faults`, `combined` | dda36328, the final code | Passed |

| | Fault of the checker | Correction |
| --- | --- | --- |
| A | The soak had two violations of `silent_units`. A node had restarted on an old disk in a blackout, and was required to show what it had shown 40 s before the restart | A response does not count after a lost disk. The record then has no violation in 630,407 checks, of 655,665 before. Another model reviewed it |
| B | It compared a zone's distance from a moving node | It compares the signed fields |
| C | It took a new field of an order for a loss | It compares each earlier field |

## Finds

The cases are scripts outside the repository, with four to seven real nodes.

| Find | Build | Outcome |
| --- | --- | --- |
| 0.4.0 opened a new state directory without a warning, and dropped its corrected zones and supersessions for good | 5ef26035 | Fixed: it refuses the directory |
| A node of 0.4.0 among new ones counted those messages as bad signatures, and was then unheard. With a roster of 226 and 56 running, it dropped each digest with a proposal | 5ef26035 | Fixed: it shows `has_unreadable_traffic`. The backhaul's new version was not tried |
| A node without a receiver deletes the history that 0.4.0 had kept beyond `max_disk_mib`, at its first start: 228 of 403 files stayed under 1 MiB | dda36328 | An upgrade step in the changelog |
| A power cycle that repairs a lone node's receiver lost its zone or order, or prolonged the zone | 5de8e5b2 | Fixed |
| That fix, which I had proposed, prolongs a zone by its age if the system clock was ahead and is set during the power cycle | 30653219 | Open, because the inputs are the same. Seen in the protocol's tests only |
| A withdrawn order stood unflagged if its issuer was switched off, and the key of its successor revoked | 5de8e5b2 | Fixed: a witness disputes it |
| A hop key that was adopted under a time that was ahead cuts off a unit after the correction | 0.4.0, 30653219 | A known issue, with an expected failure |
| A proposed forwarder that was dead counted as cover | 2ac57492 | Fixed. Found by reading, and seen in simulation |
| Many emergencies in one instant [are late themselves](late-perimeters-and-slow-verifiers.md#rotations-and-emergencies-in-one-instant) | 0.4.0 | A known issue, with an expected failure |
| Among 200 simulated crews without drones, an emergency took 4.2 s in one run of two, and under 0.4.0 in both | 398b51b4 | A known issue, without a test |

## Every case

| Cases | On the new builds | On 0.4.0 |
| --- | --- | --- |
| 6 supersessions: revoked, a new device, a chain, restarted witnesses, another issuer that is on or off | 5 passed, and 6 after the fix | 1 tried, failed |
| 5 cancellations by a thief: then a rotation, restarts, an empty disk, a hazard zone | Passed, on two builds | 1 tried, failed |
| 30 zones and orders of a lone node, under errors of 10 minutes to 25 hours, with recoveries and restarts | 22 passed. Eight had the right expiry, and failed by requiring a withdrawal to reach a node whose time was still wrong, which reports that it has no contact. Two of them were examined | 2 tried, failed |
| 7 power cycles | 4 passed, and 7 after the fix | |
| 4 reports of a corrected time | 4 passed. Three had first met the hop key's find, and one then restarted the node 6 s after the report, which was lost. With 15 s it is kept | 1 tried, failed |
| 4 new keys without a fix | Passed | |
| 28 seeds from 2720, with 70 s of random messages, partitions, lost disks, wrong times and key changes on seven nodes. All must then agree, and name no undelivering unit | Passed | 3 of 4 failed |
| 159 of the [182 earlier cases](cases-from-outside.md), at 1510d049 or 5ef26035 | 153 passed. The other six are among those that are wrong | |

One supersession, one cancellation, one power cycle and the refusal by 0.4.0, passed again on the final code.
The first attempt at the supersessions was invalid, because it misread a command's output. So was one at the refusal, which restarted the wrong executable.

## False proposals

A patched build let otherwise honest drones propose a set with the highest rank. 230 simulated units had 1.5 Mbit/s and 2.7 million pairs, at 2ac57492.

| Proposal | Seeds | Late pairs without it | With it |
| --- | --- | --- | --- |
| Six dead drones, by one liar | 2701, 2702 | 0; 0 | 0; 404 |
| By four | The same | | 0; 0 |
| By one, while the busiest drones die | The same | 80; 0 | 0; 404 |
| Dead drones and the three liars | 2702 | 3 | 48 |
| That, while the busiest drones die | 2701, 2702 | | 95; 561 |
| Six censors, by themselves | 2701, 2702 | 90; 8,675 | 438; 10,717 |

I expected colluders to keep the set once only their votes count. They did not.

## Changed tests

| Test | Verdict |
| --- | --- |
| `cancellation_outlasts_the_revocation_of_its_signer`, replaced by two | As strict. It contradicted the thief's expected failure. Its successors first asserted nothing for 20 s, and now do |
| `node_that_was_away_learns_of_a_withdrawal_whose_key_is_revoked` | As strict. It requires a witness, and a test of real nodes requires the display |
| `conforming_receiver_is_converted_from_its_first_whole_epoch` | Weaker than its first version, which failed: it accepts one wrong position. That stays a known issue with an expected failure |
| `node_with_an_empty_disk_reports_missing_messages_until_it_has_every_zone` | The same assertions, on a feed as new as the status |
| The length of a broadcast in `wire.rs`, and the hub that fills its history | The first counts the new field. The second is stricter |
| Two of `retired_key_reports.rs` that lost their `should_panic` | Stricter |
| Five known issues that became limits | Their expected failures stay. The 30 minutes of "Evidence that is gone" are a choice, and no necessity |
