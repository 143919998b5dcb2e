# A long chain of crews is late under loss (open)

- **Found by** a model that ran 16 real nodes in a line at 40% independent loss: 0.3% of the checks were late, by up to 2 s. Eight nodes, or 10% loss, had none.
- **Cause**, not traced. Each hop repairs its losses in turn, and a bundle is pushed for only 2.6 s.
- **Tried.** Nothing but [forwarding outside the plan](one-link-between-two-groups.md), which shortened the worst wait in a newly formed chain of 20 from 24 s to 12 s.
- **Test.** `a_chain_of_20_crews_keeps_the_deadline`, an expected failure.
