# A drone on its second receiver had no fix

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** When the first receiver failed, the drone left alerts and traffic reports.
- **Cause:** GPS2_RAW was neither requested nor read.
- **Fix:** It is requested, and either receiver can confirm the estimate.
- **Cost:** One more stream of 2 Hz on a vehicle with two receivers.
- **Tests:** `second_receiver_confirms_the_estimate_when_the_first_fails`.
