# A perimeter submitted at a node without GNSS did not spread

Found by a model that tested the operator's tools at 40% loss. All neighbours had a pending `rotate --at`, and a confirmed perimeter reached none of them in 7 of 9 runs.

**Cause.** Without GNSS time a node takes every scheduled key as effective. It then refuses its neighbours' digests and requests, so nothing repaired its one push.

**Fix.** While such a node reads nothing, or refuses frames and no digest has confirmed a submission, it offers its records for 60 fallback windows, as a retired node does, and sends the perimeter in every third.
Reading nothing was too narrow a condition, because polls keep their valid tokens. And a node that has never had the mesh's time sends no broadcast. So a broadcast under the old key now counts as a vote on the time, if its time precedes the rotation.

**Cost.** 20 copies of the perimeter after each submission, at up to 7% of the channel.

**Test.** `submissions_at_a_node_without_gnss_time_reach_neighbours_with_a_scheduled_rotation`.

## Receiving

The node still got no record or position through those neighbours. It now takes the old key for their broadcasts and pairwise tags while the neighbours' time precedes the rotation.
A forwarder is never trusted, so a thief with that key gains only an insider's powers at that node. The cost is a second signature check for each such broadcast, and that their senders are never ignored for bad data.
Tests: `node_without_gnss_time_receives_from_neighbours_with_a_scheduled_rotation`, `neighbours_with_a_scheduled_rotation_forward_to_a_node_without_gnss_time`.

## Open

It shows no update of those units themselves. Trusting the system clock was rejected: one that is behind would accept a stolen key, and refuse the new one for good.
Test: `node_without_gnss_time_shows_units_with_a_scheduled_rotation`.
