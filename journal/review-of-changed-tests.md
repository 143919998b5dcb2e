# Review of the tests that changed from 55ba2a2 to 7c6b2ce

Written by a language model (Claude) that wrote none of these changes. A script compared the bodies of all Rust tests, 1,325 before and 1,481 after, and found 24 names gone.
The model read those and each changed body, the two simulated meshes, the checker's deadlines and ages, the black box's checks of messages, and most of the changes to rogues.

No test that passed is newly marked. No limit in `.ci/expected-failures.toml` changed.

## Strictness that was lost, and is restored

All of these pass.

| Test | Loss | Now |
| --- | --- | --- |
| Six tests of `mesh_clock.rs` and `peer_time.rs` | Deleted with their types, although `Clock` keeps the rules | `firemesh-clock/tests/neighbours.rs`. One assertion is gone with `note_other_time`: `outvoted.rs` tests what replaced it. |
| `a_missing_head_counts_under_congestion_only_on_an_idle_channel` | Deleted, although the rule stays | `a_missing_head_is_requested_...`, which observes the request |
| `another_holder_completes_a_perimeter_after_a_gap_...` | Deleted. No test had the gap of 60 s. | `another_holder_completes_a_record_...`, on the assembler alone |
| `consecutive_requests_name_every_silent_head` | Lost its bound on the length | Bounds the encoded request |
| `fragments_fit_and_reassemble` | Lost the checksum | Asserts it |

## Strictness that was lost, and is not restored

| Test | Finding |
| --- | --- |
| `a_retired_key_gets_one_answer_in_a_fallback_window_and_fewer_under_congestion` | Its second half was dropped, and **fails** when restored: 4 answers in 4 s at a congestion of 3, not 1. The interval no longer grows with congestion. The allowance of 0.1 Hz after a burst of 10 remains, and all answers share 2% of a congested channel. |
| `a_listener_answers_only_the_retired_key_whose_answers_it_does_not_overhear` | Deleted, and **the property is gone**: one contention serves all retired units, so answers to one can delay those to another. It was not run again. |
| `after_a_queue_no_delay_counts_as_latency` | **Fails** when restored: 1 fix a signature, not 2. The 60 s memory of a queue is gone, so a constant 40 ms after a queue counts as latency. The replacement has a varying delay of up to 220 ms, which is easier to detect. |
| `every_display_and_every_frame_of_a_jammed_mesh_is_explained` | Polls now ride in other frames, so the equality cannot hold. But its tolerance of 0.01 exceeds the polls' whole share on a hopping radio, 0.0036. The excess is 0.0026 there, and 0.0034 on IP. An exact check needs a reader of the record's frames. This is no fault test. |
| `a_latency_increase_delays_no_update`, `a_lossy_chain_with_a_long_latency_keeps_the_deadline` | Ten seeds, which include the old one, are a stricter aim. But an expected failure ends at its first late seed, so no seed that passes is guarded. At 7c6b2ce all ten of the second pass. |

## The mechanism is gone, or the replacement is as strict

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
