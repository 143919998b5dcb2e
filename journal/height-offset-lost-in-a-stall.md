# A stalled autopilot link lost the traffic height offset

Found by a model tester, on unchanged nodes with a mock autopilot. It is a regression of [the offset's timeout](outdated-traffic-height-offset.md).

- **Symptom:** After a stall of 13 s, a level drone was reported 35 m below an autopilot that had drifted, until the node's receiver gave its next height.
- **Cause:** The timeout deleted the offset, and only a fix restored it.
- **Fix:** The timeout suspends it. The next estimate restores it if its uptime exceeds the gap, which rules out a reboot.
- **Cost:** None.
- **Test:** `height_offset_outlasts_a_stall_of_the_link_but_not_a_reboot`.
