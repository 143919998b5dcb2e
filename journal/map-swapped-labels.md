# Two close drones carried each other's callsigns

Found by a model that tested the map, with two drones 16 m apart.

**Cause.** Only a label's box had to be free. Its leader line could run under another symbol.

**Fix.** A label is not placed where another symbol stands on its leader line or at either of its ends.

**Failed attempt.** With that rule alone, the own unit and most problem units lost their labels among 600. Their framed labels may now cross plain symbols if nothing else is free.

**Cost.** A crowd has a few labels less.

**Tests.** "two drones … apart have their labels on their own sides" and "a stale unit inside a crowd keeps its label" in `edited-answers.test.js`.
