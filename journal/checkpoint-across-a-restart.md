# A false checkpoint went unnoticed after a restart

- **Found by:** reading the code. It was not shown on running processes.
- **Cause:** Checkpoints were tested against the ledger, which starts empty. The first runs of a span were only in the stored history.
- **Fix:** For the length of one span after the boot, a second ledger holds the stored runs and the new ones. Its runs are not verified, but a proof is.
- **Cost:** At 600 units, about 1 MB for 75 s, and one decoding of the last 72 s of the history.
- **Test:** `a_checkpoint_is_compared_with_runs_from_before_the_restart`.
