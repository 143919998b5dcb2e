# A receiver's declared datum was ignored

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** A receiver set to NAD27 was `live` and 83 m off.
- **Cause:** Neither DTM nor gpsd's `datum` was read.
- **Fix:** DTM's offsets from WGS 84 are subtracted, with the sign that Simrad's and Navis's manuals give. Another datum
  without offsets is no fix, with a warning. gpsd drops the offsets, so any other datum is refused there.
- **Cost:** Such a unit has no position until its receiver is set to WGS 84. A receiver that does not declare its datum
  cannot be detected.
- **Tests:** `declared_datum_is_converted_or_refused`, `gpsd_positions_in_another_datum_are_refused`.

**Regression**, found by a model that tested the fix on running nodes: a receiver set to NAD83 was refused, although that is within
about 2 m of WGS 84. It is now read, through gpsd and as DTM's code NAR. The same tests cover it.

**Through gpsd** the query now goes as `?DEVICE` with `hexdata`, once gpsd names the driver; before that it is refused. The answer precedes the third fix, from which positions count.
Test: `test_receiver_behind_gpsd_is_asked_for_its_datum`. A receiver that answers nothing sends the same bytes as one on WGS 84 until its first DTM. Waiting 30 s for that would
leave every receiver without DTM, which is most, without a position for 30 s after each start, so it stays a known issue.

## The first declaration

NMEA 0183 recommends a DTM before every position on another datum (quoted in Simrad's Argus manual). Such a receiver is converted from its first whole epoch
(`conforming_receiver_is_converted_from_its_first_whole_epoch`). That test first required it of an epoch that the link's opening has cut, too. It failed, and dropping that epoch would lose [a single fix after a start](single-fix-after-a-start.md).
For one that also ignores the query, the datum cannot be known before its first DTM.

| Option | Verdict |
| --- | --- |
| Wait 30 s at a device's first start | Every ordinary receiver would be silent for that time, after each lost disk too. |
| Flag every position without a declaration | Most receivers never declare one, so most units would be flagged for good. |
| Withdraw the last position at the declaration | For a search, a position that is 80 m off is better than none. |
| **Sign a text to command with the times of those positions** | Chosen. It reaches every node's history beside them, and tells someone to set the receiver. |

Test: `positions_from_before_a_late_declaration_are_reported_to_command_and_in_the_history`. The expected failure stays, because those positions are still signed.
