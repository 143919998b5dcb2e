# The simulator's CPU time

## Problem

`sim` took about 4 CPU seconds per simulated second at 600 nodes. Every receiver repeated the Ed25519
check of every announce and signed stream frame, and every node kept its own copy of every bundle.

## Sharing verification

**Share frame verdicts.** Each certificate of the shared roster cached its last four results. Frame checks
run inline, and were never charged as virtual time.

**Share verified bundles (kept).** The verdict cache returns its own allocation when the bundle is
equal, so all nodes' chains point at the same memory. Each node is still charged the modelled time.

`firemesh sim scenarios/incident-600.toml --duration-s 16 --threads 1` took 70.6 CPU seconds before and
49.3 after both. That is one pair of simultaneous runs on a loaded machine, of binaries that also
differed slightly in protocol code and possibly in link-time optimization. The two changes were not
timed apart.

**One Ed25519 cache per thread (kept, in place of the first).** Under a flood, Ed25519 was still 28% of the
profile: junk records were not cached, and spoofed announces evicted the four results. With every check of
a frame or record cached, 50 s of `flood-600` on four threads went from 254 to 209 CPU seconds. The
two runs were not simultaneous, and the second had no huge pages.

## Memory latency

The guess that Ed25519 dominated was wrong without a flood. The profile is flat, and the hot instructions
are loads: each tick visits hundreds of nodes, so each finds its own tables out of the cache. The figures
are CPU seconds (user + system) for 20 s of `incident-600` on one thread. Each comparison is one set of
simultaneous runs on a loaded machine, and the record was byte-identical within each.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| A build with link-time optimization and without incremental compilation | 60.8 + 2.9 | 44.1 + 2.8 | The release profile |
| Huge pages for glibc's allocator (14 s) | 32.6 + 1.2 | 29.5 + 4.9 | No |
| mimalloc | 44.1 + 2.8 | 39.0 + 3.1 | Yes |
| Its huge pages | 36.0 + 1.6 | 31.4 + 4.8 | Yes: the system time is paid once. They add 270 MiB. |
| mimalloc with huge pages, a bit codec that works on words, packed key epochs, and loading a bundle's chains before inserting it | 44.7 + 2.4 | 34.4 + 4.9 | Yes |
| Heads in 16 bytes, boxed queued heads, cached digest weights, preallocated lists | 32.9 + 1.7 | 30.1 + 1.6 | Yes |

The changes within the last two rows were not timed apart. All together, with the checker, and with
reports that were equal in every field that both builds write:

| One thread | Before | After |
| --- | --- | --- |
| `incident-600`, 30 s, three pairs | 77.4, 71.0, 66.7 | 61.2, 53.6, 51.6 |
| `flood-600`, 35 s, one pair | 158.6 | 112.7 |

**mimalloc is for simulations only.** In one real fleet in which half of the nodes used it, it saved
0.4 of 31.8 ms/s and raised the median resident memory from 28.3 to 34.0 MiB. In a second, overloaded fleet
the medians were 31.4 MiB without it, 37.2 with it, 35.6 with immediate purging and 53.4 with huge pages,
at the same CPU time. So the process starts on the system allocator, and `sim` and `sweep` switch.

## Letting frames wait

The daemon sleeps through frames for `Protocol::get_receive_delay`, and the simulator woke every receiver on every tick.
It now waits too, and each node has its own inbox in place of a scan of the tick's commands. 25 s of `incident-600` under
`aggregate` went from 48.1 to 43.9 CPU seconds, and p99 from 1145 to 1166 ms. That is one simultaneous pair, and the second
build also stored each shown entry.

The guess that the harness held a large gain was wrong. Before the change, the harness had 3.9% of the samples, the checker
2.8% and the channel 0.1%. The rest is the nodes' own code, its cryptography and its page faults.

## What remains

The checker takes 2.2 CPU seconds and 31 MiB for a 30 s record of 115 MiB. An intermediate build ran all
660 s of `heal-600` in 1,380 CPU seconds on six threads, with 1.8 GB of memory and a record of 1.4 GB.

blst has about 15% of the profile, for signing and for the first check of each bundle. No other function has
more than 6%. Writing received bytes to the history instead of encoding each bundle again would save an
estimated 3%, and was not built: a received bundle may build on an update that the open segment lacks. A longer
tick would change the record, and was not tried.

## Under `rotating`

Every node decoded and hashed each bundle, and hashed each frame before it found the cached check. Each thread now caches decoded bundles,
and finds a check by its signature. A cached bundle is used only if the node resolves the same certificates. 20 s of `incident-600` on four
threads went from 88.1 to 65.5 CPU seconds in one pair of runs, with an identical record.

`CARGO_PROFILE_RELEASE_LTO=off` also turns off inlining between a crate's own codegen units, and took 120.1 s. After the start, a simulated second
takes about 2 CPU seconds with the checker. The largest parts are cache misses in each node's ledger and picture (19%), the checker (about
12%) and the plan (7%).

## Toward a third of the cost

Judging on ten seeds needed a third of 95abf6d's cost. **That was missed: 600 units take about 60% of the CPU time**, and fleets of
20 to 60 units 25 to 50%. Every feed file stayed byte-identical, in nine small scenarios with forgers, polluters, forks, thieves and restarts
and in six of 600 or 1,200 units.

On an idle 32-core machine, with the four scenarios at the same time and three alternating runs of each commit. The last row of the next
table came later.

| User + system seconds | 95abf6d | 2e0435b | Median wall seconds |
| --- | --- | --- | --- |
| `incident-600`, 120 s, 6 threads | 322, 327, 317 | 208, 208, 217 | 87 to 47 |
| `crash-600`, 70 s, 4 threads | 193, 193, 184 | 127, 126, 128 | 66 to 38 |
| `rogues-600`, 70 s, 4 threads | 210, 212, 203 | 138, 140, 142 | 71 to 42 |
| `demo-60` | 8.4, 8.1, 7.9 | 3.3, 3.3, 3.1 | 7.9 to 3.0 |

Twelve seconds of `incident-1200` went from 103 to 79 s and from 5.3 to 3.9 GB, and 45 s of `mutual-aid-600` from 147 to 87 s. Those are
single pairs on a loaded machine, without the last row below. No larger fleet was run.

A build takes minutes, so changes were timed in groups, on a loaded machine and once, unless the row says otherwise. A percentage is
the share of the profile before the change, and so a bound on its own gain.

| Group | Its changes | Before | After |
| --- | --- | --- | --- |
| Cryptography | An aggregate that equals the sum of the signatures made in the process needs no pairing, and signers share each period and a table of its multiples (together most of blst's 52% in a small fleet). Signers enter their Ed25519 signatures as valid (13% in a chain). A pair shares one X25519 multiplication (half of 7% in the first 30 s). | `defences/fork` 3.7 s; 20 s of `ip-wifi-600` 44.6 s | 1.3 s; 37.8 s |
| Shared and repeated work | Nodes with equal topologies share the plan (9%). No second ledger without stored bundles (3.7%). Shared history items. Inline coverage intervals and surveys (4%). Honest nodes' outputs are copied once less, into one buffer for each thread (3%). | 37.8 s, 1.7 GB | 27.7 s, 1.2 GB |
| Record and checker | Postcard without a `memcpy` for each integer (4%). The replay reads a compact table (4%). | Not timed alone | |
| Mass enrolment | Stored records are serialized as byte strings (11%), and expanded keys are shared (9%). | Not timed alone | |
| Prefetching the node | Its state is requested when it wakes. One binary with a switch, four simultaneous runs of 30 s. | 50.1, 53.0 s | 45.4, 45.8 s |
| Prefetching members | Each member's ledger, picture, vote and coverage, before a bundle is accepted. A ledger's list holds 20 runs, not 32. Idle machine, 45 s of `ip-wifi-600`, three pairs. | 79.6, 76.2, 75.5 s; 1,826 MiB | 74.3, 71.8, 68.1 s; 1,508 MiB |

Real nodes get the changes that share nothing. A collector also no longer repeats the subgroup check of signatures that it has verified.
Their gain on real processes was not measured.

**The known sums can only accept what the pairing accepts.** A signature is a function of the key, the slot and the message, so the sum is
exactly the valid aggregate. The table is keyed by the public key that the secret implies, and not by the certificate that a forger claims.
Anything else gets the full check, so each refusal is still the real code's, and each node is charged the same time. The cost is coverage:
a simulation no longer runs the pairing on honest bundles. The tests of `firemesh-aggsig` and of real processes do.

**Wrong guesses.** Prefetching the members was expected to gain 18%, and gained 5%. The simulator's scheduling and the channel had under 3%.
Three threads cost no more CPU time than one, in one pair of runs.

**What stands in the way.** At 600 units, each simulated second has 360,000 accepted runs, and each run writes to about eight tables of its
node, all out of the cache. After the first two groups, no function but the ledger's comparison had 4%. A third needs fewer tables for
each unit, or nodes that share them. A longer tick would change the record. In small fleets the largest single part is a forwarder's token
chain, at 10%, and a shorter chain would change the record too.
