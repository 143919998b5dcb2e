# Records in a roster never spread

Found by a model that did not write the code, on real processes. A rotation or enrolment that was submitted at a node whose roster already had it was
confirmed and never spread, so the replaced key stayed live elsewhere.

**Cause.** The record set, and so the digest, left out every certificate of the roster.

**Fix.** The digest counts everything that the authority has issued and the node knows. A rotated certificate is an ordinary record
wherever it came from. First certificates are counted by unit, requested by ranges of units, and encoded from the directory on demand.
So a rotation that was never submitted takes effect everywhere once any device with a later roster connects, as its hop key already did.

**Cost.** A new digest and request format. Anyone can ask for the roster, so those answers have 2% of the channel.

**Tests.** `rotation_spreads_from_a_node_whose_roster_has_it` and `enrollment_spreads_from_one_of_its_units`, in `firemesh-proto/tests/records`.
