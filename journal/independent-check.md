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

Two mismatches with real receivers are documented and not fixed: GGA fix quality 9, and several devices on
one gpsd.

## Faults of the checker itself

Each was corrected after it had failed a run. No second reviewer has checked the corrections. `mutate`
still reports all 21 faults, and the records of faults 1 to 3 still fail.

- It ignored `units_without_position`, where a restarted node lists a revoked unit. It now requires the mark there.
- It required that a revoked device read nothing at all. The manual exempts a unit that missed the new hop
  key, so those units are now exempt for 10 s.
- Its intervals were closed and its cache of components was half-open. A response in the millisecond of a
  kill made a dead node count as running.

One allowance was too loose: 256 KiB of growth is more than 15 nodes write in 10 minutes, so the disk check
could not have failed. It is now 16 KiB. And `mutate` found that `silent_units` checked nothing in a run in
which the silent unit was the first to show its own last update. It now counts every connected holder.

## Runs that missed

- The soak had one episode in which an update took 3.5 to 3.75 s. It began 5 s after another node's restart, and
  its cause was not found.
- `rogues-600` at 691d10f, with a load average of 63 beforehand, collapsed before any rogue began: 92% of the
  sampled deadlines were missed, and the product's checker also found marks late. No wrong position was shown.
- `rogues-600` shortly before 156db5d, with a load average of 15 beforehand, missed deadlines lastingly from 62 s,
  when the busiest relays had become blackholes. This checker counted 24% late and the product's 27%.
