# Two close drones carried each other's callsigns

Found by a model that tested the map, with two drones 16 m apart.

**Cause.** Only a label's box had to be free. Its leader line could run under another symbol.

**Fix.** A label is not placed where another symbol stands on its leader line or at either of its ends.

**Cost.** A crowd has fewer labels.

**Tests.** "two drones … apart have their labels on their own sides" in `edited-answers.test.js`.
