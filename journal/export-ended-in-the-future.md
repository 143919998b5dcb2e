# A recovered device's export ended in the future

**Found** by a model that did not write the code, on a real node's state directory whose files it dated 1970, as a device without a clock battery does.

**Symptom.** The signed export ended in 2084, and gave every unit a gap of 57 years.

**Cause.** [The time of an export](export-hid-what-it-lacked.md) added the age of the last file to the history's end. For a copy, that age is the difference of two machines' clocks.

**Fix.** The result is at most the system's time, unless that is before the history's end and thus wrong.

**Cost.** A system clock that is behind by less than the last gap's length shortens that gap by its error.

**Test.** `file_of_a_clock_that_was_behind_does_not_move_the_present_into_the_future`.
