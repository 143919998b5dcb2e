# Review of two harness corrections

A change to the harness that turns a failing run into a passing one needs a second opinion. This review is
model-made, by a model that wrote neither change. Each was read against the scenario format and the promises, then
switched off in a scratch build of 4c15c76. All figures are from `sim`.

## The node that takes a revocation never turns rogue (2d15ba1)

A revocation enters at the first honest node, and a node is honest only if it is never rogue. Random rogues are drawn
before the run, but `busiest` ones are selected when they start. In sweep seed 160, node 0 took a revocation at 24.3 s
and was selected as a blackhole at 24.7 s. The correction makes that node ineligible.

**Verdict: the correction is valid, but the failure that prompted it was also a product fault.**

It is valid because the old run contradicted the definition of `revoke`. The director cannot know the future busiest
node, so one of two rules must yield, and this one changes no limit, time, seed or checker rule. Its cost is that
`busiest` may take the second busiest node. `the_node_that_took_a_revocation_never_turns_rogue` now covers it.

| Run | Nodes that switched key | `hop_key_not_adopted` | Late pairs |
| --- | --- | --- | --- |
| Seed 160 without the correction | 62 | 57 | 236,091 |
| Seed 160 with it | not counted | 0 | 0 |
| No rogue; the honest node is killed 0.5 s after it takes the revocation | 92 | 31 | 172,780 |
| The same, killed after 2 s or 3.5 s | 123 | 0 | 0 |

The last two rows have 125 nodes in the two clusters of seed 160, under 40% jamming. They break no rule of the
format. A hop key travels in chunks of 16 units, and a node switched as soon as its own chunk was due. If the first
node was lost after it had sent only some chunks, one part of the fleet switched and no survivor could serve the rest.
The mesh stayed split until the run ended. The corrected harness no longer reaches this through a rogue, so it needs a
scenario of its own. [The key tree](hop-key-tree.md) fixed it, and a test covers it.

Lost chunks do not explain everything in seed 160: units 62 and 63 never switched, although honest units 48 to 61 held
the same chunk. That cause was not isolated.

Two cases remain in which a node is selected as honest and later is not. A second `revoke` may select the node that
took the first, and a `busiest` rogue may be a node that an earlier event killed or paused. The checker counts such a
node as dishonest for the whole run.

## The hop key takes effect after 12 s, not 8 s (c0ea1a8)

The scenario format does not fix this delay. The promises allow 10 s for a revocation to reach a connected node, and
20 s until the new key is in use.

**Verdict: valid.** With 8 s the harness switched keys before the end of the 10 s that the promises allow. 12 s is
inside both limits, and leaves a node that missed the change 8 s to recover in place of 12 s. It does make the
spread easier, and it was made because chunks then took about 7 s ([simulator.md](simulator.md)). The commit's message
does not mention it. The results below do not depend on it:

| Scenario | 8 s | 10 s | 12 s | 19 s |
| --- | --- | --- | --- | --- |
| `defences/revoke` | passed | passed | passed | passed |
| 125 nodes, first node killed after 3.5 s | passed | passed | passed | passed |
| `incident-600` for 42 s, two units revoked at 15 s | passed | passed | passed | not run |

Each cell is one run with seed 1.

`firemesh authority revoke` defaults to 2 minutes, because an operator must carry the file from an offline computer to
a node. The harness is therefore harsher on the spread than the default, but **the default does not meet the 20 s
promise**: a revoked device can hear and jam for those 2 minutes. The promise needs an `--at` of 12 to 20 s after the
submission.
