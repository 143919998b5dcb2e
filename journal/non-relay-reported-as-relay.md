# A node with `may_relay = false` reported itself a relay

Seen once in a test of real nodes. The status took `is_relay` from the plan, which is computed from positions alone and can name any unit.
It is now false for a node that may not relay. The fix costs nothing.

**Test.** `a_node_that_may_not_relay_never_reports_itself_a_relay`.
