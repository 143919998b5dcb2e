# An accelerating drone read `no_fix`

Found by a model tester, on unchanged nodes with a mock autopilot. It is a regression of [comparing every estimate](estimate-spike-between-fixes.md).

- **Symptom:** With 2 s between fixes, up to 6 of 71 entries of a drone that dashed from a hover read `no_fix`. A stop from a fast climb lost the height.
- **Cause:** The tolerance grew by the ground speed at the fix, which is 0 in a hover, and by the present climb, which is 0 after a stop.
- **Fix:** It grows by the greatest speed and climb since the fix. The first estimate after a fix must still agree at the receiver's speed.
- **Cost:** A spike whose false speed explains its distance is signed until the next fix.
- **Test:** `change_of_speed_between_two_receiver_fixes_is_no_spike`.
