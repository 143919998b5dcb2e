# The UDP radio's frame overhead

## The link

The default was 71 bytes: an Ethernet header (14), IP and UDP (28) and the cipher (29). A protocol that plans its load from
that figure overfills a real channel, because an 802.11 broadcast also pays for idle time.

At 20 MHz, DIFS (34 µs), the mean backoff (7.5 slots of 9 µs) and the preamble (20 µs) take 122 µs, or 38 bytes at
2.5 Mbit/s. The QoS header, LLC, FCS, service field and tail add 40. The link's default is now 78 bytes. No radio was measured.

## The envelope

Up to 95abf6d a datagram was a version byte, a 12-byte nonce and a frame under ChaCha20-Poly1305: 29 bytes, on uplinks of about 70.
A smaller one was first rejected on paper, because each step saved under 4% of a frame's airtime. That was the wrong measure: near
capacity, late pairs fall far faster than airtime does.

All nodes share the key, and a clone or a lost disk repeats any counter. So a short nonce needs a construction that survives a repeat.

The times are nanoseconds to reject one junk datagram under one key, the least of 15 batches of the program in `archive/envelopes` on a busy EPYC.
A node tries two keys, and three for 10 s after a change.

| Option | Bytes | 64 B | 120 B | 1,200 B | |
| --- | --- | --- | --- | --- | --- |
| ChaCha20-Poly1305 of `ring` (before) | 29 | 187 | 212 | 799 | |
| The same, with an 8-byte nonce from a random start | 24 | | | | 10,000 boots of a million frames overlap with probability 5e-6. That leaks positions and allows forgeries. |
| AES-GCM-SIV, with a counter byte | 17 | 811 | 874 | 1,485 | The tag is the IV, so it cannot be cut. Small boards have no AES instructions. |
| AES-SIV (RFC 5297), with a counter byte | 17 | 790 | 880 | 3,042 | The same. It is the smallest that a library offers in one call. |
| Adiantum over the frame and 8 redundant bytes | 9 | 2,499 | 2,706 | 5,130 | No collisions at 64 bits, but junk would take 11% of a core. Frames under 7 bytes need padding. |
| HCTR2, likewise | 9 | | | | Its crate does not compile on stable Rust. |
| SIV of ChaCha20 and keyed BLAKE3 | 9 | 184 | 376 | 2,063 | Slower, for the same tag length. |
| **SIV of ChaCha20 and SipHash-2-4** | **9** | 144 | 274 | 1,209 | Chosen. SipHash is designed as a 64-bit pseudorandom function, and frames' tags already use it. |

Two or three blocks cost more one by one than four at once, so the keystream is computed in multiples of 256 bytes: 189, 214 and 1,181 ns, against
154, 280 and 1,329 in the same run.

`cargo bench --bench junk`, alternating with 95abf6d's on a busy machine, gave the extra share of a core for 20,000 datagrams a second. Without the hop key it was 3.9 to 4.4% before, and is
4.2 to 4.7%. For an insider's mixed junk it was 4.6 to 4.9%, and is **6.3 to 7.0%**, over the benchmark's 5%. That build has other changes too. In its profile the cipher takes about 0.3% of a core, and the rest of the rise was not traced.

The primitives are libraries', and their composition, about 20 lines, is written here. No cryptographer has reviewed it. `ring` is no longer a dependency.

**The ninth byte** is a counter. With 8 bytes, the protocol's deliberate repeats of a frame would be equal datagrams. The detector of radios that repeat
broadcasts would report them, and a jammer would see which frames it has destroyed. The counter also makes a shared keystream 256 times rarer,
and indexes the table of the node's own last tags, which replaces the sender id as the filter of echoes. It costs about 0.3% of the channel.

**A 7-byte tag** with the counter would be forged once in 38,000 years, which is enough. But two frames would share a keystream
in one month of six, if all had one length. With 8 it is one in 1,400.

**No version or key byte.** The version is in the key's derivation. An older node's datagrams are undecryptable, and a node that hears only those says so.

## The gain

`sim ip-wifi-600 --duration-s 50`, with this change alone. No seed was used for a decision. The channel credits the 20 bytes.

| Seed | Late pairs, 29 bytes | 9 bytes | Airtime, 29 bytes | 9 bytes | p99 in ms, 29 bytes | 9 bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | 22,515 (0.085%) | 7,456 (0.028%) | 77.8% | 71.0% | 2,546 | 2,475 |
| 102 | 38,672 (0.145%) | 1,755 (0.007%) | 78.0% | 69.9% | 2,784 | 2,495 |
| 103 | 47,590 (0.179%) | 31,632 (0.119%) | 78.7% | 71.5% | 2,757 | 2,611 |

It frees 7 points of airtime, and leaves 38% of the late pairs. It does not reach zero.
