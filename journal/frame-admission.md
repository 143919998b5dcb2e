# Authenticating frames cheaply

## Problem

A node hears up to 20,000 junk frames a second, in honest names, and may spend 5% of a core on them. An
Ed25519 check takes about 40 µs, so junk must never reach one. A relay sends about 75 frames a second.

## Options

These were compared by arithmetic. Only the chosen one was built.

| option | cost | why not |
| --- | --- | --- |
| Sign every relay frame | 64 B a frame: about 15% of the channel for 10 relays | Airtime, and junk still costs a check each |
| A tag for each follower in every frame | 60 to 200 B a frame | Airtime |
| Delayed key disclosure | A frame's key arrives a queue delay later | Latency on every hop, and needs clocks within milliseconds |
| A one-way chain token, with signatures on request | 7 B a frame | Chosen |

A token limits work and proves nothing about the body. A forger can reuse the token of a frame that a
listener lost. So each frame also carries one byte that checks the frame before it, keyed by the new token.
A listener that sees a forgery asks the relay to sign its frames for 20 s.

Escalating on any second body for a token was rejected: a flooder can always cause that, although with
jamming the real frame has already arrived.

First contact has no token. Announces are signed, strangers share a budget of 100 checks a second, and
during a flood an announce carries one tag byte for each unit, which lets 1 junk frame in 256 through.

## Result

With 60 nodes under `sim`, p99 was 221 to 338 ms during random, spoofed and unknown-key floods, against
223 to 241 ms with replays only. Validly signed junk was the hard case, because it comes with valid pulls
and calls: it broke delivery until the leaks in [relay-election.md](relay-election.md) were closed.
