# Silent heads were late, or older after a restart, in a large roster

Found by a model-written test of real nodes, a few of a roster of 600 or 2,000. A silent unit's last update took 15 to over 40 s
after a heal. With 2,000 units, a node that restarted on an old disk showed a sequence 9 to 15 slots below its earlier one.

**Cause.** A request named a random window of about 270 units, never-heard ones included, and its budget was a share divided by the roster.
After 12 s the node took neighbours that "object and deliver nothing" for liars, even if all of them objected.

**Fix.** A request is filled by its encoded length, so a never-heard unit takes two bits. If not all fit, the next request continues where
this one ended. The budget [follows the running units](partly-deployed-roster.md). A majority that objects is never overruled.

**Cost.** Requests are longer: 500 bytes with 2,000 units off. While most neighbours lie, the heads stay flagged `is_from_before_restart`.

**Tests.** `a_silent_unit_is_shown_after_a_heal_and_after_a_restart`, `a_node_that_no_neighbour_hears_does_not_overrule_them`, and two in `synchronizer.rs`.
