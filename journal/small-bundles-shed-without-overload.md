# Small bundles were dropped on a channel with room

- **Found by:** a trace of the late pairs of `ip-radio-600`. A bundle of seven runs was lost once at one member, and never reached 25 crews.
- **Cause:** Above a congestion of 3, every holder dropped small bundles from afar. On IP radios the bursts of uplinks alone give 2 to 5, at 70% load.
- **Fix:** They are dropped only while the picture is late too.
- **Cost:** A full channel sheds them about a second later.
- **Test:** `a_small_far_bundle_is_shed_only_while_the_picture_is_late`.
