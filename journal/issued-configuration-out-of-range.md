# The authority issued a configuration that no node starts with

- **Found by:** a model tester. `enroll --config` exited 0 for `bitrate_bps = 2500`, and every device then exited 2.
- **Cause:** It checked only types. The radio and the API check ranges when they start.
- **Fix:** `enroll` and `rotate` run those checks too. Such an error names the key, and no line. Links and files are still checked only on the device.
- **Test:** `configuration_with_a_value_out_of_range_is_not_issued`.
