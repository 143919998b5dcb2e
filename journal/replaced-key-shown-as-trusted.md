# A replaced key's last position read as trusted

Found by a model that did not write the code, on real processes. After `rotate` of a silent crew, nodes showed its old position as `trusted`, although
a thief may have signed it. A restarted node also lost that position, which the stored picture has since fixed.

**Cause.** Trust had no value for a replaced key.

**Fix.** Trust and condition have the value `replaced`. It is shown 5 s after the rotation unless the new key has been heard, so an ordinary
rotation shows no flag. The position keeps its alerts.

**Cost.** Clients must accept the new value.

**Tests.** `last_position_under_a_replaced_key_stays_and_is_flagged`, and its twin with a restart in `tests/field`.

**Follow-up.** A model that tested the fix found that a restarted node showed keys with a future `--at` as `replaced` until it had GNSS time, because it refuses them until then.
The flag now follows the time of GNSS or the neighbours, and stays as stored without either. Test:
`restarted_node_shows_a_key_as_replaced_only_from_its_scheduled_time`.
