# A returning node gave an all-clear from a superseded perimeter

- **Found by:** a model that did not write the code, on running processes. For up to 4.7 s after its start, a node had an empty
  list while all its peers had a crew in burned ground.
- **Cause:** `catching_up` ended once the node had any perimeter.
- **Fix:** The protocol reports the newest version in the last 5 s of digests. The node is catching up whenever that is newer than
  its own, and a stored perimeter ends the first 10 s only once a digest was heard.
- **Cost:** Digests are not signed by the authority, so an insider can keep a neighbour's list null in place of empty. It cannot
  hide an alert. The status is published once a second, so a running node can lag by that much.
- **Test:** `stored_perimeter_gives_no_all_clear_before_it_is_confirmed_or_once_it_is_superseded`,
  `neighbours_announce_their_perimeter_version`.

A model that tested the fix found that TAK clients still read an all-clear, because CoT left `catching_up` out. They now get "Alerts
may be missing" once a neighbour has had a newer perimeter for 3 s. The delay keeps each ordinary update from raising an emergency.
Test: `superseded_perimeter_is_a_gap_and_other_catching_up_is_none`.
