# A paused node without GNSS time took its buffer for a correction

Found with real processes by a model tester. A node whose system clock was 40 s behind was stopped for 40 s. It then missed updates for 7 s, and a silent unit stayed too old by up to 44 s.

**Cause.** The neighbours' votes on the time had expired, so the frames in the socket's buffer set the time back. The system clock confirmed that step.

**Fix.** When a late frame ends a gap, votes expire as of the gap's start for one more second.

**Cost.** A node that returns from a gap follows a real jump back a second later.

**Test.** `buffered_frames_do_not_set_back_a_listener_that_was_paused`.
