# A perimeter that was submitted at a retired node never spread

- **Found by:** a model that tested the operator's tools. `submit` exited 0 at a node that had been revoked while out of range, and no other node got the perimeter.
- **Cause:** Neighbours drop the broadcasts of a retired or marked key. Its records travel in frames of their own, but a perimeter can be 23 frames long, and none was sent without the hop key.
- **Fix:** Such a node offers its perimeter's version each second, for as long as it runs. A neighbour with an older one requests fragments, assembles them apart from signed ones,
  and checks the authority's signature. The largest perimeter crosses one link with 40% loss in 14 to 17 s, in virtual time.
- **Cost:** Up to 3% of the channel for each such node that is asked. A retired node sends on the fallback key, which other revoked devices can read.
  A node that has the hop key and a current key never does. Nothing authenticates the frames, so a flood of them delays the transfer.
- **Tests:** `perimeter_spreads_from_a_node_that_did_not_know_of_its_retirement`, `largest_perimeter_leaves_a_retired_node_after_a_restart_and_under_loss`,
  `large_perimeter_leaves_a_retired_node_that_still_has_the_hop_key`, `forged_requests_draw_no_perimeter_onto_the_fallback_key`.
