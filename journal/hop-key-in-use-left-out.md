# A new device could not pass on the hop key in use

- **Found by:** a model that did not write the code, on real processes. After two commands with a future `--at`, a new device and its neighbour stayed on different hop keys.
- **Cause:** The authority kept the chunks of the two newest keys only.
- **Fix:** It keeps all from the one in use by its clock, and at least two.
- **Cost:** Larger rosters while keys are pending.
- **Test:** `new_device_passes_on_the_hop_key_in_use_behind_pending_ones`.
