# Review of the tests that changed

## From 55ba2a2 to 7c6b2ce

Written by a language model (Claude) that wrote none of these changes. A script compared the bodies of all Rust tests, 1,325 before and 1,481 after, and found 24 names gone.
The model read those and each changed body, the two simulated meshes, the checker's deadlines and ages, the black box's checks of messages, and most of the changes to rogues.

No test that passed is newly marked. No limit in `.ci/expected-failures.toml` changed.

### Strictness that was lost, and is restored

All of these pass.

| Test | Loss | Now |
| --- | --- | --- |
| Six tests of `mesh_clock.rs` and `peer_time.rs` | Deleted with their types, although `Clock` keeps the rules | `firemesh-clock/tests/neighbours.rs`. One assertion is gone with `note_other_time`: `outvoted.rs` tests what replaced it. |
| `a_missing_head_counts_under_congestion_only_on_an_idle_channel` | Deleted, although the rule stays | `a_missing_head_is_requested_...`, which observes the request |
| `another_holder_completes_a_perimeter_after_a_gap_...` | Deleted. No test had the gap of 60 s. | `another_holder_completes_a_record_...`, on the assembler alone |
| `consecutive_requests_name_every_silent_head` | Lost its bound on the length | Bounds the encoded request |
| `fragments_fit_and_reassemble` | Lost the checksum | Asserts it |

### Strictness that was lost, and is not restored

| Test | Finding |
| --- | --- |
| `a_retired_key_gets_one_answer_in_a_fallback_window_and_fewer_under_congestion` | Its second half was dropped, and **fails** when restored: 4 answers in 4 s at a congestion of 3, not 1. The interval no longer grows with congestion. The allowance of 0.1 Hz after a burst of 10 remains, and all answers share 2% of a congested channel. |
| `a_listener_answers_only_the_retired_key_whose_answers_it_does_not_overhear` | Deleted, and **the property is gone**: one contention serves all retired units, so answers to one can delay those to another. It was not run again. |
| `after_a_queue_no_delay_counts_as_latency` | **Fails** when restored: 1 fix a signature, not 2. The 60 s memory of a queue is gone, so a constant 40 ms after a queue counts as latency. The replacement has a varying delay of up to 220 ms, which is easier to detect. |
| `every_display_and_every_frame_of_a_jammed_mesh_is_explained` | Polls now ride in other frames, so the equality cannot hold. But its tolerance of 0.01 exceeds the polls' whole share on a hopping radio, 0.0036. The excess is 0.0026 there, and 0.0034 on IP. An exact check needs a reader of the record's frames. This is no fault test. |
| `a_latency_increase_delays_no_update`, `a_lossy_chain_with_a_long_latency_keeps_the_deadline` | Ten seeds, which include the old one, are a stricter aim. But an expected failure ends at its first late seed, so no seed that passes is guarded. At 7c6b2ce all ten of the second pass. |

### The mechanism is gone, or the replacement is as strict

| Tests | Verdict |
| --- | --- |
| Four of `origin.rs`, `a_run_that_replaces_a_lost_one_...` | Replacement runs and the budget of blind uplinks are gone. The repeats by evidence that replace them have **no unit test** in `origin.rs`, only simulations. |
| `no_frame_of_a_full_fleet_has_the_receipt_of_another_recent_one` | A receipt now names its unit and sequence number. `receipts.rs` tests their wrap-around. |
| `copies_grow_with_each_loss_and_end_with_an_arrival` | The escalation is gone. `a_lost_bundle_is_sent_again_until_it_arrives` keeps the second half. |
| `a_node_sends_less_than_one_frame_per_access_delay_...` | Another queue model, with a narrower range: 149 to 151 frames, for 50 to 149. |
| `omits_an_element_that_only_one_set_covers` | The search now covers such an element, and is compared with an exhaustive one. |
| `poll_round_trips`, `ping_counts_once_...` | Contained in the tests of broadcasts and of the CoT reader. |
| `rotation_cannot_be_scheduled_...`, `nets_backhauls_and_messages_are_refused_...` | A distant `--at` is now refused, which is tested. The scenario keys are now supported. |
| `a_sender_is_blamed_only_for_fragments_whose_bytes_it_sent` | A second sender replaces the named fragments. Both outcomes remain. |
| `an_increase_counts_as_a_queue_unless_it_is_constant` | The inputs are now relative to the first frame's 100 ms, and so the same. |
| `head_without_a_shift_replaces_the_same_head_with_one` | Stricter: an exact offset, for an inequality. |
| `stored_update_keeps_its_age_when_the_receiver_is_corrected_...` | The same bound, on `age_ms`. `fix_time` now stays as signed, which has an upgrade step. |
| `stored_history_holds_verifiable_updates_...` | The entries must still appear, and now be flagged. |
| `assert_age_is_true` | It adds the age offset, as the API does. Its tolerances are the same. |
| `missed_hop_key_is_recovered_while_the_fallback_key_is_jammed` | It now stops the jammer's honest node, which would pass on the key. The case is harder, and still an expected failure. |
| `forged_requests_draw_no_perimeter_onto_the_fallback_key` | It waits 4 s more, without which the node would not answer at all. The assertions are the same. |
| `is_unresolved` in `catch_up.rs` | Product code. It only delays a confirmation, and the tests of catching up are unchanged. |
| The black box | `faults` has the same schedule and limits. `messages` is new, and a mutation shows that each of its three checks can fail. It inherits the allowance of 0.3% for late positions, but has none for messages. |
| The rogue `censor` | Slightly weaker: it adds false acknowledgements only to frames without data. |

## From 7c6b2ce to 54c62cd

Model-labelled, by another model that wrote none of these changes. A script compared every Rust test and test helper across the range, and across each commit, which also shows tests that were added and then changed.
The model read each difference, and those of the checker, the black box, the Python tests and `.ci/`.

No test that passed is newly marked at 54c62cd. Every limit in `.ci/expected-failures.toml` fell or stayed. Three expected failures now pass unmarked with the same body, and a fourth with a new name.
In between, two commits replaced the limits of single seeds by totals and back, and constants of the protocol were chosen so that the pinned seeds pass. So those seeds are no evidence for other seeds.

### Weakened, and restored

| Test | Loss | Now |
| --- | --- | --- |
| `a_gap_is_reported_after_an_outage_of_a_year` | Deleted, although the index stays | Restored for the new result type. It passes. |
| `hearers_settle_on_one_reporter_...` | Seed 0 was dropped | Seeds 0 to 5 pass. |
| `delays_deafness_and_every_kind_...` | From its first commit, delivery was informational and the deaf crew could be late | Delivery binds for all. 19 of 19 runs passed on a loaded machine. |
| `tak_client_draws_moves_and_deletes_...` | It waited for `signing`, with the false reason that a neighbour's time does not suffice for a zone | The wait is gone, see below. |
| `fork_is_marked_after_random_partitions_...`, `colluders_..._only_delay_the_proof` | New, with 300 s for a promise of 10 s, and two hours for a history of 30 minutes | They stay as tests of the invariant. With the promised times both **fail**, and are expected failures of "A late mark". |

Without its wait, the zones test failed in 1 of 36 runs, and the node had logged no refusal. On real nodes, none of 244 zones was refused or lost straight after a restart. But the test killed a node as soon as that listed a drawing, which
it does before the drawing is on the disk: 41 of 84 such kills lost the zone. The wait came after the kill, and could not help. The test now waits for the neighbour's copy before the kill.

### Weakened, and not restored

| Test | Finding |
| --- | --- |
| `an_authors_budget_refills_within_a_second_on_a_busy_channel` | Deleted, and **fails** when restored: a second after a burst of 20 notices, a forwarder still drops that author's next. An honest author now paces itself, and the replacement shows that it loses none. |
| `an_inventory_that_lists_both_branches_draws_a_tip` | An expected failure, replaced by a passing test that adds an honest inventory afterwards. The colluders' inventories still draw nothing. The new expected failure of the colluders covers the harm. |
| `addressees_spread_their_receipts_over_one_spacing_each` | The spacing is gone, because receipts ride in runs. No test has many addressees that sign no run, whose receipts are all records. |
| `viewer_and_a_unit_without_a_radio_...` | `is_unheard` may end within 20 s, where it was read at once. The status is refreshed once a second, so the old test raced. |
| `full_archive_is_not_refilled_...` | New. It went from 10 bundles of 95 to 10 or 20, when two requests came to be under way. |

### As strict as before

| Tests | Verdict |
| --- | --- |
| `node_that_starts_behind_its_peers_...` in `jumps.rs` | The start moved by 1 ms. A step advances the time before it sends, so only frames from before the kill are left out. It gained an assertion. |
| `late_datagrams_under_the_fallback_key_...`, and the scripted protocol of `daemon.rs` | They skip a new kind of event, the arrival time, and count the same frames and inputs. |
| The tests of tips, coverages and evidence | Rewritten for the audit with the same cases. A digest now always has 16 bytes, so the two tests of short ones have no subject. Evidence must now appear within 7 s at a congestion of 20 too. |
| Six tests of `coverage_index.rs` | Urgency and answers are no longer in the index. Three tests count gaps and shared units, and a mesh test has the brief contact, which was an expected failure. |
| `a_fleet_that_starts_crews_first_...` | Three seeds are late until 13 s, where four were until 13 to 44 s. |
| `a_retired_key_gets_one_answer_...`, `a_listener_answers_only_...` | The two properties that the first review found lost are back, with their tests. |
| The codec's generators | A checkpoint has under 126 slots, since 126 now marks an extension. Nodes end a span after 61. |
| The checker | It only adds counts, and the entitlements of zones and traffic reports. |

## From 54c62cd to 510e710

Model-labelled, by the same model and method. It wrote the changes that the last section lists as restored, and six new tests, so **no other model has reviewed those**.

No limit, seed or workload of a simulation changed, and no test that passed is newly marked. Two expected failures now pass with the same assertions: the all-clear before the zones, and a revoked key's withdrawal.

| Change | Verdict |
| --- | --- |
| The black box's `messages` schedule shifts its later steps if a restart is slow | As strict. The deadlines are the same, and a catch-up is now judged before the cancellation that would excuse it. |
| The black box times a stand-down's quiet from the last change that the node shows, and counts a booting node's zone towards its alert's delay | **Slightly weaker**, to end two false verdicts. Each restarts a delay of 4 s. A node that shows a wrong state still fails the check of that claim. |
| The black box requires only the checks of the topics that a run has sent | Needed for the check of zones. A schedule that lost a whole topic would no longer be invalid. |
| `node_with_5000_heard_units_and_64_slow_clients_of_both_kinds_...` | New and **ignored**, because the peak varies by about its margin. So nothing in CI guards that memory fix as a whole. Two unit tests guard parts of it, and the older test has the same workload. |
| Two tests of power cuts wait until the machine's nodes have exited | As strict. The old processes still held their ports and locks. |
| Field tests get distinct addresses, and wait for their own node's log | Stricter. Another test's node could answer before. |
| Three tests of the state directory's version | They follow version 3, and one now covers both earlier releases. |
| `.ci/run` runs real processes after the builds and simulations | The same steps and limits, and more unit tests of the black box. The tests of real processes now meet less load. |
| Renamed fields, shared helpers, and `excluded_keys` in literals | No change. The largest zone now has a full list of those keys. |

## From 31072b54 to 3b9855ca

Model-labelled, by a language model (Claude) that wrote none of these changes. A script compared every Rust test, test helper and test constant. The model read each difference, and those of the checker, the Python tests, the fuzz targets and `.ci/`.
No other model has reviewed its restorations. No test that passed is newly marked. [The limits of simulations](totals-of-five-seeds.md#review) have their own review.

### Weakened, and restored

All of these pass.

| Test | Loss | Now |
| --- | --- | --- |
| The checker's `unauthorized_message` | Hazards and divisions now spread under a retired key, and the clause accepted them even as trusted. The exemptions had no test. | They need a flag: `hazard_division_or_stand_down_of_a_retired_key_needs_a_flag` |
| `flooder_is_refused_and_delays_no_other_...` | The flooder had to stay refused for 5 s, not 25 | 25 s. The larger counts follow the new quotas. |
| `running_node_lags_only_after_the_deadline_...` | The new neighbour lagged for 8 s, not 12, and gained a message each second | 12 s, with one in 4 s. A neighbour that gains none now counts, as intended. |
| `node_refuses_what_its_key_may_not_say_...` | It met the rate before the larger quota, so no process showed the refusal of an unreceived text | It waits for the rate, which takes about 40 s. |
| `state_of_version_1_is_exported_whole_...` | It compared only standard output | Also the exit status, and standard error up to the new last gap |
| `withdrawal_outlasts_a_renewal_across_a_partition` | Once unmarked, it no longer waited for the renewal at the node that had withdrawn the zone | It waits for a zone that was signed after the renewal. |

### They follow an intended change

| Tests | Change |
| --- | --- |
| The checker's exemption of a compromised key's duty state, `revoked_key_cancels_and_orders_nothing` | That state is held, and counts as `on_duty`. A test of the board shows that. **The checker only assumes it.** |
| `revocation_removes_a_safety_zone_...` | A retired key's hazard spreads. |
| `result_depends_on_neither_order_...`, `only_the_issuers_tally_...` | An answer is held only with its target. So the first is **narrower**: both nodes have both orders, and get each message twice. |
| `replayed_emergency_stays_away_...`, `stored_emergency_is_raised_again_...`, `bad_event_is_reported_once_...` | The same cases at larger limits |
| `cancellation_is_not_repeated_if_its_boot_kept_running` | Reversed, because a client may have been away. The replacement also tests the bound. |
| `listeners_show_true_ages_up_to_nine_hops_...` | A ninth listener now has a time, and its age is checked. No assertion limits the hops any more. |
| `unit_that_loses_its_state_signs_...` | It has a witness, without which the unit now waits for 60 s. |
| `full_disk_takes_a_new_incident` | Each incident has its own counter, which must be writable. |
| `renewed_zone_follows_its_drawing_...`, `largest_zone_fits_...`, `author_displaces_no_zone_...` | A renewal keeps the id, so there is no earlier id whose withdrawal could be refused. |
| Four tests of `authority/main.rs` | A file has more certificates, and a hop key beside its revocation. They still match exact lists. |
| `alert_export_fails_...`, `consistent_log_without_...`, `write_segments`, `create_view`, `gap_is_for_lack_of_a_fix_...` | New gaps, the incident's file and a hub's fill need more set-up. The earlier assertions remain. |
| Three tests of the state directory's version | Version 5 |

### As strict, or stricter

| Tests | Verdict |
| --- | --- |
| `emergencies_cross_six_hops_...` | No longer marked, and on four seeds |
| `tak_client_draws_moves_and_deletes_...` | Only the disk can now keep the zone. |
| `merged_copy_issues_a_hop_key_...` | It includes discarded identities. |
| `test_check_simulations.py` | Every earlier case, and three more refusals |
| Tests of the clock, CoT input, perimeter labels, unit lists, the archive, the zone list and `shift_start.rs`; the package check and `backhaul_node` | They only gain cases or assertions. |
| The meshes of `firemesh-proto/tests` | New options, with the earlier behaviour by default |
| `measure_catch_up`, the message model, `tests/days` | More load, an earlier read of the feed, and an orderly exit |
