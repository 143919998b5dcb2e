# After repeated heals, honest notices were dropped

- **Found by:** a model that did not write the code, on running processes. At 30% loss, a clone that one cut-off node had heard stayed unmarked in 14 of 38 heals that followed a brief contact.
- **Cause:** That node is the only author of its side. Each notice counts as a full frame against its 0.3% of the channel, so a few heals spent that, and its neighbours dropped its
  evidence without a sign. The channel was idle.
- **Fix:** Evidence has a budget of its own. An author's budgets also grow by its equal part of the idle airtime, and each kind's by a tenth of it.
- **Result:** A chain of 7 in virtual time: 11 of 48 heals unmarked before, none of 64 after. The finder's script: 5 of 20 before, none of 23 after.
- **Cost:** Rogues can cause more notices while the load is below 50%, and 0.3% more each above it. `leech` took 1 to 2 points more airtime in two seeds.
- **Test:** `evidence_is_forwarded_although_its_author_has_spent_its_budget_on_coverages`, `an_authors_budget_refills_within_a_second_on_an_idle_channel`.
- **On a busy channel** no airtime is idle, so authors that have spent their budgets share a reserve of 1%. The budget of each kind still bounds what is forwarded.
  Rogues can drain the reserve, which leaves an author its own 0.3%. Test: `an_authors_budget_refills_within_a_second_on_a_busy_channel`.
