# An insider's false perimeter version withholds the all-clear

A recorded cost of [an earlier fix](all-clear-from-old-perimeter.md), confirmed by a model in a unit test. It is open, and errs on the safe side.

- **Symptom:** While an unmarked insider's digests claim a newer perimeter, its neighbours stay `catching_up`. Their alerts are still listed.
- **Cause:** The authority does not sign the version in a digest.
- **A failed attempt:** A timeout of 30 s for each claimed version passed the test below. But a node that hears honest holders, and is not heard by them, then forgot their
  version, which gives an all-clear from a superseded perimeter. `perimeter_version_counts_for_as_long_as_its_holder_hears_no_request` shows that. A liar looks the same as such a holder.
- **Designs that were not built:** A vote among neighbours fails likewise beside one honest holder. A signed version needs a second signature in perimeter records, which the stored ones lack.
- **A second look.** A signed version would leave the count of messages, which nothing short of the messages proves. A timeout for a claimant whose heads are current would pass the test,
  but a liar need only claim old heads too, and an honest transfer on an overloaded channel would end in a false all-clear. Neither was built.
- **What changed:** The claim is signed, so the status names its sender after 30 s. The operator could not tell whom to revoke before.
- **Test:** the expected failure `perimeter_version_that_is_never_delivered_stops_counting`.
