# Review of `rotating`

Model-labelled, by a model that wrote none of the node or its rogues. It is not an audit. It read the log's preamble, codec and
proofs, the plan, admission and the rogues at 2be4aa2, and compared them with the design and the contract. Three faults were
reproduced with altered rogues in `sim`. The others come from reading alone.

## Reproduced

| Fault | Rogue | Result | Without it |
| --- | --- | --- | --- |
| Items are told apart by 32 bits, and a known id is dropped unread. | An equivocator finds two runs with one id, in 21,000 to 98,000 signatures. | Never marked, in 2 of 3 seeds | Marked in 3 of 3 |
| Names in unauthenticated frames set the measured ranges, and the shortest kind of link lifts the others. | Two drones send bare headers in random crews' names, 3.5 a second each. | 18% of pairs late, with 600 units | None late |
| A run that is cut to its last update keeps its signature and loses its checkpoint and survey. The bundle with more members wins, whatever its length. | Six drones sum 60 cut runs into 1,479 bytes, twice a second. | 2.2% late. Their own 12% of the airtime was not separated from that. | None late |

## From reading

| Part | Fault |
| --- | --- |
| Ledger | A bundle older than a unit's last 20 runs counts as new each time. A rogue can have it verified and stored again every 4 s, and so flush the fork history. Two such rogues among 600 units made no pair late in 40 s, and 12 of 40 million in 70 s, with no control of that length. |
| Proofs | A false checkpoint cannot be proved if it spans over 16 runs, or starts inside a run. |
| Admission | A copied tag on a malformed or stale body spends the sender's budget, without limit. The last broadcast can be replayed after a poll, which moves the token anchor back. |
| Admission | Outside a flood, a poll with a random token is believed, so anyone can acknowledge in a collector's name. |
| Collector | It takes one version from an origin that it has only blamed, and counts invalid versions, so a second conflicting uplink can go unread. |
| Budget | The shares sum to 1.21 before first uplinks, and the cadence follows delay. The design rules out both. |

No way was found to make a proof against an honest key, or to make the codec accept a position that was not signed.

## Rogues that were weaker than the contract

| Rogue | What it did not try |
| --- | --- |
| `equivocate` | Colliding ids |
| `fork` | A long or misaligned span |
| `replay` | Old updates in new frames. Whole frames fail the freshness check after 1.5 s. |
| `pollute` | Cut runs, oversized bundles, and polls with a new token |
| `leech` | Far units' names, at a rate too low to count as a flood |
| `flood` | A real tag on a malformed body |

## Found from outside

A unit that was enrolled late was never shown. Its roster holds its own certificate, so it took itself for known and never introduced it.
The harness gave late units a roster without themselves, which no real unit has, so only `blackbox faults` saw this.
