# The map on a phone

**Acknowledgements.** A tap moved the alert to the end at once, so the second tap of a double tap hit the next alert. Delaying the move
is not enough: an alert that ends or begins also shifts the rows. So a check mark ignores taps for 0.7 s after it was tapped or has
moved over 20 px on the screen. Comparing list indexes was rejected, because scroll anchoring keeps a row still while its index changes.

**Voice read-out.** Refreshing it slowly would still change it in the middle of a reading. It is held until the user asks, and states
its age and how far the unit has moved, so that it cannot pass for current.

**USNG.** The map has no run-time dependency and no build step, so the node converts with the `geoconvert` crate. Against
GeographicLib's `GeoConvert` on 1,036,800 points around every whole degree, it panicked on all 1,440 points of the equator, and gave
about 6,500 points on other band boundaries to the southern band. Adding 1e-9° to the latitude fixed both. Between 80° S and 84° N,
120 points then differ; those inspected are 1 m apart, where the offset crosses a metre.

**Callsigns.** An ellipsis anywhere hides some difference, so callsigns wrap, and the virtual list measures each distinct row once.

## Rows that hold still

The lock alone ignored too many taps, because every alert that began, ended or lost its pin moved the rows. They now move only in an arrangement: not for 3 s after
a touch, and otherwise once in 5 s. Meanwhile a new alert is appended, an ended one keeps its row, and each row keeps its height. A notice over the map names a new alert
whose row is out of view, so the hold delays no news. It also serves a phone whose card covers the list.

Ignored taps on the first open check mark, over `synthetic_map 1200` in a phone's viewport, with both versions side by side:

| Taps | Lock alone | With the hold |
| --- | --- | --- |
| One in 1.2 s | 26 of 80 | 10 of 80 |
| One in 6 s | 10 of 50 | 3 of 50 |
| One in 1.2 s, once a predicted approach no longer escalated at each present distance | 33 of 80 | 5 of 79 |

A tap is still ignored for 0.7 s after its alert has escalated, and before a first touch the rows can move. Giving such a tap to the row that was there 0.4 s
earlier was rejected: a wrong guess acknowledges an unread danger.

**Proofs.** The card used to move the view to a proof as it arrived, and listed it above the position. Both sent people to where a key had once lied. The position now comes
first, and the proof's points are shown on request.
