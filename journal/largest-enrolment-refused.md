# `submit` refused the largest enrolment

Found by a model that did not write the code. The certificates of 8,191 units take up to 4.8 MB, and the limit of a submission was 4 MiB.

**Fix.** The limit is 6 MiB. **Cost.** Such a submission took 2.8 s on a busy machine, and the protocol thread verifies it, so the node is silent meanwhile.

**Test.** `largest_enrolment_fits_a_submission`.
