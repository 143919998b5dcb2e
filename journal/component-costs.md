# Costs of the components outside dissemination

These figures come from several commits, up to the one that made `rotating` the default. The node's figures were
measured under `aggregate`. `docs/performance.md` has the current ones.

## Signatures

    cargo bench -p firemesh-aggsig --bench verify

These are medians of 9 samples of thread CPU time on a 32-core AMD EPYC virtual machine with other
work running. The same code varies by up to 45% with the host's load. The tables are for blst's key sums.
AVX2 takes about a quarter off a large call, and AVX-512 IFMA over half
([measurements](aggregate-verification-cost.md#key-sums-in-vector-registers)).

| Signers | Aggregate: bytes | Aggregate: ms | Half-aggregate: bytes | Half-aggregate: ms | Ed25519 batch: bytes | Ed25519 batch: ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 48 | 1.13 | 64 | 0.05 | 64 | 0.05 |
| 8 | 48 | 1.34 | 288 | 0.19 | 512 | 0.17 |
| 32 | 48 | 1.89 | 1,056 | 0.60 | 2,048 | 0.61 |
| 80 | 48 | 2.87 | 2,592 | 1.44 | 5,120 | 1.48 |
| 375 | 48 | 8.85 | 12,032 | 5.72 | 24,000 | 5.88 |
| 600 | 48 | 13.79 | 19,232 | 7.06 | 38,400 | 7.29 |

| One call | All valid, ms | One invalid, ms | All invalid, ms |
| --- | --- | --- | --- |
| 12 claims with 375 members | 12.5 | 16.0 | 24.5 |
| 35 single-member claims | 7.2 | 13.7 | 45.6 |

Signing takes 0.1 ms. Each key has a table of 21 KiB, so 600 keys take 12.1 MiB. A node builds the
roster's tables when it starts, and any other at the key's first use.

    cargo bench -p firemesh-aggsig --bench verify -- --processes 600 --seconds 5 --calls-per-slot 3

Here each of 600 processes verifies two slots a second, each with 375 signers in 12 claims.

| CPU time per process | Median | Range |
| --- | --- | --- |
| 3 calls per slot | 30.8 ms/s | 28.2 to 33.2 |
| 1 call per slot | 27.0 ms/s | 23.8 to 29.7 |
| Cold start: load 600 keys, build their tables, verify all once | 166 ms | 116 to 238 |

The simulator charges `estimate_verify_micros`: 700 µs per call, 370 µs per slot, 200 µs per claim and
28 µs per member. That gives 32.2 and 27.9 ms/s for the two loads above.

## The checker

`cargo bench -p firemesh-check -- NODE_COUNT DURATION_S` writes the record of an ideal fleet and checks it three times. These are the slowest of the three, on a 32-core AMD EPYC machine that was busy with other work.

| nodes | duration | pairs | record | check | peak memory |
| --- | --- | --- | --- | --- | --- |
| 20 | 60 s | 6,540 | 0.6 MB | 5 ms | 7 MB |
| 600 | 120 s | 82 million | 0.4 GB | 0.6 s | 66 MB |
| 1,200 | 120 s | 329 million | 1.6 GB | 2.9 s | 103 MB |
| 600 | 1 hour | 2.6 billion | 12 GB | 27 s | 1.5 GB |

Feeds are streamed. Memory grows with the number of updates made, and with the number of entries that get over 10 s old, which is large only when the protocol has collapsed.

## The API and alerts

The range is over three runs on an AMD EPYC machine that was busy with other work. The request is timed over
loopback, to the last byte. The alert pass has 30% drones and a perimeter of 4,000 vertices.

| | 600 units | 6,000 units | Command |
| --- | --- | --- | --- |
| `GET /v1/picture` | 0.61 to 0.85 ms | 5.5 to 7.3 ms | `cargo bench -p firemesh-node --bench picture` |
| One alert pass | 0.31 ms (one run) | 3.4 ms (one run) | `cargo bench -p firemesh-alerts --bench alert_pass` |

The passes that run once a second take [0.0003 of a core](alert-evaluation.md#cost) with 600 units.
Drones that are all within reach of each other, such as on one landing pad, are compared pair by pair.

## History

`RAYON_NUM_THREADS=4 cargo bench -p firemesh --bench history` exports one unit's hour from a synthetic hour of 600 units. These are
the slowest runs of the whole command, with the files in the page cache, on an AMD EPYC machine that was busy with other work.

| The unit's bundles that the node lacks | 4 cores | 1 core |
| --- | --- | --- |
| None | 0.28 s | 0.66 s |
| 1% | 0.44 s | 1.1 s |
| 5% | 1.1 s | 3.4 s |

An export also reads every later segment, because an update can arrive late. The daemon spends 65 µs on each 10 s segment,
and 7 µs on appending an alert.

A later run of the same benchmark, on four cores of a machine with a load of about 30, took up to 0.5 s with no bundle missing,
1.0 s with 1% missing and 3.5 s with 5% or 10%. A gap breaks its checkpoint's span, so from 5% on nearly every signature is checked.

In a simulation of `incident-600` under `rotating`, a node appended 5.9 kB of history a second, which is 490 MiB a day.

## Interfaces

| Command | What it runs |
| --- | --- |
| `cargo test -p firemesh --test field` | Receiver, clock and key faults against running nodes |
| `.ci/checks/field-clients` | gpsfake, pymavlink, pytak and xmllint against running nodes |
| `.ci/checks/udp-radio` | Two hops between network namespaces at 30% packet loss, an unplugged radio, and a capture |
| `cargo bench -p firemesh --bench junk` | The CPU time and the drop counters of two nodes under each kind of junk. It fails above 5% of a core. |
| `benchmarks/perimeter.py` | Load time of a perimeter |
| `benchmarks/outputs.py` | One node's CPU and memory among 600, with every output in use |

The scripts need `cargo build --release` first. Tests that replay third-party logs and perimeters
skip when those files are absent. In a `firemesh run`, a node adds the tables of an `extra.toml` in
its directory when it next starts, which is how the last script turns the outputs on.

Measured on a shared 32-core machine (AMD EPYC):

| Measurement | Result |
| --- | --- |
| Parse, measure and simplify 50,000 vertices | 0.19 to 0.23 s in 5 runs |
| Extra CPU for 20,000 junk datagrams a second, [three 5 s samples for each of the three costliest kinds](junk-cost.md) | 2.8 to 4.6% of a core, but 5.2% in one sample of a relay under `mixed` junk, over the limit. |
| One of 600 nodes with every output in use | 5.1 to 5.7% of a core, 41 to 43 MiB peak |
| The median of the other 599 | 2.6 to 3.0% of a core, 32 to 33 MiB peak |

The node figures are from three runs of 30 s in which that node always showed all 600 units live.
It served CoT over TCP and UDP, MAVLink, the event stream, an open map's requests, GeoJSON and
metrics, and held no perimeter. In [six runs with an incomplete picture](specification-review.md#the-node-with-every-output-on)
it used up to 6.2% and 57 MiB.

## The map

Panning 1,200 units in headless Chromium without a GPU gave 57 to 58 frames/s in three runs on an AMD EPYC machine.

## Packages

The service was run under systemd 252 in a minimal Debian 12 virtual machine, with gpsd and with a
`ttyS` port, through an install, a reload with new keys, a kill, a reinstall and a purge. USB serial
ports have not been tested.
`systemd-analyze security` rated its exposure at 1.6 of 10.

Under `qemu-aarch64` 7.2, that package's node and an x86-64 node showed each other's positions over UDP
unicast. Multicast could not be tested there, because that emulator drops the interface index of a join.
The node has not run on aarch64 hardware, and its speed there is unknown.
