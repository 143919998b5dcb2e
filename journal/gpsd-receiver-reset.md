# After gpsd's receiver reset or was replugged, there was no fix until a restart

Found by models that did not write the code, with mock sources against unchanged nodes, and with gpsd 3.22.

- **Symptom:** gpsd stayed silent after a reset, or served the receiver under a new name, which the node ignored.
- **Cause:** The link had no timeout, so the watch request was sent once. The selected device was released only by a
  message that gpsd does not always send.
- **Fix:** Every position link is reopened after 10 s of silence. Another attached receiver takes over after 3 s of
  fixes while the selected one has none.
- **Cost:** A silent source causes a warning each minute.
- **Tests:** `silent_connection_is_reopened`, `gpsd_receiver_that_returns_under_another_name_is_read`.

**Regression**, found by a model that reviewed the tests: the 3 s delay had replaced the immediate failover when gpsd closes the selected
device (`activated` is 0). Both now apply (`gpsd_devices_are_not_mixed`), except to a receiver that disagreed with the closed one
(`gpsd_receiver_that_disagreed_does_not_replace_a_closed_one`).
