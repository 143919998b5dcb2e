# A receiver's lasting height error is signed

Found by a model that reviewed the tests.

- **Symptom:** A drone's only receiver steps 40 m up and stays there. The height is unknown for about 14 s, and then approaches the wrong one.
- **Cause:** The drift filter adopts any difference that lasts, so that a drifted estimate does not leave the height unknown for good.
- **Why it was left open at first:** With two sources, a receiver that becomes wrong looks like one that becomes right after the estimate has followed it.
  An error that equals the drift from the start shows no difference at all. An error that grows slowly gives the same messages as a drone that holds its pressure altitude while the pressure changes.
- **Rejected:** Never adopting a step of the receiver would leave a drone without a height for the whole flight whenever the receiver corrects a poor first fix.
  `sudden_height_difference_is_unknown_until_it_has_lasted` requires the adoption.
- **Fix:** The two cases differ in how long the sources agreed before the step. After 20 s of agreement a lasting difference is adopted only with more evidence: the receiver's `v_acc` has halved,
  a second receiver agrees, or a minute without samples has let the estimate drift. Otherwise the height is unknown, which counts as level, and the status says why.
- **Cost:** A receiver that corrects an old error without stating it, or an estimate that runs away without a step, leaves the drone without a height until they agree again or the node restarts.
- **Limit:** An error that both sources share, or that grows by under 1 m/s, gives the same messages as a true height with a drifting barometer. It is signed, up to 100 m. Only a second receiver shows it.
- **Tests:** `lasting_height_error_of_the_receiver_is_not_signed`, `lasting_step_of_the_receiver_is_adopted_only_with_more_evidence`.
