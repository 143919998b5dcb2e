# A receiver's lasting height error is signed

Open. Found by a model that reviewed the tests.

- **Symptom:** A drone's only receiver steps 40 m up and stays there. The height is unknown for about 14 s, and then approaches the wrong one.
- **Cause:** The drift filter adopts any difference that lasts, so that a drifted estimate does not leave the height unknown for good.
- **No fix was tried:** With two sources, a receiver that becomes wrong looks like one that becomes right after the estimate has followed it.
  An error that equals the drift from the start shows no difference at all. An error that grows slowly gives the same messages as a drone that holds its pressure altitude while the pressure changes.
- **Rejected:** Never adopting a step of the receiver would leave a drone without a height for the whole flight whenever the receiver corrects a poor first fix.
  `sudden_height_difference_is_unknown_until_it_has_lasted` requires the adoption.
- **Test:** `lasting_height_error_of_the_receiver_is_not_signed`, an expected failure.
