# Publishing a proof that one non-relay holds

When only one listener gets the second update, it alone can make the proof, and must become a relay to publish it. It waits
through rounds of rising odds, because sometimes hundreds of nodes make the same proof. All figures are from `sim`.

In `incident-600` with three equivocators and a fork at once, the sole holder never won a round. Each proof that arrived from a
relay restarted its rounds and its wait for every relay's digest, and a relay with more records cancelled them. The proof spread only when the
holder volunteered for a neighbour's lack, after 2.7 to 3 s.

| Rule | Detection at 600 units | Mean detection, 134 units, four equivocators, 16 seeds |
| --- | --- | --- |
| The first | not run | 3.4 s |
| No pause for a new relay, no cancelling, no restart of the rounds | 3.0, 3.4 and 3.6 s | 3.4 s |
| No digests at all: stop only on hearing the proof in a stream | 1.2 and 1.6 s, and **two collapses** | 2.6 s |
| In use: one fresh digest suffices unless the channel is crowded, a proof from a relay restarts nothing, and a new relay pauses the rounds | 1.5 to 2.9 s in 8 seeds | 2.9 s |

Without digests, every holder that had lost the proof's frame went on to publish. Over a hundred became relays within 2 s, and the
mesh did not recover within the run.

In the smaller scenario two of the equivocators are the busiest relays, so the proof also waits for a failover. It still takes up to 4.2 s.
A proof in a single tagged frame to the primary would need no election. It was not built, because a proof can exceed a frame.
