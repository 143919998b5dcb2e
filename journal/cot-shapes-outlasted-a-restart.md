# A restart left an earlier perimeter's shapes in TAK clients

Found by a model that did not write the code, on unchanged nodes.

- **Symptom:** A node was killed just after it stored a perimeter with fewer polygons. Its UDP client kept the surplus shapes for 24 hours.
- **Cause:** Only memory held the number of shapes that had been sent.
- **Fix:** `state/cot-shape-count` keeps it, and the next boot deletes the shapes that its perimeter does not use.
- **Test:** `shape_of_an_earlier_boots_perimeter_is_deleted`.
