# A branch could hide in a large bundle

- **Found by:** reading the code. It was not shown on running processes.
- **Cause:** A bundle that no second sender listed was published only if it had at most three members, and a rogue can add overheard runs.
  Nodes also accepted a bundle that filled a frame, which no notice of evidence can carry.
- **Fix:** While airtime is idle, any such bundle from outside the plan is published. A bundle of several runs must leave room for a notice, as
  every honest collector's does.
- **Cost:** More evidence under loss, within its share. On a busy channel, or from a planned sender, the limit of three stays: a lost honest
  run looks the same, and 600 units lose two a second. [Inventories](fork-without-a-gap.md) find those branches.
- **Test:** `a_bundle_that_fits_no_notice_of_evidence_is_refused`, and `a_large_bundle_from_outside_the_plan_awaits_a_witness_on_an_idle_channel`.
