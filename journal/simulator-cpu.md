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
