# The authority issued a configuration that no node starts with

- **Found by:** a model tester. `enroll --config` exited 0 for `bitrate_bps = 2500`, and every device then exited 2.
- **Cause:** It checked only types. The radio, the API and the outputs checked ranges when they started, without a line number.
- **Fix:** Loading the file runs those checks, and names the line. So `history` refuses such a file too. Links and files are still checked only on the device.
- **Tests:** `configuration_with_a_value_out_of_range_is_not_issued`, `value_that_no_node_starts_with_is_refused_with_its_line`.
