# One uplink made honest nodes ignore each other

- **Found by:** a model that did not write the code, on running processes. An insider sent one run without the flag "starts a run". 28 of 42 pairs got no further update.
- **Cause:** Listeners blame the sender of a live bundle with such a run for 10 minutes, but collectors accepted it.
- **Fix:** `Uplink::read_bundle` refuses it, for collectors, backups and near units.
- **Cost:** None. No honest unit sends such a run.
- **Test:** `an_uplink_is_refused_unless_its_run_is_self_contained`.
