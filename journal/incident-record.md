# The whole incident's record

**Problem.** After an outage the backhaul sends only heads, so the command post's history had a hole just where a fire had cut the link. And `history` gave one unit as unsigned CSV, which an investigator cannot check.
The input of all figures is that of `cargo bench --bench export`: two hours of 1,200 units, 115,200 bundles of 75 runs, 89 MB. The machine is an EPYC under other load, with two cores for these runs.

## Filling

**What to compare.** A post cannot find its gaps by itself: when a gateway's link is cut, the post's own stays up.

| Option | Result |
| --- | --- |
| Replay the protocol's history after a reconnection | It holds 30 minutes, and the old runs would pass through the picture and on to the radio. |
| Sets of bundle ids | One run is in different bundles at different nodes, so the sets never agree. A liar can also make any number of valid variants, which would push the true history off the disk. |
| Units and slots | A stolen old key could stand in for its successor. |
| **Keys and the last slots of their runs, by ten seconds** | Chosen. The headers suffice. A second branch of a fork is not fetched. |

A node lists the windows that have changed since the asker's cursor, each with a digest. A node that lacks nothing costs its peer a few bytes for each window. Only a differing window is asked for, with the asker's coverage.
Hubs fill too, so nothing is routed. Messages follow by a cursor in the log, because the live set drops those that a later one replaces.

**Behind live traffic.** A lower QUIC priority orders only the sender's queue, and not the terminal's. So fragments take the lane of the live bundles, and their window follows their own round trip, with a target of 60 ms.
These are two daemons, through a relay with a rate limit, an unbounded queue and 1% loss. The round trip is that of the protocol's status messages. The link carried almost no live bundles.

| Link | Design | Times real time | Round trip: p50, p90, max |
| --- | --- | --- | --- |
| 1 Mbit/s, 600 ms | One request at a time | 3.0 | 602, 607, 612 ms |
| 1 Mbit/s, 600 ms | **Two requests, fewer listings, held acknowledgements discounted** | 5.5 | 602, 609, 613 ms |
| 256 kbit/s, 600 ms | The same | 2.0 | 636, 684, 744 ms |
| Loopback, no loss | The same | 28 | 0, 0, 10 ms |

The three changes were not measured apart. QUIC's fixed window limits the second row to 6.5, and the peer's message budget the last. All 115,200 bundles arrived in 259 s, at 0.3 of a core and 47 MB in the post, and 0.08 in the gateway.
With the live bundles of 1,200 units on the link, in the model in `fill/pipe.rs`, their p99 delay is 156 ms at 256 kbit/s, and at most 78 ms at 1 Mbit/s.

**Wrong guess.** The first design took a late acknowledgement for a queue. But the thread that acknowledges also waits for verification, so a hub with several gateways would have slowed them all. An acknowledgement now says how long it was held.

**Complete too early.** A post's status read complete for 4.4 s while its hub had yet to fetch 36 positions. The hub reported that it was filling only once it had listed the gateway, and only in the post's next listing.
It now reports so from the connection on, and tells its other peers at once, with one byte. It does not pass on its peers' reports: two hubs and a post form a cycle, which would never end.

## The export

The units' signatures cannot show a removal, and anyone can repair a checksum. So the exporter signs the whole file. It copies the segments as they are, which keeps those of version 1 and the marks of a corrected time.

Verification goes from the newest slot back, and checks a bundle's signature only if a checkpoint has not vouched for all its runs. It decodes only as far ahead as a checkpoint reaches, so memory does not grow with the file.

| Missing bundles | Signatures checked | Export | Verification | Memory |
| --- | --- | --- | --- | --- |
| None | 4.5% | 0.16 to 0.29 s | 4.7 to 5.6 s | 58 MB |
| 1 in 101 | 34% | 0.31 s | 15.8 s | 59 MB |
| 1 in 11 | 100% | 0.24 s | 31.9 s | 57 MB |

The history of 60 real daemons, 88 s long and with a clone, needed 35%.

**The worst gap** was the export itself. It first verified what it had written, which took 20 to 130 times as long as the copy, on the slowest device and at the worst time. Now it only copies.
What remains is 7.6 µs for each run in a checked bundle, the aggregate signature's own cost. Summing by key in G1, over many slots, might halve it. That is an estimate, and was not built.
