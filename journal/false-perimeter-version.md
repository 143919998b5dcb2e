# An insider's false perimeter version withholds the all-clear

A recorded cost of [an earlier fix](all-clear-from-old-perimeter.md), confirmed by a model in a unit test. It is open, and errs on the safe side.

- **Symptom:** While an unmarked insider's digests claim a newer perimeter, its neighbours stay `catching_up`. Their alerts are still listed.
- **Cause:** The authority does not sign the version in a digest.
- **A failed attempt:** A timeout of 30 s for each claimed version passed the test below. But a node that hears honest holders, and is not heard by them, then forgot their
  version, which gives an all-clear from a superseded perimeter. `perimeter_version_counts_for_as_long_as_its_holder_hears_no_request` shows that. A liar looks the same as such a holder.
- **Designs that were not built:** A vote among neighbours fails likewise beside one honest holder. A signed version needs a second signature in perimeter records, which the stored ones lack.
- **Test:** the expected failure `perimeter_version_that_is_never_delivered_stops_counting`.
