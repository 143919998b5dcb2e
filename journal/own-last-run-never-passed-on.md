# A unit that stopped signing out of range kept its last position to itself

- **Found by** a model that tested real nodes. A crew's disk failed out of range. After its return the others kept a position that was 27 s and 270 m older, for good.
- **Cause.** An own run became a head only when a collector's bundle brought it back, so the node's digests agreed with its neighbours'.
- **Fix.** The last run becomes a head when it is 5 s old and no other has followed, as it does after a restart.
- **Cost.** One signature check.
- **Test.** `unit_that_stopped_signing_out_of_range_passes_on_its_last_position`.
