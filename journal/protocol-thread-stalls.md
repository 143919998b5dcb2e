# A reload or a large submission stopped the protocol thread

Found by a model that read the code, and reproduced on running nodes.

- **Symptom:** After SIGHUP, a node signed nothing for as long as the read of `identity.key` hung. An enrolment of 8,191 units held the protocol thread for 1.2 s.
- **Cause:** That thread read the file. It also verified each submitted record up to three times, and computed the records' digest again after each.
- **Fix:** A thread reads the identity, and another verifies submitted files. The protocol takes their records as verified, still in one turn, so that a file is stored whole.
  The digest is computed when it is next needed.
- **Failed attempt:** Moving the verification alone left 1 s, because of the digest.
- **Cost:** Two idle threads in each node.
- **Tests:** `node_keeps_signing_while_the_read_of_its_identity_file_hangs`, `largest_submission_is_verified_off_the_protocol_thread`.
