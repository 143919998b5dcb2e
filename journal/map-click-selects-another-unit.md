# A click selected another unit

Found by a model that tested the map. 37 of 270 clicks on rows of untrusted units opened another unit.

**Cause.** Untrusted and suspect units were sorted by an age that changes twice a second. On the map, the lowest id won among coincident symbols.

**Fix.** Units with a fresh position are sorted by callsign. In the roll call and the alerts, a click goes to the button that was pressed, even if it has moved. On the map, the top symbol wins.

**Incomplete at first.** Another model found that this held only for equal coordinates: 0.35 px apart, the nearer centre won.
The top symbol now wins among those that are under the click, or within 2 px of being the nearest.

**Tests.** "a click beside two symbols that almost coincide selects the one on top", "untrusted units that keep reporting are listed by callsign", "a click selects the unit that was pressed, although its row has moved" and "a click on coincident symbols selects the one on top" in `edited-answers.test.js`.
