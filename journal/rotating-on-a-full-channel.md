# Keeping bundles moving on a full channel

## Problem

`hard-heal-600`, `rogues-600` and two tests in `overload.rs` failed by large margins. In all four the channel is full, and a quarter of it carried
no fresh position.

## Method

Traces gave the airtime by class and the path of each late bundle. Figures are late pairs under `sim`, on seeds 1 to 8. **H** is
`hard-heal-600` compressed to 28 s, and **R** is `rogues-600` compressed to about 40 s. Seeds differ a hundredfold, so only the rows marked
"by itself" isolate a change, and those show a direction. Nothing was tried in the mesh model, which has no records, notices or signatures.

## Causes

| What the trace showed | Change | Effect |
| --- | --- | --- |
| Four leeches drew 7% of the channel in proofs, because each new member gave them a fresh budget | A frequent requester gets single items from its nearest holders | Under 0.2% |
| Four fifths of all requests were listeners' for notices | An item's id tells a notice, and few nodes pull those | Requests fell from 9% to 4% of the channel |
| Each side of a partition also covered the other, with 11 members in all | Silent units among silent drones are not covered | 8 members |
| The greedy cover had a spare member in many rounds | A bounded search | By itself: 7.0 to 6.7 members, within the noise |
| After a heal, certificates kept bundles waiting for 1.6 s | Bundles of over 0.5 s go first, by deadline | |
| Bundles from before the heal crossed it | They are neither forwarded nor pulled | Forwarding, by itself: H 5,562 to 27,952 before, 1,662 to 4,990 after |
| A heal changed every unit's signing phase | Silent units count in the phase | Runs in the 5 s after it fell from 441 to 406 a second |
| Under fading, listeners waited for members that had finished | Digests tell queued items from sent ones | |
| A polluter deceived half of its crews, and collected for the rest | Distrust enters the surveys, and uplinks have a backup | Not shown by itself |
| A signature was 64 of a frame's 106 bytes of overhead | First pushes are unsigned | By itself: 1% of the channel when calm, against 5% computed |
| Sixty crews' radios left the drones a sixtieth of the channel each | Crews yield by a multiple of their wait | Crews first: 2,053 to 7,724 before, 54 to 3,877 after, with slower notices |
| New drones planned with ranges of 370 to 3,700 m, for 6,000 | They use their own measurements at first | By itself: 6,041 to 20,268 before, 2,053 to 7,724 after |
| Without drones, near units waited 10 s for a forwarder | They verify each other's uplinks, which are repeated for longer | 2.7 to 3.2 s |

## Tried and removed

| Idea | Result |
| --- | --- |
| Ask another holder when a deadline is near | H: 783 to 7,928, against 91 to 521 |
| Answer a repeated request with the item in place of parity | H: up to 29,122, against 3,480 |
| Hold parity for a whole slot or round | Up to 6% more airtime, probably because listeners asked other holders |
| All units sign in one slot | No less airtime, and a p99 400 ms longer |
| Frames of half the size | No gain in airtime or in R |
| A second step of the cadence under heavy congestion | It saves 8% of the channel and takes a quarter of the time left. Removed with other changes. |
| Proofs wait for 3 s after a heal | Fewer late pairs, but marks took 7 to 11 s |
| Crews yield in a fleet without drones | Sweep seed 21: 693,003 against 225,389. Proofs missed their deadline in seed 9. |

## Wrong guesses

- Smaller unsigned frames were expected to save a fifth of the channel under fading. The worst listener loses whole bundles, which set the parity.
- The signature of a request was at first not charged to its budget. Requests then took 64% of a slow channel, and the broadcasts that show
  congestion stopped arriving. A node now also measures its own uplink's wait.
- That wait first counted on fast channels too, where a calm slot's uplinks queue anyway. The cadence rose, and `incident-600` had a p99 of 1,430 ms
  under `sim` and 1,617 to 1,657 ms under `run` (seeds 301 to 305). It now counts on slow channels only.
- Unsigned frames give no delay sample, which an IP radio needs: `ip-radio-600` had 190,946 to 313,400 late pairs, and `ip-rogues-600` missed a mark
  in seed 303. IP radios sign every broadcast again.
- The sweep found the request storm and the late proofs. The four target scenarios had not.

## Review

A model-labelled review, by reading, found these. None was reproduced. It also confirmed that the two tests changed for the stored picture are no weaker.

| Finding | Outcome |
| --- | --- |
| An overheard rival was compared only after 2.6 s, and a duplicate hid it | It is compared at once |
| Forged requests denied a listener its repairs | Signed requests have their own allowance |
| A forged unsigned frame set a sender's delay, made it a suspect, or declared a flood | It does none of these. Twelve forged claims still force signatures. |
| Each convergence restarted the backoff of evidence | Evidence ignores convergence |
| Backup tags recruited any node | Only planned nodes are backups |
| A claim of duty counted as cover | Only from a unit that was heard to push |
| One liar hid a silent unit from a restarted node under overload | The head is shown flagged from 12 s |
| Rogues missed the new paths | The leech and the polluter were extended. No rogue sends a rival as an uplink, forges an unsigned frame beyond one bit, or varies its claims of duty. |

## Open

- `rogues-600`: the rogues offer about half of the channel. A member then gets 4% and needs 3.5%, so a few jammed frames in a row make its bundles late.
- `hard-heal-600`: twelve certificates and a proof fill the channel for some seconds, and single listeners' repairs come too late.
- The tests in `overload.rs` allow no late pair from 3 s after the overload, in four seeds each. Single seeds still have tens or hundreds.
- A proof of four fragments can take over 10 s on a slow channel under a flood: sweep scenario 27 with seed 5.
- `crash-600` is still late when the hop key changes.
