# A second receiver on gpsd cost the first its fix or its height

Found by a model that did not write the code, with gpsd 3.22 and unchanged nodes.

- **Symptom:** The receiver that `device` named had no fix beside one on NAD27, and no height beside one with a 2D fix.
- **Cause:** gpsd passes on all receivers' sentences without their source, so any of them had to count.
- **Fix:** The watch request names `device`, and gpsd then sends only that receiver's reports and sentences.
- **Open:** Without `device` the node needs every receiver's reports to choose one, so the sentences stay mixed. A second connection could separate them, and was not built.
- **Tests:** `gpsd_is_asked_only_for_the_configured_device`, and the expected failure `second_receiver_costs_no_height_without_a_configured_device`.

Another model found the reverse: beside a second receiver, the own one's GGA with three satellites, or its sentence without a fix, was ignored, so a held height or a withdrawn fix was signed.
`device` now prevents that. Without it, a sentence counts for the report with its time and its position. Test: `sentence_at_a_reports_position_counts_while_gpsd_serves_several_receivers`.
A sentence without a fix that follows its report, which was ignored with one receiver too, now withdraws the next: `sentence_that_follows_its_report_withdraws_the_next_fix`.
