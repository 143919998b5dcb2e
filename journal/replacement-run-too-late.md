# The run that replaced a lost one came too late

- **Found by:** a trace of the late pairs of `ip-radio-600`, where 0.8% of the runs reach no collector in their slot.
- **Cause:** At three fixes per signature a replacement has 1.5 s, and a second one 1 s. It spent 0.5 s of that in the uplink window and the collector's wait.
  From a congestion of 2.2 an origin could also skip a slot, because it waited for polls that may go on for 90 ms into it. Repeats without a poll had a budget, which a cold start
  probably left empty.
- **Fix:** While nearly all runs arrive, a replacement is sent within 40 ms, bundled 40 ms after it arrives, and repeated without a budget. A run that a poll lacked is
  replaced in the next slot up to a congestion of 4.
- **Cost:** At most one more bundle for each collector and slot.
- **Failed:** A blind double copy 150 ms before the slot's end left the share of lost runs at 0.78%.
- **Tests:** `a_run_that_replaces_a_lost_one_does_not_wait_for_the_other_origins`, `a_run_that_its_collector_lacked_is_replaced_in_the_next_slot`,
  `blind_uplinks_have_a_budget_only_while_the_picture_is_late`.
