# A running unit that never had a fix is never overdue

Found by a model that did not write the code, on running nodes. It is open.

- **Symptom:** A crew's node ran in range of the mesh, and its receiver never got a fix. Its peers counted it as never heard, and raised no alert.
- **Cause:** A node signs no update before its receiver has given it the time, and alerts start from a unit's first update.
- **Designs that were read against the code, and not built:**
  - Signing "no fix" under the peers' time. Two insiders could then move the unit's counter into the future, or make a unit without a counter sign a slot twice.
  - An alert from its signed broadcasts. Only its neighbours hear those, and a listener that has no receiver sends the same, so it would be overdue for good.
  - An alert for every unit that was never heard. Each spare device would raise one.
- **Test:** the expected failure `running_unit_that_never_had_a_fix_becomes_overdue`.
