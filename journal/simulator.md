# The simulator and its rogues

## Problem

The protocol has to be debugged at 600 nodes, with a failure that can be replayed exactly, and the
simulator and the process launcher must not drift apart in what they do to a node.

## One director for both modes

The channel, motion, script, selection rules and ground truth are one sans-I/O value. A driver only
carries out its commands. No second design was built.

Four readings of a scenario were choices:

- A keyed jammer holds the hop key of the start of the run, not of its own `start_s`. Otherwise no
  scenario could show that a new hop key escapes it.
- `gnss_loss` removes time as well as position, which is the harsher case.
- Random rogues are drawn before the run. Otherwise an event could kill a node that later turns out
  not to be honest.
- A new hop key first took effect 8 s after a revocation. Its chunks take about 7 s to trickle out, so
  the delay became 12 s.

## Lockstep ticks

Nodes run in 2 ms ticks, and frames arrive at a tick's end. Nodes cannot affect each other within a
tick, so they run in parallel and the record does not depend on the thread count. For 20 s of
`incident-600`, 8 and 16 threads gave the same record, byte for byte.

On a 32-core machine that other work had oversubscribed (34 to 53 runnable tasks), those two runs took
29.8 s and 34.8 s, with 83 and 102 s of CPU and 1.7 GB of memory. More threads were slower, because every
tick waits for whichever thread the kernel has descheduled. Wall time said nothing about the design, so
thread CPU time was summed for each tick instead, over 10 simulated seconds in the steady state:

| quantity | seconds |
| --- | --- |
| all nodes | 28.5 |
| the slowest node of each tick | 3.1 |
| lower bound on wall time with 8 threads | 5.4 |
| lower bound with 16 threads | 4.0 |
| the director, which is serial | 0.2 |

The default is therefore one thread for each 75 nodes. Running verification jobs on a second pool, from
their modelled start, would shorten only the second row. With 8 threads the bound could then fall from
5.4 s to 28.5 / 8 = 3.6 s at best, so it was not built. The cost is the protocol's own work on 600 replicas.

## Rogue relays

A relay's stream is erasure coded, and each frame carries a check of the one before, so a rogue cannot
simply drop or edit frames: neighbours would see corruption and not a quiet lie. The options were a
filter inside the relay, a second relay implementation in the harness, and rewriting from outside.

The harness rewrites. It reassembles the honest relay's source symbols into items, alters them, and codes
them again with the same tokens, symbol numbers and repair spans. Requests for repair are still answered,
and the protocol needs one seam only: `hold_relay_role`.

## What the rogues found

On first contact, with one or two rogues in `demo-60` unless stated:

| rogue | result | cause |
| --- | --- | --- |
| `blackhole` | updates 18.9 s late | An origin took an unverified bundle that listed it as confirmation. |
| `leech` | airtime rose from 15% to 72%, pairs never delivered | Its announces and pulls made relays and kept them. |
| `flood`, signed junk | airtime 72%, conflicts not marked in time | Conflicting updates counted as news. |
| `fork` by the busiest of 10 crews | never marked | No node published the branch that it had accepted. |

The same `fork` by two random crews in `demo-60` was marked within 2.2 s, so one scenario for each
behaviour would have missed it. The first 24 random scenarios failed 14 times. In 11 of those, updates
were late as soon as the warm-up ended, in fleets of 82 nodes or more. `demo-60` had passed.

Once origins took only verified bundles as confirmation, the first `blackhole` was no longer the strongest
one. It had sent one stream, with bundles that listed its followers and could never be checked. It now
sends its followers their real bundles, and everyone else frames without symbols.

## Taking defences out

One scratch build holds every removal behind an environment variable, so 15 rows take about 100 s and not
one build each. Several first guesses at "the matching defence" were wrong, because another one covered:

| removed | scenario | still passed; next step |
| --- | --- | --- |
| the same-slot rule | `equivocate` | The next link conflicts too. The row removes both rules. |
| relay tokens | `spoofed-flood` | Tags are the defence that this scenario needs. Tokens are shown by `replay`. |
| blame for corruption | `pollute` | The row removes the signature check instead. |
| ignoring marked keys | one signed flooder | Three flooders break it. |
| hold-back | a disk with no stored heads | The old disk now holds heads of units that came back. |
| all budgets | `leech` | Open. With four leeches, airtime was 67% with the budgets and 53% without. |
