# The independent check

## Problem

The product's own checker reads a feed that the nodes emit, under a harness that gives every node a 2 Hz
receiver and a roster that the harness builds. A fault that needs anything else cannot appear there. The
check therefore had to use real enrolment, real position inputs and only the public API.

## Design

| Option | Outcome |
| --- | --- |
| Parse the protocol's frames in the forwarder | Not built. It needs the cipher and the wire format, and would no longer be a black box. |
| Poll at arbitrary times | Not built. A miss shorter than the interval would pass. Polls are aligned with the epochs, so one falls on each deadline. |
| Random faults only | The soak. In 43 minutes it found one late update and none of the faults below. |
| Scripted faults, one at a time | `faults`. Runs with 15 and 30 daemons passed until receivers could run at 10 Hz. |
| Scripted faults that coincide | `combined`. Its first two runs found faults 2 and 3. |
| Mutated frames and items in `sim`, with the tag and frame signature checks bypassed and overflow checks on | No panic in 210 runs of 36 nodes. Not kept, because `fuzz/` covers it. |

## Faults found

| # | Fault | How it was found | Fix |
| --- | --- | --- | --- |
| 1 | An honest key was marked for good. With a 10 Hz receiver, two epochs fit in one slot, so a node that restarted at once on an empty disk signed that slot again. | By reading the signer. A script of 24 such restarts then gave 7,390 entries with a false mark. | A boot signs no slot that began before it. The same script then gave 0. |
| 2 | A fork stayed hidden if both branches fell silent in the same slot. After the heal, the two sides showed positions 7 km apart as trusted, because digests compare only slots. | `combined`, in one of two runs. | Tips are swept after any gap. |
| 3 | After a restart, the API showed a revoked unit as `trusted`. By reading, it also showed a successor key as `untrusted` until its first update. | `combined`: 596 violations in each of two runs. | A unit without an update has the trust of its newest key. |
| 4 | A thief's position could carry over to the successor key while that had no fix. | By reading. | The position does not cross keys. |
| 5 | One relay's false tips could starve the search of the history. | By reading. | A quota for each relay, served in turn. |
| 6 | A unit enrolled during the incident stayed invisible for 7 s or more. A change against false digests made it wait to see a live mesh, which no relay would show it. | `faults` and `combined`, on a re-run. Four enrolments gave 4,978 and 4,988 late pairs in two runs. | A unit that has never seen a live mesh sends its certificate. The same runs then gave 0. |

Two mismatches with real receivers were [fixed later](specification-review.md): GGA fix quality 9, and several devices on
one gpsd.

## Faults of the checker itself

Each was corrected after it had failed a run. `mutate` then still reported all 21 faults, and the records of
faults 1 to 3 still failed. The next section reviews the corrections.

- It ignored `units_without_position`, where a restarted node lists a revoked unit. It now requires the mark there.
- It required that a revoked device read nothing at all. The manual exempts a unit that missed the new hop
  key, so those units are now exempt for 10 s.
- Its intervals were closed and its cache of components was half-open. A response in the millisecond of a
  kill made a dead node count as running.

One allowance was too loose: 256 KiB of growth is more than 15 nodes write in 10 minutes, so the disk check
could not have failed. It is now 16 KiB. And `mutate` found that `silent_units` checked nothing in a run in
which the silent unit was the first to show its own last update. It now counts every connected holder.

## Review of the corrections

This review is model-made, by a model that wrote neither the product nor the first checker. It compared each
corrected rule with the promises and the manual.

| Correction | Verdict | Change |
| --- | --- | --- |
| Marks in `units_without_position` | Too loose. Only the id was recorded, so `untrusted` passed for `revoked`, a marked successor key passed, and a mark could be missing for 13 s after a restart on an intact disk. | Trust and key epoch are recorded, and all three fail. |
| Units that missed the hop key are exempt from `exclusion` | The 10 s are right. But the exemption had no start, and every unit had 10 s beyond the key's activation, which is how long the old key is heard and not how long it is used. | The exemption starts when the unit goes down. Other units get no allowance. |
| Half-open intervals (0f2ec1e) | As strict. It gives up the millisecond of a kill, and agrees with the cache. The window around it was too loose: it ran to the response instead of the deadline, and a fix lost after an update excused that update. | The window is exactly the 3 s, and only a fix missing at the update's own time excuses it. |
| Disk growth allowance of 16 KiB | As strict. No promise gives a figure. | The mutation now grows by 20 KiB a minute, the rate at which history fills, instead of 100. |
| `silent_units` counts every holder | Right, but it left out a rotated unit, because a thief also holds that id. | It follows the key. |

Rules that no correction had touched were also looser than the promises:

- A stall of the checker excused every deadline that overlapped it, up to 5% of the time. One stall of 250 ms every 5 s
  would have passed without any 10 s rule being applied. Now a stall excuses nothing, and a miss after one makes the run invalid.
- A mark could take 13 s to return after an old or empty disk. The promise is 10 s.
- A restarted node that was allowed to go back could show any older update, not only the newest that its peers hold.
- Nothing required that a node which had shown a revocation or a rotation kept to it.

The list of promises lacked the `no_fix` condition, the burned-ground alert and the modes of the state files. These are
now checked, and the manual's page lists what is still not. `mutate` reports all 27 faults, on the record of `faults` and on one of
three machines.

One of the new rules was itself corrected after it had failed a run. It read a unit
that was in neither list as trusted. For some milliseconds after a start, the API listed no unit at all, and the
correction skipped such a response until the node counted as running. That hid a fault of the node. The API now answers only
after the boot, and the exemption is gone. [A model-made review](defence-scenarios.md#review) checked that.

## 600 units

`attach` already polled 600 nodes, but knows no tracks and no topology. So `incident` runs standalone daemons.

| Option | Outcome |
| --- | --- |
| Poll all 600 nodes on every deadline | Not built. Each response is parsed and stored, and 110 a second already take about a core. |
| Six forwarders and no airtime limit, as in the small fleet | Wrong guess: I expected the mesh to stay near 2.5 Mbit/s by itself. The forwarders delivered 220,000 datagrams a second on 3.8 cores and fell 33 s behind. |
| One air process, forwarders divided by receiver, batches of 5 ms, `SCHED_FIFO` | Kept. In a whole run the checker took 3.3 cores and was never 50 ms late. These changes were not measured one by one. |
| Boot in batches, with the channel off until time 0 or on throughout | The mesh collapsed both times, with 298 relays in the second. That air had a fault which left it 10% idle under backlog. Nodes now boot together. |
| The UDP radio's default configuration | It counts 71 bytes for each frame, and so chose 4 fixes per signature. Nodes are now told the air's real cost, and choose 2. |
| Radio queues of 1,000 or 32 frames at 2.5 Mbit/s | Both collapse at the start, with 42 and 103 relays and over 99% late. 1,000 is kept, because a UDP radio cannot see its queue. |
| 10 Mbit/s for the whole mesh | The start peaks at 3.7 Mbit/s, then 8 relays use 1.4 Mbit/s with no late update. |
| A record on each machine, merged afterwards | Not built. A power cut would take it too. Parts are streamed to the first machine. |
| Faults on every machine | Not built. A restarted machine would have to catch up with the schedule. Units are dealt in turn, so the first machine's are a fair sample. |

These runs found the following in the product. The causes are from reading the code, and are untested.

| Finding | Likely cause |
| --- | --- |
| On a shared 2.5 Mbit/s, 600 UDP radios collapse at the start and none reports congestion. | The radio counts a frame as sent once it is paced at the whole bit rate, so a relay never sees a backlog. |
| A clone replaced its owner in every picture for 20 s, as `suspect`, and was marked after 22 s. | An origin takes any bundle with its slot as confirmation, so the owner kept sending implicit uplinks, which resolve against the clone's chain. |
| Updates were late for 15 s after a partition of 20 s had healed. | Not found. |
| In a run in which 80% were late, one node understated every age by 246 ms, and three passed 64 MiB. | An epoch is timed when the protocol thread handles it. That run did not record processor load, so the checker now does. |

## 600 units at 8addfdb

A model that wrote neither the node nor the checker repeated the check, and changed no rule or limit. Each configuration ran once.
[A table below](#600-units-at-an-older-commit) lists four of the five runs. The fifth, on one machine with 2.5 Mbit/s, had a full
channel from the start, and failed `delivery`, `silent_units`, `marks`, `withdrawn_keys`, `exclusion` and `operations`. The second run on 10 Mbit/s was added because a power cut
at 38 s precedes every mark, so it cannot show that a mark survives one.

| Run | Earlier | At 8addfdb |
| --- | --- | --- |
| 2.5 Mbit/s, one machine | 99.8% late (189e9f2), then [79%](udp-congestion.md) | 87% |
| 2.5 Mbit/s, several machines | Not run | 42% |
| 10 Mbit/s | 2.9% on one machine (189e9f2), and 80% in three namespaces of one (c3de633) | None late, twice, on several machines |
| `attach` to `rogues-600` | 24% | 1.6% |

The run on one machine began just as another workload ended, with a load average of 218.
Processors were half idle on several machines, so the collapse on 2.5 Mbit/s is not an effect of a busy host. That run had these phases.

| Time (s) | Event | Airtime | Late |
| --- | --- | --- | --- |
| 15 to 40 | Flood, replays and restarts | About 65% | None |
| 40 to 55 | 75 nodes lose power, and a relay is killed | 66 to 84% | 229 deadlines |
| 55 to 75 | They have returned, paused nodes resume, and the partition starts | 75 to 98% | Up to 8.7% in 5 s |
| 75 to 85 | The end of the partition | 64 to 75% | None |
| 85 to 160 | After the heal | 93 to 100% | 50 to 84% |

With 10 Mbit/s, the mesh used over 2.5 Mbit/s in 6 of 160 seconds: 53 to 57 s and 83 s. So the steady load fits, but a mesh of UDP radios that
has once fallen behind does not catch up. Which traffic fills the air was not measured, because the checker cannot read the frames.

Every violation of the two failed `incident` runs was then grouped by rule, unit and observer.

| Failure | Evidence | Cause |
| --- | --- | --- |
| `marks` and `withdrawn_keys` | All are missed deadlines of 10 s. None is a mark that vanished on an intact disk, or a withdrawn key that a node accepted again. | The full channel. |
| `exclusion`, on one machine | The revoked device read seven units' positions from up to 1.5 s after the change. None of the seven had shown the revocation by its last response, at 150 s or later. | The full channel kept the record from them. The threat model states that such a unit stays readable. |
| The hidden clone was not marked in the 78 s after the heal, on one machine | Both branches reached honest nodes. For one slot, over 100 nodes showed the clone's update, and one node showed the owner's. No other node was seen to hold the owner's branch. | By reading, and untested: only relays send tips, and other nodes do not volunteer on a congested channel. **A full channel can hide a fork without any collusion.** |
| `silent_units` after the power cut, on 2.5 Mbit/s | The restarted nodes lacked the last update of a unit that had been off since 25 s. Most had it 40 s after their restart, and about 4 of the 75 never did. On 10 Mbit/s all had it in time. | Not found. |

None of this was fixed, because no change was small and certain.

## 600 units at 69e83d2

A model that wrote neither the node nor the checker repeated the check. `blackbox/` is the same as at 8addfdb, and each configuration ran once.

| Run, on one machine | Exit status | Late | Load average at its start |
| --- | --- | --- | --- |
| `incident`, 2.5 Mbit/s | 1 | 3,279,964 of 7,683,316 | 15 |
| `incident`, 10 Mbit/s | 0 | 0 of 7,752,764 | 55, from the run before |
| `faults` | 0 | 0 of 52,837 | 157 |
| `combined` | 0 | 0 of 57,564 | 157 |

The last two ran side by side, beside low-priority work and the checking of records. On 10 Mbit/s the oldest connected entry was 3,043 ms old
without a violation: a deadline is judged at the time of the request, and the slowest response took 3,051 ms. Whether that was the same response was not examined.

On 2.5 Mbit/s, 87% were late at 8addfdb. The node's author measured 91% of 7,686,322 at a15329d, before the [new election](aggregate-protocol.md#collapse).
The air was full from the start in both. This time it peaked at 96% during the start and was at 57% a second before time 0. One run cannot show whether a change or chance caused that.

| Time (s) | Event | Airtime | Processors | Late |
| --- | --- | --- | --- | --- |
| 0 to 22 | Deadlines count from 14.5 s, and the flood starts at 20 s | 68% | 83% | None |
| 22 to 62 | Flood, replays, restarts, a killed and a paused relay | 88% | 96% | 7.9% |
| 62 to 74 | The partition | 92% | 90% | 2.2% |
| 74 to 84 | The end of the partition | 67% | 72% | None |
| 84 to 96 | After the heal | 95% | 93% | 20.8% |
| 96 to 152 | Clone, rotation, restarts and revocation | 95% | 84% | 82.0% |
| 152 to 160 | After the last dip in airtime | 92% | 87% | 58.2% |

The mesh recovered once, at 73 s, while it was partitioned. **After the heal it did not recover in the remaining 75 s.**
Multiples of 12 s fell at 101, 113, 125, 137 and 149 s. Processor load dipped within 3 s of each. Airtime fell from 100% to 62% after 137 s and to 72% after 149 s,
and was back above 90% within 5 s. That fits new elections, but the record of `incident` holds no relay roles, so it does not prove them.

Processors were over 95% busy for 55 s, so the host may have caused part of the lateness. The checker's longest delay was 112 ms, so no result is inconclusive.

| Failure | Violations | Time (s) | Evidence |
| --- | --- | --- | --- |
| `silent_units` | 554,968 | 48.5 to the end | 597 units. An update that is late for long enough also misses this deadline. |
| `marks` | 48 | 92 to 130 | Four observers. 14 are late marks, and 34 are marks that two nodes had not relearned 10 s after the loss of their disks. None vanished on an intact disk. The hidden clone was marked, and its proof exported. |
| `withdrawn_keys`, the rotation at 102 s | 353 | 112.5 to 155 | 170 observers were late. None accepted a key that it had shown as withdrawn. |
| `withdrawn_keys`, the revocation at 126 s | 1,469 | 136.5 to the end | 457 observers were late. |
| `exclusion` | 578 | 141 to the end | The revoked device read 17 units' positions from up to 1.9 s after the change at 139.1 s. Each of the 17 still lacked the revocation after its last such position. |

## The soak

A soak of 61 minutes, with 102 restarts and 53 pauses, missed none of 2,963,199 deadlines. Three more of 18 minutes with other
seeds missed none of 2,665,405. The first also logged every datagram and each node's status and run-queue delay. Its checker
stalled for up to 508 ms and its slowest `fsync` took 374 ms, and neither made an update take 2 s.

Seven episodes took over 2 s. Five were within 3 s of a kill, a pause or a partition. The other two came 5 and 7 s after a
node was paused or came back, like the unexplained miss below. In both, the status log shows the westmost unit following relay 7, **which is out
of its range**. It can have heard that relay only through the forwarder's replays. In the first, it stayed for 2 s. A fresh replayed announce
therefore costs an origin one confirmation timeout, and two in a row could pass the deadline. That fits the earlier miss, but does not prove its cause.

## Runs that missed

- The first soak had one episode in which an update took 3.5 to 3.75 s. It began 5 s after another node's restart, and
  its cause was not found.
- `rogues-600` at 691d10f, with a load average of 63 beforehand, collapsed before any rogue began: 92% of the
  sampled deadlines were missed, and the product's checker also found marks late. No wrong position was shown.
- `rogues-600` shortly before 156db5d, with a load average of 15 beforehand, missed deadlines lastingly from 62 s,
  when the busiest relays had become blackholes. This checker counted 24% late and the product's 27%.

## Runs of `aggregate`, at 16 bytes of overhead

Each row is one run at 40% loss.

### Small fleets

These ran on a 32-core machine that was busy with other work. The first two ran side by side, with its processors about 85% busy.
The last two are of older commits, and were not repeated.

| Run | Commit | Result |
| --- | --- | --- |
| `faults`, 15 units | 725aef9 | Every check held, with 53,091 deadlines. |
| `combined`, 15 units | 725aef9 | Every check held, with 57,395 deadlines. |
| `soak`, 15 units, 61 minutes | 51f7daf (older) | Every check held, with 2,963,199 deadlines. The oldest connected entry was 2.8 s old. |
| `incident`, 60 units in three network namespaces, one of which lost its processes for 7 s | c3de633 (older) | Every check held, with 240,036 deadlines. |

In the soak, memory and disk levelled off. These are the largest of the eight nodes that were never killed.
No soak of 600 units was checked.

| Minute | 0 | 10 | 20 | 30 | 40 | 50 | 59 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Memory, KiB | 11,679 | 12,412 | 12,611 | 12,716 | 12,744 | 12,764 | 12,772 |
| Disk, KiB | 17 | 209 | 400 | 601 | 619 | 616 | 614 |

### 600 units

**With UDP radios, 600 units do not keep the promises through this incident on a shared 2.5 Mbit/s.** On 10 Mbit/s they do.
They then use 1.9 Mbit/s on average, and up to 4 Mbit/s for some seconds at the start and after a heal.

These are both runs of the older commit 69e83d2, on one machine with 32 cores.

| Run | Processors | Late | Result |
| --- | --- | --- | --- |
| `incident`, 10 Mbit/s | 66% busy | 0 of 7,752,764 | Every check held. Connected entries were at most 1.6 s old in 99% of cases, and the oldest was 3.04 s old. The slowest response took 3.05 s. |
| `incident`, 2.5 Mbit/s | 87% busy | 3,279,964 of 7,683,316 (43%) | **`delivery`, `silent_units`, `marks`, `withdrawn_keys` and `exclusion` failed.** Updates were late from 22 to 73 s, and from 85 s to the end. The mesh did not recover after the heal. The revoked device read 17 units that had not received the revocation, for up to 1.9 s after the change of the hop key. |

`authenticity`, `monotonicity`, `age`, `false_marks`, `operations` and `memory` held in both, with a peak of 46.7 MiB.
[The section above](#600-units-at-69e83d2) examines each failure.

### 600 units at an older commit

**These runs are of commit 8addfdb, and were not repeated.** They are the only ones with real power cuts or scripted rogues.
Several machines are virtual ones with 8 cores each, whose processors were 36 to 62% busy
on average. A power cut drops the unsynced writes of one machine's 75 or 86 nodes, which restart 11 s later.

| Run | Machines | Power cut | Late | Result |
| --- | --- | --- | --- | --- |
| `incident`, 10 Mbit/s | 8 | At 38 s | 0 of 8,708,809 | Every check held. The oldest connected entry was 2.5 s old. |
| `incident`, 10 Mbit/s | 7 | At 132 s, after the marks and across the change of the hop key | 0 of 8,107,806 | Every check held. The oldest connected entry was 2.6 s old. |
| `incident`, 2.5 Mbit/s | 8 | At 38 s | 42% | **`delivery`, `silent_units`, `marks` and `withdrawn_keys` failed.** The air filled after the heal at 82 s and stayed full. A mark took up to 19 s, and the revocation 29 s. |
| `attach` to `rogues-600` | One of 32 cores | None | 1.6% | **`delivery` failed** in the last 30 s, in which polluters and leeches join the other rogues. The product's checker counted 2.4%. |

`authenticity`, `monotonicity`, `age`, `false_marks` and `memory` held in all four, with at most 50.6 MiB. No node lost a mark
or went back on a key change while it kept its disk. [The section above](#600-units-at-8addfdb) examines each failure.

## Extension for `rotating`

Nothing in `blackbox/` knew the old protocol's frames, so nothing was ported. It gained a spread start, two surges, an insider's flood,
checks of stored entries and of the archive's limit, and a soak on the full fleet's machinery, which replaced the small one.

- **The insider needs the radio's cipher**, and Python's library has neither BLAKE3 nor ChaCha20-Poly1305. Encrypting 20,000 frames a second in Python
  is too slow. A stream cipher lets one alter the ciphertext of an overheard frame and compute only the tag again, which reached 19,990 a second.
  The node's protocol dropped 19,404 a second, so they passed the cipher. A run in which it drops none is invalid.
- **Deadlines start with the last drone**, 10 s after the first. Before that, 420 crews form a ring of about 50 hops, and only safety is checked.
- **A soak polls about a fifth as much**, because 600 units wrote 200 MB in 160 s.

### Small fleets under `rotating`

Every run of the extended checker is listed, on one machine that other work kept 30 to 80% busy. Two runs with replays taken out served only to find a cause.

| Run | Commit | Result |
| --- | --- | --- |
| `incident`, 37 units | 54ecc62 | Passed |
| `incident`, 40 units as two machines, one killed across the hop key's change | 1f3dc73 | Passed |
| `incident`, 57 units, independent loss | b4041f9 | Passed |
| `incident`, 57 units on 600 kbit/s | 329d9a6 | **6.6% late.** The air stayed full for 12 s after the start, and from the second surge to the end. |
| `soak`, 20 units | 54ecc62 | **Invalid:** the disk filled after 35 minutes, too early for `growth`. Until then no violation in 399,925 deadlines. Memory and files were level from minute 31, at 16.6 MiB and 933 KiB. |
| `faults`, twice, and `combined` | 54ecc62, 1f3dc73 | **Failed**, mostly because a late unit was never shown: 2,622, 2,431 and 1,226 late checks of about 55,000 |
| `faults` twice, `combined` three times | b4041f9 | **Failed:** 229 and 495 late, and 290, 465 and 1,024. One revocation took 12 s. |
| `faults`, `combined` | 329d9a6 | **Failed:** 460 and 737 late, by up to 6 s |
| `attach`, `rogues-600` cut to 34 units | cdcaa38 | **Failed:** one crew was late, as the run's own verdict said too. |
| `attach`, `hard-heal-600` cut to 36 units, twice | cdcaa38 | Passed |

With the replays taken out, `combined` had 20 late checks instead of 1,024. They reach nodes out of the sender's range, and the likely
cause is that nodes then measure too long a range.
