# 64 MiB with 5,000 heard units and slow clients

## Problem

A long incident accumulates silent units, and each keeps its last position and an overdue alert. At 95abf6d a node with 5,000 of
them peaked at 83 MiB with no client. heaptrack showed what grew with the fleet, and what grew with the fleet times the clients:

| Cause | Size | Now |
| --- | --- | --- |
| A 6.9 kB table for every key that was verified once | 34 MB | A table after four uses, within a budget |
| `collect` kept the allocation of the encoded certificates | 4 MB | Shrunk |
| Ten minutes of track for each unit, by arithmetic | 15 MB | Among over 1,024 units, a silent one's is read from disk |
| A serialized picture for each slow HTTP client | 2 MB each | Shared documents |
| A report and encoded alerts for each CoT client | 7 MB each, 159 MiB with 16 | One shared list, encoded as it is sent |
| Each chunk of an upload kept its receive buffer | Over 64 MiB for 3 MB | Copied at once, 16 MiB |

## Key tables

A key without a table goes through a multi-scalar multiplication, with the same result. Least-recently-used eviction was rejected
without a trial: a fleet that exceeds the capacity uses its keys in a cycle, so every signature would rebuild a table. A table is
evicted only after eight capacities of other uses. A roster of over 2,500 keys halves the budget, because its units need the memory
and one channel carries about 1,200.

## Slow HTTP clients

Only the last option was built. The others' figures are estimates.

| Option | Verdict |
| --- | --- |
| Share one serialized body for each tick | Slow clients hold different ticks, so nothing is shared |
| A byte budget that closes the slowest client | Four tablets on ordinary Wi-Fi would close each other |
| Hold each body compressed | About 14 MB for 64 clients, and CPU for every fast one |
| Read the live state in pages | No picture is one snapshot, and alerts have no stable order |
| Weak references to shared documents | Chosen. A client whose document is evicted continues with the unsent items of the newest |

Chunking every response broke a client that reads `Content-Length`. So one of up to 2,400 items is still a copy, while all such copies take under 4 MB.

Holding the documents as structures, and not as JSON, gained only 1 MiB of the expected 5.

## Freed memory that glibc retains

The test later peaked at 66 MiB under load. glibc raises its mapping threshold to the size of the largest freed mapping. Large
temporary buffers then come from each thread's arena, which keeps them resident after they are freed. The options were compared with
a test build, up to eleven runs at once on six cores. The live heap was not profiled again.

| Option | Runs | HTTP (MiB) | CoT (MiB) | Verdict |
| --- | --- | --- | --- | --- |
| glibc's defaults | 5 | 60 to 62 | 63 to 70 | |
| The same, beside six busy loops | 5 | 62 to 64 | 61 to 65 | |
| `M_MMAP_THRESHOLD` fixed at 128 KiB | 7 | 51 to 55 | 55 to 61 | Chosen. Its CPU cost was not measured |
| The same, beside six busy loops | 5 | 52 to 55 | 54 to 55 | |
| One arena | 2 | 57 to 58 | 58 to 61 | Gains less |
| One arena and 128 KiB | 7 | 53 to 57 | 54 to 58 | The protocol would share a lock with the low-priority verifiers, which risks priority inversion |
| One arena and 32 KiB | 3 | 54 to 57 | 56 to 60 | No further gain |

## Both kinds of client at once

An outside check ran 48 slow HTTP clients beside 16 slow CoT clients, and the release build peaked at 65 MiB. 19 MiB of that is the executable's pages.
heaptrack showed four avoidable costs in the heap's 44 MB. Each size is from the profile, or by arithmetic:

| Cause | Size | Now |
| --- | --- | --- |
| The search for forwarders cached a neighbour set for every silent unit | 3.0 MB, and quadratic | Computed and dropped |
| Two ledgers reserved four runs for a unit with one | 3.1 MB | A quarter |
| Alerts lay in half-empty nodes of a B-tree | 2.5 MB | Boxed |
| Each CoT client held an `Instant` for each alert | 2.5 MB with 16 | Half |

The first three gained 2 to 4 MiB together, and the last about 2 more. They were not measured singly. The regression scenarios' counts are unchanged.

| Clients, HTTP + CoT | Release build before (MiB) | After |
| --- | --- | --- |
| 48 + 16 | 63, 64, 65 after 30 s; 65, 65 after 60 and 90 s | 59, 60, 61 |
| 64 + 16 | 64, 65, 65 after 30 s; 66, 66 after 60 and 90 s | 61, 61, 62 |

## Results

Peak resident memory in eleven runs of the test build, with 5,000 units that are all overdue, and clients that read 160 kbit/s:
`cargo test -p firemesh --test field node_with_5000 -- --include-ignored --nocapture`.

| Clients | MiB |
| --- | --- |
| 64 HTTP, on four paths | 50 to 52 |
| 16 CoT | 53 to 55 |
| 48 HTTP and 16 CoT | 58 to 59, and once 62 |

CI left out the last row, whose spread was as large as its margin. A later profile showed 2.4 MB in four lists of outputs, which kept the capacity that a start with 5,000 units needs.
They now shrink. In nine runs each, three at a time on three cores with `MALLOC_ARENA_MAX=128` as on a large host, that row went from 57 to 60 MiB to 54 to 57, and CI runs it.
The rest of the heap's 35 MB is spread out: the certificates have 5.6, and nothing else over 1.6.

These units are silent. Running ones add up to 7 MB of tables, their tracks and the protocol's state, which was not measured, so
both kinds of client beside a large running fleet can still pass 64 MiB.
