# A running unit that never had a fix was never overdue

Found by a model that did not write the code, on running nodes.

- **Symptom:** A crew's node ran in range of the mesh, and its receiver never got a fix. Its peers counted it as never heard, and raised no alert.
- **Cause:** A node signs no update before its receiver has given it the time, and alerts started from a unit's first update.
- **Fix:** A node with a position source publishes a signed notice of its uptime under its neighbours' time. Members forward it like any notice. It uses no slot of the log,
  so a false time cannot mark the key. A node that holds no update of the author counts the uptime as its age.
- **Cost:** One notice a minute for each such unit, and one in 2 s for all. A fleet of 600 spreads its first ones over 30 s. Notices are not stored or repaired, so a node that restarts or
  loses one waits for the next. A spare device that is tested indoors stays overdue, as does one that was tested outdoors. The simulator's nodes send none, so no large fleet was measured.
- **Rejected:**
  - Signing "no fix" under the peers' time. Two insiders could then move the unit's counter into the future, or make a unit without a counter sign a slot twice.
  - An alert from its signed broadcasts. Only its neighbours hear those, and a listener that has no receiver sends the same.
  - An alert for every unit that was never heard. Each spare device would raise one.
- **Tests:** `running_unit_that_never_had_a_fix_becomes_overdue`, `unit_whose_receiver_gives_no_time_is_known_across_the_mesh_and_a_listener_is_not`.
