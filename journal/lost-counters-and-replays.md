# Three limits of the time, tried again

**Found by** a model that did not write the code, which showed three documented limits on unchanged processes of 0.5.0.

## A replay was live after a restart

A node refuses a recording from a time that was ahead only in slots through which it has run, since a thief can name any. It kept those ranges in memory.
They now follow the time record in `state/heads`, where 0.5.0 ignores them, so the version stays. A jump between two boots closes a range too.
Test: `recording_of_a_time_that_was_ahead_is_not_shown_after_a_restart`. A node that never ran under that time, or has lost its disk, is still misled.

## An honest key was marked after a lost disk

A lone node with an empty `state/` and a time that was behind signed its slots again. It could not tell that from a first start.

| Option | Result |
| --- | --- |
| Every node without a counter waits for a witness | Not built: a first crew beside only viewers would never report |
| A file beside the identity shows that the key has signed, and then the node waits for another receiver to agree | Chosen |
| It waits without limit | Not built: a crew whose only contact is a viewer would be lost for good |

It signs without a witness after 60 s, which covers every error of less than that, such as missing leap seconds.
Tests: `lone_node_that_knows_of_its_lost_counter_signs_no_slot_twice`, `nodes_that_have_lost_their_counters_witness_each_other`, and `tests/days`.

**Cost.** Such a node without another receiver in reach reports 60 s late. **Still open:** a larger error, an old or damaged counter, and the loss of both files.
Those give the inputs of a correct start, and `isolated_node_that_starts_behind_without_a_counter_signs_no_slot_twice` stays an expected failure.

## A sequence number went back

Not fixed. In both of these runs a post restarts, and hears one neighbour that has the same last position of a silent crew as its disk. A fourth unit is out of range.

1. The disk is an old copy. The post had later shown a newer position, which only the fourth unit holds.
2. The disk is intact. The post was switched off when the copy of the first run was made, and the crew fell silent then.

The disk, the clocks and every frame are the same, since the neighbour heard none of the post's later runs either. The first run needs the position withheld, and the second needs it shown within 10 s.
A flag that lasts until every unit has been heard would never end in a fleet with one device switched off. A copy of the highest sequence numbers outside `state/` would only move the old disk there.
