# Prior work on Byzantine gossip and equivocation

## Sources

Everything here is second-hand. It comes from a model-written survey made before the design, which read
most papers as abstracts and most issue threads as excerpts, and recalled some facts without a source. No
paper, RFC or thread was opened again for this page. Check a statement at its source before relying on it.

## The problem

The starting idea was the one behind Secure Scuttlebutt: a signed hash chain for each node, digests, and
pulls. The channel allows 260 bytes for each update (2.5 Mbit/s over 1,200 updates a second), and that must
cover every hop, every retry and all control traffic. The question was which known techniques fit.

## Logs and proofs

| Work | What it reportedly shows | What firemesh does |
| --- | --- | --- |
| Secure Scuttlebutt's epidemic broadcast trees | Peers compare only sequence numbers, and discard what is not newer without reading it. | An update in a slot that is already held is compared, and a mismatch is verified. |
| Byzantine eventual consistency | Equal version vectors can conceal different content. | After a gap, relays send checksums of segment ends. It does not reconcile whole histories. |
| Scuttlebutt, Hypercore, Ethereum validators | The forks found in the field were accidents: lost storage, a restored key, persistence turned off. | The sequence number is the GNSS slot, and every boot starts an unlinked segment. A saved counter alone would not survive a restored image. |
| CometBFT's signer state | A guard file can roll back if its directory is not synced, and a synchronous write for each signature costs latency. | It syncs the directory, and [reserves slots ahead](slot-reservation.md). |
| Solana's duplicate-block proofs | Comparing bytes that relays add led to false proofs. | A conflict is defined on one canonical encoding of signed content. |
| PeerReview | Silence can only make a node suspected. Exposure takes evidence. | Avoiding a relay is local and expires. Only a proof marks a key. |
| Ethereum's slashing gossip | One proof for each offender is enough. | All proofs against a key share one record id. |
| tinySSB | Author, sequence and link need not be sent, but a gap then blocks everything after it. | Runs are implicit by default, with an explicit form on request. |

## Dissemination

| Work | What it reportedly shows | What firemesh does |
| --- | --- | --- |
| Anti-entropy gossip | A 2-byte entry for each origin, from each node once a second, is 5.8 Mbit/s. | Only relays send digests often, and they list the exceptions. The plain design is kept as the [baseline](baseline.md). |
| OLSR and SMF relay sets (RFC 7181, 6621, 7985) | False links capture relay selection, and false identifiers poison duplicate caches. | A relay is judged by what it delivers. A bundle's id covers its signature and every signed hash. |
| NORM (RFC 5740) | One parity symbol repairs different losses, and requests need a random backoff. | Repair symbols, and contention among requesters. |
| MORE and COPE | Mixing unverified packets spreads corruption. | A relay decodes and verifies before it codes again. |
| Solana's Turbine | A fixed 32 + 32 code would fail 4% of blocks at 40% loss. | A sliding window, with repair that follows the measured loss. |
| GossipSub | Penalties belong to the transmitter, and come before validation. | Blame needs a tag or a frame signature. Its unicast mesh does not fit a broadcast channel. |
| Trickle, IBLTs and minisketch | They suit sets that change slowly. All 600 heads change twice a second. | Only records use set reconciliation, with plain bucket checksums. |

## Authentication

| Option | Outcome |
| --- | --- |
| TESLA (RFC 4082) | Rejected for updates: it delays authentication and gives a third party no proof. Hash chains remain as admission tokens. |
| Verifying only what triggers an action, as in IEEE 1609.2 | Rejected: it would show unverified positions. |
| A group MAC | Rejected for admission: every insider has the key. Tags are pairwise. |
| Half-aggregated Ed25519 | Still 32 bytes for each signer on each hop. Built for comparison. |
| BLS | 48 bytes for a bundle, but one pairing for each message. |
| Synchronized aggregates (Pointcheval-Sanders, in the form attributed to Tezuka and Tanaka) | Chosen: 48 bytes and two pairings for a bundle. Its rule of one message for each key and period is already the log's rule. The paper was not available, so [the argument](../docs/cryptography.md) is this project's own. |

## Advice that was not followed

The survey recommended that every head verify without its predecessor, and that every frame be
self-contained. An explicit start costs a 16-byte link and a full position, where a steady implicit fix costs
about 7 bits, so bundles are implicit. The cost is the one that tinySSB has: one missing predecessor blocks
a bundle. Member pulls and unverified hints exist to limit that, and a cold start is expensive because each
relay must send every explicit form once.

It also recommended refusing to sign without stored state. A crew with a wiped disk would then vanish from
the picture, so a node signs again from the next GNSS slot. The remaining risk, a lost counter together with
spoofed time, is in the [threat model](../docs/threat-model.md).
