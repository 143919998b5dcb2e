# A single fix after a start was lost

Found by a model that did not write the code, on unchanged nodes.

- **Symptom:** A crew in burned ground restarted, got one fix, and then signed updates without a position. A node that joined later said "No alerts."
- **Cause:** The clock needs two epochs, and the first was dropped with its fix. `never_heard_count` left out a unit that was heard without a position.
- **Fix:** The last fix that was read serves while the log has none (see future-fix-signed-later.md). A unit without a position counts as not checked.
- **Tests:** `single_fix_after_a_start_is_the_last_position`, `stored_perimeter_gives_no_all_clear_before_it_is_confirmed_or_once_it_is_superseded`.
