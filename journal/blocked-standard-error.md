# A warning to a suspended terminal stopped the node

- **Found by:** a model that did not write the code, on running processes. After Ctrl-S and one radio error, the node neither sent
  nor received.
- **Cause:** The protocol thread and the links wrote to standard error themselves.
- **Fix:** One thread writes all messages, from a queue of 256 lines. It reports how many were dropped.
- **Cost:** A kill can lose the last queued line.
- **Test:** `warning_returns_while_standard_error_is_blocked`.
