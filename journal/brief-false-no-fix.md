# A lost sentence or a slow receiver reads `no_fix`

Found by a model that did not write the code, on running nodes. It is partly open, and errs on the safe side.

- **Symptom:** A unit reads `no_fix` for half a second after a lost sentence at 1 Hz, and between epochs that are 2 s apart.
- **Cause:** A fix lasts 1.5 s. An epoch that lacks a sentence is handed on only when the next begins.
- **Fix of one half:** An epoch whose first sentence is lost ends with its last, if the receiver has always kept that order.
- **Designs that were read against the code, and not built:** A timeout of 2.5 s cures both, but peers must see a silent source's `no_fix` within 3 s, and
  signing and spreading it can take over a second. Ending an epoch by a timer needs a read timeout well under 0.5 s in every link.
- **Tests:** `epoch_that_loses_its_first_sentence_ends_with_its_last`, and the expected failures `epoch_that_loses_its_last_sentence_keeps_its_fix` and `receiver_that_reports_every_2_s_keeps_its_fix`.
