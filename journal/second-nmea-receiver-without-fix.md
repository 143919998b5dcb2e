# A second receiver without a fix hid the good one on its stream

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** The unit was never live.
- **Cause:** Any invalid sentence ended its epoch as one without a fix.
- **Fix:** Once empty sentences alternate with positions of the same sentence type, they count only after 1 s without
  such a position. Talker ids cannot tell receivers apart: one receiver uses several, and two use the same.
- **Cost:** On such a stream, or after a dropout of under 1 s, a lost fix is flagged up to 1 s later.
- **Tests:** `second_receiver_without_a_fix_does_not_hide_the_first`.
