# A fork that lone nodes heard briefly stayed unmarked

Found with real processes by a model tester. Two nodes were each alone, and heard a different holder of one key for 3 s. They never marked it after they met.

**Cause.** The search skips the slots beside those in which the node held no unit, as edges of its own outage. A lone node holds none, so a contact of under 9 slots had only edges.

**Fix.** All slots of such a contact are searched, if it had four units at most.

**Cost.** One more coverage after such a contact of under about 5 s.

**Test.** `fork_is_marked_when_two_lone_nodes_each_heard_a_branch_briefly`.

**Open.** A larger group has a gap for the node, and searches that. It has none for a listener, so a branch stays hidden if the group never meets the other holders
(`a_brief_contact_with_five_units_is_searched`). Without the limit, nodes that restart twice within seconds search too, and `mark-lost` had 1,773 late pairs instead of 702, or 1,347 if only idle nodes did.
