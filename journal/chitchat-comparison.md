# chitchat on the same channel

## Question

Could an existing gossip library carry the picture? chitchat 0.13.0 is Quickwit's Scuttlebutt implementation: each node owns versioned keys, and a three-message handshake (`Syn`, `SynAck`, `Ack`) exchanges digests and deltas.

## Result

On `incident-600` with its groups scaled, **chitchat keeps the 3 s promise for 30 units**. At 35 it is on the edge, at 40 it misses, and at 600 it delivers almost nothing.

`benchmarks/chitchat/measure.sh` runs the table: 120 s of virtual time, 40% jamming, seeds 1 / 2 / 3. chitchat draws from an unseeded generator, so figures vary a little between runs.

| variant | units | interval (ms), coded share | p99 (ms) | late pairs (%) | connected pairs (%) | airtime (%) |
| --- | --- | --- | --- | --- | --- | --- |
| signed | 30 | 100, 175% | 728 / 816 / 878 | 0 / 0 / 0 | 37 / 79 / 49 | 31 / 51 / 35 |
| signed | 35 | 100, 175% | 1206 / 902 / 1116 | 0.0013 / 0 / 0 | 59 / 54 / 98 | 59 / 54 / 81 |
| signed | 40 | 125, 175% | 1724 / 2108 / 1340 | 0.14 / 0.14 / 0 | 83 / 86 / 90 | 81 / 84 / 79 |
| signed | 60 | 350, 150% | 5446 / 4236 / 3889 | 5.2 / 3.3 / 2.8 | 74 / 95 / 100 | 62 / 74 / 80 |
| signed, seed 1, 40 s | 600 | 8000, 150% | infinite | 99.5 | 100 | 69 |
| signed, no overhearing | 20 | 50, 150% | 878 / 977 / 648 | 0 / 0 / 0 | 47 / 56 / 28 | 41 / 45 / 32 |
| signed, no overhearing | 25 | 100, 150% | 2944 / 918 / 1707 | 0.83 / 0 / 0 | 92 / 28 / 65 | 66 / 29 / 53 |
| unsigned | 35 | 75, 150% | 774 / 560 / 662 | 0 / 0 / 0 | 59 / 54 / 98 | 55 / 51 / 72 |
| unsigned | 50 | 125, 150% | 1308 / 1278 / 1227 | 0 / 0.011 / 0.018 | 100 / 100 / 83 | 77 / 76 / 71 |

So few units leave the 28 km by 18 km fire in pieces, and only connected pairs are judged. That favours the small fleets. The 600-unit row is one setting, not a tuned one: its interval alone is over twice the deadline, and it already takes 69% of the channel.

Every handshake carries two digests of the whole fleet and serves one pair of nodes, so the traffic grows with the square of the fleet. Leaving out signatures moves the edge only from about 35 units to about 50.

## Method

The unmodified server runs through its `Transport` trait, one paused tokio runtime for each node, inside an adapter that implements `Protocol`. The simulator, layouts, channel and checker are therefore the product's own. The crate exposes its wire format only through its UDP socket, so the adapter encodes and decodes each message over loopback and sends those exact bytes on the channel.

chitchat assumes a routed network with few losses. The adapter makes up for that, always in its favour:

- It chooses peers from the whole cluster, mostly out of range here. The adapter redirects one `Syn` of each round to a neighbour heard in the last 5 s and drops the others.
- Nodes that overhear a delta for someone else apply it too.
- Datagrams are split into frames with Reed-Solomon parity, and the parity goes out in a later dwell.
- No handshake starts while the node has frames waiting, and replies are dropped beyond 16 waiting frames.
- Digests use the compressed format. The node name, cluster name and key are empty.
- A value is the slot, the fix and an Ed25519 signature, in base64 because values are strings. Nobody verifies it, there is no hash chain, and computing takes no time.

## What each setting gave

These sweeps ran for 40 s on seed 1, with signed values and overhearing.

| setting | comparison |
| --- | --- |
| Interval, 40 units, no parity | 50 ms fills the channel: 52% late. 100, 150, 250 and 400 ms: 1.3, 1.9, 3.4 and 3.0% late. |
| Parity, 40 units, 150 ms | None: 1.9% late. 150%: 0.19% late. At 60 units and 250 ms: 9.4% and 3.0%. |
| Drones four times as likely as peers | Mixed: from 1.9 to 1.1% late without parity, from 0.19 to 0.52% with it. The table uses twice. |
| Overhearing | Raises the largest fleet from 20 to 30 (the table above). |

Wrong guesses:

- Doubling every datagram looked right for 40% loss. At 60 units and 400 ms it took airtime from 47% to 99% and late pairs from 11% to 49%. Shares of 150% and 175%, rounded down, leave one-frame messages alone and protect the long ones.
- The best interval of one seed was not safe for the next. With 60 units and 250 ms, seed 1 had 2% late pairs, and the better-connected seeds 2 and 3 filled the channel and had over 50%.
- The first adapter numbered datagrams with 8 bits, and mixed up the frames of two datagrams when a sender came back into range after a wrap. The table was measured again after the fix. The sweeps were not.
