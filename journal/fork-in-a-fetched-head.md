# A fork stayed unmarked if one branch was only a fetched last position

- **Found by:** a model that did not write the code, on running processes. A courier fetched a stopped clone's last update, and joined the mesh that held the original's. No node marked the key.
  Nor did any when a witness had only overheard the clone's uplinks, on a one-way link.
- **Cause:** A silent head or an overheard uplink adds no coverage, so the search found no shared unit. The original's live run then replaced the head, and nothing compared the two.
- **Fix:** A node notes each such head whose preceding run it lacks. When a newer head replaces one, it publishes tips of it, as soon as the channel is steady.
- **Cost:** About 20 bytes of tips for each such head. After a disturbance the mark comes 10 s later.
- **Test:** `fork_is_marked_when_one_branch_is_only_a_fetched_head`, `fork_is_marked_when_one_branch_was_only_overheard_on_a_one_way_link`.
- **Open:** If both branches end in the same slot and the unit stays silent, neither head replaces the other.
