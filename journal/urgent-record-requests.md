# The budget for requests of proofs and key changes

In `hard-heal-600` a few nodes missed a mark for up to 24 s, in 3 of 10 seeds. Each variant below ran with seeds 1 to 8.

| Change | Slowest mark (s) | Seeds that miss a mark or key change | Late pairs, median |
| --- | --- | --- | --- |
| None | 16.4 | 1 | 460,000 |
| Urgent requests get 20% instead of 6%, and cost less under congestion (kept) | 5.7 | 0 | 320,000 |
| Notices cost less under congestion | never | 3 | 1,170,000 |
| Both | 7.1 | 0 | 1,310,000 |
| More volunteers under congestion | 13.6 | 1 | 820,000 |
| More airtime for pushed records | 5.4 | 0 | 1,690,000 |

The first guess, that the fork search was slow to publish, was wrong: the proof existed, and nodes that had missed its push had no
budget left to ask for it.
