# A restart dropped the track that led up to a long silence

**Found** by a model that did not write the code, on running nodes.

**Symptom.** A crew was silent for over 10 minutes and then heard again. After the observer's restart, its track lacked the points from before the silence.

**Cause.** The live track keeps 120 points of any age, but a restart read back only 120 intervals of 5 s.

**Fix.** The range doubles until it fills the track or covers the history.

**Cost.** The first request for a rarely heard unit's track could scan the whole history, and every other track waited for it. A request now reads at most
360 segments, and the next continues (`each_query_of_a_short_track_reads_an_hour_and_the_next_continues`). Points from before a longer silence take several requests.

**Test.** `track_from_before_an_hour_of_silence_survives_a_restart`.
