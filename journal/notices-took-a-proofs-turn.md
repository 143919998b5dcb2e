# Notices went before bundles in the turn of a proof

- **Found by** a trace of `hard-heal-600`. At the heal a member sent notices for a second, while eight large bundles and the proof waited.
- **Cause.** A pending proof let all items other than bundles go first, and notices are ahead of proofs in that queue.
- **Fix.** That turn carries only proofs and their parity.
- **Result.** 56,512 late pairs in place of 173,677, and the slowest mark 2.2 s in place of 5.8, on the traced seed. A new seed went from 17,938 to 4,672, with the other fixes of that day.
- **Cost.** While a proof is pending, notices wait behind bundles as they otherwise do.
- **Test.** `a_notice_does_not_go_before_a_bundle_in_the_turn_of_a_proof`.
