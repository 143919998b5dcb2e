# A lost sentence or a slow receiver read `no_fix`

Found by a model that did not write the code, on running nodes.

- **Symptom:** A unit read `no_fix` for half a second after a lost sentence at 1 Hz, when GSV delayed its RMC at 4,800 baud, and between epochs that are 2 s apart.
- **Cause:** A fix lasted 1.5 s. An epoch that lacked a sentence was handed on only when the next began.
- **Fix:** An epoch whose first sentence is lost ends with its last, if the receiver has always kept that order. Any incomplete epoch is handed on when it is 250 ms overdue,
  also through gpsd. After two intervals of over 1.5 s in a row, a fix lasts 2.1 s.
- **Rejected:** A timeout of 2.5 s for all receivers, because peers must see a silent source's `no_fix` within 3 s.
- **Cost:** A silent 2 s receiver reads `no_fix` half a second later than before. A position link calls `poll` before each read.
- **Tests:** `epoch_that_loses_its_first_sentence_ends_with_its_last`, `flushed_epoch_is_complete_and_is_emitted_once`, `epoch_that_loses_its_last_sentence_keeps_its_fix`,
  `receiver_that_reports_every_2_s_keeps_its_fix`. The last two require 30 s without `no_fix`, except within 3 s of a measured delay of the mock or the test.

**At a start**, found by a model that reviewed the tests: a 2 s receiver's first fix lasted only 1.5 s, as no interval was known yet, and the tests started over after any `no_fix`.
An unknown interval now counts as slow, so any receiver's first fix lasts 2.1 s. Test: `first_fix_of_a_2_s_receiver_lasts_until_its_second`.
