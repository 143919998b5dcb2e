# An insider's false perimeter version withholds the all-clear

A recorded cost of [an earlier fix](all-clear-from-old-perimeter.md), confirmed by a model in a unit test. It is open, and errs on the safe side.

- **Symptom:** While an unmarked insider's digests claim a newer perimeter, its neighbours stay `catching_up`. Their alerts are still listed.
- **Cause:** The authority does not sign the version in a digest.
- **Designs that were read against the code, and not built:** A timeout, or a vote among neighbours, gives an all-clear from a superseded perimeter when an honest
  neighbour cannot deliver the new one. A signed version needs a second signature in perimeter records, which the stored ones lack.
- **Test:** the expected failure `perimeter_version_that_is_never_delivered_stops_counting`.
