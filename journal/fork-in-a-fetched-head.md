# A fork stayed unmarked if one branch was only a fetched last position

- **Found by:** a model that did not write the code, on running processes. A courier fetched a stopped clone's last update, and joined the mesh that held the original's. No node marked the key.
  Nor did any when a witness had only overheard the clone's uplinks, on a one-way link.
- **Cause:** A silent head or an overheard uplink adds no coverage, so the search found no shared unit. The original's live run then replaced the head, and nothing compared the two.
- **Fix:** A node notes each such head whose preceding run it lacks. When a newer head replaces one, it publishes tips of it, as soon as the channel is steady.
- **Cost:** About 20 bytes of tips for each such head. After a disturbance the mark comes 10 s later.
- **Test:** `fork_is_marked_when_one_branch_is_only_a_fetched_head`, `fork_is_marked_when_one_branch_was_only_overheard_on_a_one_way_link`.
- **Open:** If both branches end in the same slot and the unit stays silent, neither head replaces the other (`fork_is_marked_when_a_fetched_head_has_a_rival_in_its_slot`).
  Digests and requests name only slots, so a hash in them, or tips of every fetched head at each heal, would add to all traffic. Neither was built.
- **Open:** The tips wait until 10 s after a disturbance (`fork_in_a_fetched_head_is_marked_in_time_after_heavy_loss`). That may explain a mark after 13 to 15 s, which a model tester saw once in seven
  rounds with a single witness at 600 kbit/s. Without a disturbance, 56 such heals in virtual time, with up to 40% loss and no model of airtime, took at most 2.1 s.
