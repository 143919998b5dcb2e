# What a relay sends for each fix

## Problem

About ten relays must each send every fix of 600 units through 40% loss. The first plan allowed 4 bytes a
fix and erasure-coded blocks, which its own model put at 73% of the channel, with nothing left for a
restart or a failover.

## Fixes: 7 bits

The promise is 1 m and 1 m/s, so a fix is signed on a grid of 1e-5 degrees, 1 m and 0.5 m/s. The wire
carries the error of integer dead reckoning from the previous update. With 0.5 m of receiver noise that
is about 2 bits an axis. The link costs nothing, because the reader hashes the predecessor itself.

Measured on `incident-600` under `sim`: the bundles of one second, with 600 members and 1,200 fixes,
take 2.0 to 2.3 kB in one relay's stream. About 0.7 kB of that is the 48-byte signatures and their headers.
A bundle's signature now costs as much as 20 members, which is why later work went into fewer bundles.

The price is that a reader needs the predecessor. Without one, a member costs about 28 bytes, so a node
that starts needs 17 kB from its relay. That transient, not the steady state, turned out to limit the
design: see [overload.md](overload.md).

## One bundle a period, not one a slot

At first units signed in alternate slots by index, so each relay made a bundle in every slot. With 22
relays that was 55 to 70 bundles a second in every stream, and the cost grows with the square of the relay
count. Now all followers of one relay sign in the same slot, and the relays take turns. The same overloaded
start then had 35 to 45 bundles a second; the steady state has 12 to 15 for 10 relays. By itself the change
did not end the overload.

Drones within 1.2 km of another drone also sign between turns. That bundle stays in their own relay's
stream, and only near drones verify it. Their p99 is 0.4 to 0.75 s under `sim`. Direct verification between
drones was not built: at 40% loss it needs 4 to 5 copies of each uplink, about 30% of the channel by
arithmetic, against about 4% for the local bundles.

## A sliding window, not blocks

A relay's data comes in bursts of 2 to 6 frames. For 99% delivery of a 2-frame block at 40% loss, 8 frames
must be sent unasked. In a sliding window, the repair for the next data also covers earlier losses, and one
request names one number. Blocks were not built, so this is arithmetic and not a measurement. No maintained
crate offers a sliding-window code, so the elimination is written here, on a library's GF(256).

What went wrong:

| design | symptom | change |
| --- | --- | --- |
| Unrequested repair covered the last 120 ms | On a busy channel that was 2 or 3 symbols, so repair took 1.2 to 1.6 times the source bytes and streams still stalled | It covers the whole burst, up to 20 symbols |
| One start for all requests, the oldest | One greedy requester made every repair useless to nodes that had just joined | Requests are kept apart |
| A late joiner counted only its own gap | Repair also combined earlier symbols, so it stayed stalled and never pulled | The deficit includes them |

A stream still costs about 2.6 times its payload, against the ideal 1.67: see [capacity.md](capacity.md).
