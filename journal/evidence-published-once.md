# Evidence was lost or expired on a congested channel

- **Found by** other seeds of `equivocation-on-full-channel`. In about one of twelve, a key was never marked.
- **Cause.** A branch's only holder published it once, and that notice was lost. Or congestion made the notice too costly until the evidence expired after 10 s.
- **Fix.** Evidence is published up to four times, until a neighbour lists the notice. Evidence that the budget refuses is kept, while half of its table is free.
- **Result.** With 15 equivocators, 3 of 24 seeds end with an unmarked key in place of 9. In 10, a mark is still late or missing, in place of 11. The late pairs are unchanged.
- **Failed attempt.** A lower price for evidence under congestion gave 4 and 8 such seeds, and 12% more late pairs.
- **Open.** The rest is the known issue "Forks under congestion".
- **Tests.** `evidence_is_published_again_until_a_neighbour_lists_it`, `evidence_outlasts_congestion_that_prevents_its_notice`.
