# The date in ZDA was lost

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** With a ZDA stamped 20 ms after GGA there was never a position. With ZDA after GGA, a corrected date was
  never adopted.
- **Cause:** A date counted only inside its own epoch, and only before that was emitted.
- **Fix:** Any date beside a valid fix is the reference for the epochs within 10 s of it.
- **Cost:** A ZDA that precedes the very first fix is not used, so that fix can be lost.
- **Tests:** `zda_dates_the_epochs_around_it_and_corrects_their_date`.
