# Stopped receivers, followers and drift

**Found by** a model that did not write the code, on unchanged processes of 0.5.0 whose clocks it advanced by hours. The last three rows were found by the new property test and by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A day after one receiver stopped, posts and viewers had no drone conflict. That repeater then dropped every frame | "Has a receiver" was a latch, and its upper bound only grew | After 10 minutes its last measurement becomes an answer, and the node follows its neighbours | `clocks_keep_the_time_and_their_bounds_for_14_days`, `tests/days` |
| A repeater without a receiver outvoted the receiver whose time it had, and confirmed a wrong one | Its fixed position counted as a receiver's vote | No repeater's fix votes. Only a receiver's answer confirms a jump back | `repeaters_without_a_receiver_do_not_outvote_its_correction` |
| Units that met after a shift were late for a minute | The least transit time never aged, so drift read as a queue | It rises by 200 ppm once no frame has reached it for 5 minutes | `drift_during_a_silence_is_no_delay` |
| A repeater relayed nothing for a minute after a night alone | Frames were stale from 1.5 s, and dissent from 2.6 s | Without a current answer, 1 s is dissent | The property test |
| Viewers kept the old time after the only receiver stepped | Their stale frames made its radio look full. It dropped its answers and sent no broadcast, and only broadcasts were dissent | Stale frames prompt a challenge, and such an answer is not dropped | `viewers_follow_each_correction_of_the_only_receiver` |
| A resumed device signed future slots | It signed by the drifted time, and took the right one for a jump | It waits up to 2.4 s, and a return within the drift needs two epochs | `resumed_device_signs_nothing_until_two_epochs_have_set_the_time` |
| A post behind a gateway without a receiver had no time for 35 s of each minute | Gateway and hub took each other's answers until the hop count ran out | While its answer is current, a node takes none from further away | `followers_do_not_take_each_others_answers` |
| One hub with a wrong receiver blinded the post | Only the lowest hop count voted | Further units vote with the system clock's support | `wall_clock_and_a_relayed_answer_outvote_one_receiver` |
| A receiver without a fix counted as measuring for days | Its own oscillator's time was an epoch | Such epochs count for 10 minutes | The property test |
| A node with a working receiver was 0.5 s ahead after 2.5 hours, and rising | The system clock was read at boot, and its drift voted as a receiver's delay | That vote ages by 100 ppm | The property test, seed 16 |
| A group without any receiver drifted apart | Nothing kept its time together, and an uncertainty above 65 s ended all answers | Its nodes move halfway to the furthest comparable answer | The property test, seeds 4 and 82 |

**Design.** The hop count 8 now means that no working receiver is known, so no byte on the air changed. An exact age of the measurement would order all answers, and end loops at once.
It needs a longer frame, and the rule of Babel and EIGRP does without: a route through oneself is always longer than one's own. A loop can still form after a source is lost, and counts to 8 within about 20 minutes.

**What failed.** The median of the answers let two pairs of a chain without receivers drift 6.7 s apart, since each node chose its partner.
Sending the answer despite a full queue did not cure the viewers: they never asked. The property test passed 100 seeds once, and CI runs the first 24.

The fleet in `tests/days` then found three waits of a minute after a long pause: a wide interval prompted no challenge beside broadcasts, nor beside uplinks, and a resumed node answered as a working receiver.

**Cost.** After 10 minutes without a fix, a node trusts its neighbours' time as a viewer does, and asks once a minute. A node over eight hops from a receiver now shows ages, which replaced an assertion that it has none.
`no-gnss-at-boot`, `age-understated`, `sweep-50051` and `two-nets-120` gave the same reports as 0.5.0 after these changes.
