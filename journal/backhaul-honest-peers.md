# The backhaul lost or blamed what honest peers sent

**Found by** two models that did not write the code, on unchanged processes of 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Another net's units never reached the radio if they arrived 1.6 s old | Such a run waited for a fresher one | If a unit's last run was as late, this one counts as fresh for 0.4 s | `runs_that_keep_arriving_late_reach_the_radio` |
| No import crossed after a time that was ahead | The carried slots only rose | Those in the future are forgotten | `positions_cross_after_a_time_that_was_ahead_is_corrected` |
| An id that was issued twice took a net off the backhaul | The backhaul lacked R9, and an inventory's bit hid the second certificate | Inventories list fingerprints while the summaries differ, blame waits 30 s for them, and data under a refused certificate is dropped without blame on any link | `a_run_under_a_refused_certificate_is_dropped_without_blame`, `a_peer_with_other_certificates_is_asked_for_them_before_it_is_blamed` |
| A crew whose receiver never worked was not overdue at the post | Its notice stayed on the radio | Notices cross, also to peers that connect later | `the_notice_of_a_unit_without_a_time_crosses_once_if_it_is_authentic` |
| Any connection hid `unheard` | It counted as a confirmation | A status names the slot that its sender holds. A radio with neighbours must be heard itself | `a_connection_counts_as_heard_only_while_the_peer_holds_a_recent_run` |
| A node with two radios that nobody heard gave an all-clear | Hearing counted as being heard | The second radio needs a receipt, a listing or an uplink | `bridge_that_hears_both_nets_is_unheard_if_neither_hears_it` |
| It also gave one while its second net announced a newer perimeter | Only the first radio's announcement counted | Both do | `bridge_awaits_a_perimeter_that_either_net_announces` |
| A post with a receiver 2 h behind lost its zone | A node with a receiver ignored its peers' time | That time is a vote, less the link's possible asymmetry | `a_receiver_that_a_peer_contradicts_has_a_time_conflict` |
| The revocation of the only hub, or of a node with two radios, did not cross it | The connection closed first | It gets the hop key and its revocation, and then the close | `a_revoked_hub_gets_its_revocation_to_pass_on_and_nothing_else`, `revocation_of_the_bridge_reaches_both_nets` |

**Cost.** A status has 5 more bytes. A forger that also states other certificates is closed after 30 s, and not at once. A hub that is retired stays connected for 1 s and two round trips, and gets nothing in that time.

**Not fixed.** A hub whose software a thief has changed can drop its own revocation. Its other clients then get the same bytes as without one, so only a second path helps.
A second radio that is mute raises no warning while the first is heard.
