# 182 cases, load runs and random faults, run from outside

A model that wrote none of the code ran these against release builds, on a machine that was busy with builds. The scripts are model-written and not in the repository.
They use only commands, devices and the API. Each case has a control without its trigger. Every decision below is model-labelled.

## The cases

| Suite | Cases | Pass at 311c50b | Controls that pass |
| --- | --- | --- | --- |
| Devices | 16 | 16 | 16 |
| Limits | 12 | 12 | 12 |
| Clients | 18 | 17 | 18 |
| Connectors | 21 | 21 | 21 |
| Live map | 13 | 10 | 13 |
| Mesh | 16 | 16 | 16 |
| Operator | 24 | 22 | 24 |
| Record | 10 | 8 | 8 |
| Reports | 30 | 30 | 30 |
| State | 22 | 19 | 20 |
| All | 182 | 171 | 178 |

At 0.3.0, 24 of the first two suites' 28 failed. In each of the 11 that do not pass, the case is wrong. An adapted copy of each passes, with its control:

| Case | Why it does not pass | The copy |
| --- | --- | --- |
| `stored_heads_slow_system_clock`, `heads_write_not_retried`, and their controls | A stored entry has no `sequence` until a neighbour confirms it. Both controls fail on 0.3.0 too. | Requires the last `fix_time` from before the restart, and an age within 200 ms of the truth |
| `missed_hop_key_beside_rotated_unit`, `empty_disk_beside_rotated_unit`, and their controls | They wait for hop key 1, but a rotation has changed the hop key since 0.3.0. | Waits for the newest. The unit is back in 3.4 and 4.1 s. |
| `discarded_perimeter_spreads` | The authority refuses its far smaller perimeter. | Passes `--force` |
| `revocation_during_scheduled_rotation` (two suites), `unsigned_without_banner` | `rotate --at` is refused. | 0.3.0's authority schedules the rotation. The nodes and the revocation are today's. |
| `covered_unit`, `truncated_condition` | They wait for the roll call, which a phone has in a tab. | Opens the tab where it needs the rows, and requires three |
| `wrong_method_error_body` | `GET /v1/records` now exists. | Uses `GET /v1/emergencies`, and requires status 405 |

Two first attempts at a copy were wrong: one still waited for hop key 1, and one had a misspelt path.

**The repeat on the final code, 510e710,** gave the same results, for the copies too, but for one more failure: 170 cases and 178 controls pass.
`perimeter_fills_channel` submits an 11 kB perimeter to 40 units that share 217 kbit/s at 40% loss, and allows no entry over 3.5 s old. All 40 nodes got the perimeter,
but 64 of about 90,000 sampled entries were late. Further runs measured how often, nine at a time on 14 cores:

| Build | Perimeter | Runs | Runs with late entries |
| --- | --- | --- | --- |
| 510e710 | 11 kB | 7 | 2, with 64 and 8 entries |
| 510e710 | Four vertices | 8 | 0 |
| 311c50b | 11 kB, four vertices | 1, 1 | 0 |
| 0.3.0 | 11 kB | 5 | 0 |

The case is right. The cause is unknown, and these few runs neither show nor exclude a regression. It was found after the last change of code, so it has no expected failure.

## Load runs

Clients record every node's picture and status twice a second, and sample its alerts, tracks, events and CoT, while nodes are killed, paused, cut off, cloned, rotated, revoked and flooded.
The loss is 40%. Up to 67 clauses judge the record.

| Seed | Build | Units, seconds | Deadlines checked | Result |
| --- | --- | --- | --- | --- |
| 1201 | 311c50b | 30, 150 | 213,284 | 110 alerts without a cause, and 2 statuses that were not `signing`. Passes with adaptations 1 and 2. |
| 1202 | 311c50b | 20 crews, 200 | 36,466 | Passes |
| 1203 | 311c50b | 30, 150 | 109,428 | Passes |
| 1204 | 311c50b | 16, 150 | 53,247 | Passes, with a lone restart and a clone whose witnesses restart |
| 1205 | 311c50b | 60 on a shared 250 kbit/s, 200 | 1,147,697 | **3,261 late (0.28%)**, with ages of about 4 s. No other clause fails. |
| 1205 | 0.3.0 | The same, with the unchanged checker | 1,155,431 | 48,291 late (4.2%), and 60 checks of a silent unit |
| 1206 | 311c50b | 24, 240, with restarts of all | 69,499 | 1 missing alert. Passes with adaptation 3. |
| 1207 | dd2c6d1 | 30, 200 | 172,514 | Passes |
| 1208 | dd2c6d1 | 24, 240, with restarts of all | 79,454 | 205 false suspicions. Passes with adaptation 4. |
| 1209 | dd2c6d1 | 60, 150 | 675,946 | Passes |
| 1210 | 510e710 | 30, 150 | 127,876 | Passes |
| 1211 | 510e710 | 24, 200, with restarts of all | 38,408 | Passes |
| 1212 | 510e710 | 60 on a shared 250 kbit/s, 200 | 994,357 | **2,908 late (0.29%)**, with ages of about 4.5 s. **A clone behind a partition was marked 14 s after the heal**, not 10. |

The late updates are the known issue "Small fleets on slow channels". The mark is listed under "A late mark", though the channel was only 64% full and its cause was not traced.
The checker was adapted to four documented rules, and the same records were judged again:

1. Alerts use `age_max_ms`, so they come up to 1.5 s earlier and have wider margins. A new clause requires that `age_max_ms` is never below the true age.
2. A node reads `waiting_for_hop_key` for up to 3.2 s after it first has the time. Its updates still met their deadlines.
3. A drone leaves the conflicts when its `age_max_ms` passes 10 s, which is when it becomes `overdue`.
4. A resumption after a pause starts a segment, as a restart does. The suspect unit had three restarts and three pauses, each under 60 s after the last.

With the first three, the checker reports all 25 faults that its own test plants in the record of seed 1202. That test first crashed on an `alerts` of null, and was repaired.

## Random faults

Seven nodes go through restarts on intact, old, empty and damaged disks, pauses, partitions, rotations and revocations. The unchanged script requires a true time, no mark,
no lower sequence number, and recovery within 13 s of each round.

| Seed | Build | Loss | Rounds | Violations |
| --- | --- | --- | --- | --- |
| 1201, 1202, 1203 | 311c50b | 0, 20%, 0 | 33, 29, 36 | 0 |
| 1204, with jumps back of the time | 311c50b | 20% | 37 | 0 |
| 1205, 1206 | dd2c6d1 | 35%, 20% | 40, 45 | 0 |
| 1207, 1208 | 510e710 | 35%, 0 | 49, 61 | 0 |

## Do the tests of the faults in plain use fail without their fixes?

Today's tests ran against 0.3.0's executable, and the map's against 0.3.0's map on today's API. Each test that is marked "ran" failed there and passes on 311c50b.
Some tests stop at an earlier step there, so the cases and commands are the evidence for those.

| Fault | Test | Before |
| --- | --- | --- |
| A revoked crew's last position at a node that was away | `node_that_was_away_raises_the_alert_of_a_crew_that_was_revoked_meanwhile` | Ran |
| A restored authority cuts off a unit | `hop_key_without_an_active_unit_is_refused_until_the_authority_is_synced` | Ran |
| A safety zone or a flight restriction is signed as fire | `shapes_with_different_titles_are_not_one_fire`, `no_selection_makes_another_event_category_burned_ground`, `every_signed_shape_is_listed` | The last ran. Of ten such files, 0.3.0 signs eight, and today none is signed. |
| A second vehicle, a gimbal | `second_vehicle_with_the_system_id_is_named_and_never_shown`, `traffic_goes_to_the_autopilot_and_not_to_a_gimbal_on_its_port` | Ran |
| Unknown velocity | `drone_without_a_velocity_is_reported_with_that_of_its_positions` | Ran |
| ATAK keeps a speed | `cot_event_looks_current_only_for_a_fresh_trusted_fix` | A case |
| gpsd's height without a separation | `test_height_without_a_separation_does_not_come_from_gpsds_grid` | Ran |
| A small disk, and gaps of an export | `lack_of_free_space_removes_segments_and_spares_the_newest_alerts`, four in `history/gaps.rs` | A case. The four ran. |
| An undeclared datum | `receiver_is_asked_for_its_datum_before_its_first_position`, `test_receiver_behind_gpsd_is_asked_for_its_datum` | Ran |
| A height error, a spike, a second gpsd receiver | `lasting_height_error_of_the_receiver_is_not_signed`, `spike_with_a_speed_that_explains_it_is_not_signed`, `second_receiver_costs_no_height_without_a_configured_device` | Expected failures at 0.3.0 |
| Plain text on the radio | `test_output_for_an_unplugged_device_stays_off_the_radio` | Ran |
| A unit is not heard, or hears nobody | `drone_that_nobody_hears_says_so_in_every_output_and_gives_no_all_clear`, `pilot_is_told_when_the_radio_is_cut_off_and_when_it_is_back`, the map's "a node that is cut off says so" | The first two ran |
| Settings that cannot work, and replugging | `test_each_network_fault_is_named_and_the_radio_works_after_it`, `test_settings_that_cannot_work_are_named`, `test_only_interface_is_used_again_under_another_name`, `test_group_that_another_program_has_joined_is_not_received`, `status_names_a_wrong_system_id_and_an_output_that_cannot_be_opened` | Ran |
| A large perimeter on lossy UDP, parked drones | `lost_shapes_of_a_perimeter_are_sent_again_within_seconds`, `parked_drone_is_reported_only_to_an_autopilot_in_flight` | Ran |
| The map: three hidden escalations, the old proof, the card after a rotation, a danger behind a card, the roll call's order, no fix, moving rows, search | Ten in `alerts.test.js`, three in `row-movement.test.js`, "search finds the display's own words" | Ran in Chromium |
| report.html | `the_page_says_when_it_cuts_latencies`, `without_a_flood_the_promise_is_not_tested_and_can_still_be_broken` | Both fail with their fixes removed |
| Unit lists | `every_faulty_row_is_reported_at_once`, `list_that_has_grown_enrols_its_new_rows_and_readmits_no_unit`, `drones_are_not_issued_the_position_source_of_crews` | Ran |
| Revoked units in the status's ages | `revoked_units_do_not_count_in_the_ages_of_the_status` | Fails with its fix removed |
| Sizes | Two in `field/memory.rs` (209 and 127 MiB before), `file_of_many_small_items_is_read_within_a_memory_limit`, `list_of_the_largest_size_is_read_within_a_processor_limit`, `gpx_is_well_formed_with_characters_that_xml_forbids` | Ran |

**Found and fixed:** 64 slow clients of both kinds took a node with 5,000 units to 65 MiB. [It is now 60](memory-with-5000-units.md#both-kinds-of-client-at-once).

**Still open:**

- A receiver on another datum that answers no query is 80 m off until its first DTM. It [sends the same bytes](receiver-datum.md) as one on WGS 84, so the known issue stays, and the node now reports those positions to command.
- A height error that grows slowly, or that the autopilot's estimate shares, [is signed](lasting-height-error-of-a-receiver.md) for the same reason.
- Memory with a large running fleet on top of the silent units and the slow clients is unmeasured.
