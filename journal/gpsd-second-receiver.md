# A second receiver on gpsd cost the first its fix or its height

Found by a model that did not write the code, with gpsd 3.22 and unchanged nodes.

- **Symptom:** The receiver that `device` named had no fix beside one on NAD27, and no height beside one with a 2D fix.
- **Cause:** gpsd passes on all receivers' sentences without their source, so any of them had to count.
- **Fix:** The watch request names `device`, and gpsd then sends only that receiver's reports and sentences.
- **Tests:** `gpsd_is_asked_only_for_the_configured_device`.

Another model found the reverse: beside a second receiver, the own one's GGA with three satellites, or its sentence without a fix, was ignored, so a held height or a withdrawn fix was signed.
`device` now prevents that. Without it, a sentence counted for the report with its time and its position.
A sentence without a fix that follows its report, which was ignored with one receiver too, now withdraws the next: `sentence_that_follows_its_report_withdraws_the_next_fix`.

**Without `device`** the node needs every receiver's reports to choose one, so the sentences stayed mixed, and five rules guessed whose they were. They are gone.

| Option | Result |
| --- | --- |
| Attribute a sentence to the report that follows it | gpsd reports once a cycle, so another device's sentences come between |
| Narrow the one connection to the chosen device | The others' positions are no longer compared, and `?POLL` is narrowed too |
| Narrow it, and survey on a second | Another's DTM before the choice still refuses the own receiver |
| **A connection for each listed receiver, once there are two** | Chosen. Each has its own datum, so one on NAD27 yields to one on WGS 84. |

Until a receiver's connection delivers, its reports count without sentences. Only the read receiver's datum is stored across a restart.
Tests: `sentence_counts_only_for_its_own_receiver_while_gpsd_serves_several`, `gpsd_receiver_on_another_datum_yields_to_one_on_wgs84`, and `test_second_gpsfake_receiver_costs_neither_height_nor_fix` with gpsd 3.22.

**Behind another gpsd** that ignored every sentence, even of a single receiver: gpsd 3.22 parses the sentences that the first daemon passes on, and reports them again under the
daemon's address, so one receiver counted as two. That echo is now dropped. With several receivers, a sentence counts for the report with its time and position, and a 2D GSA for all.
Connecting to the first daemon instead was rejected, because its address is relative to the second. Test: `sentences_count_for_a_receiver_behind_another_gpsd`.
