# Repairing lost data frames

Methods and caveats are in [rotating-uplink.md](rotating-uplink.md).

## Problem

A member's bundles of one slot are three to five frames. Blind parity for so few frames costs three to five times
the data, and a repeat of exactly the lost frames costs 1.7 times. A hopping radio tells the dwell, so a sender that
hears another frame in its dwell knows that it was not jammed. An IP radio tells nothing.

## Options on IP radios (`ip-radio-600`, 5 seeds of 30 s)

| Option | Result |
| --- | --- |
| Parity alone | 88 to 97% airtime at four fixes per signature; over 200,000 late |
| Receipts: each broadcast names the data frames just heard, in 10 bits each | 55 to 65% when calm, at four fixes per signature |
| Receipts, and a second copy of own and repeated frames at once | 0-67,000 late, against 0-71,000 without. Removed |
| Fewer repeats under congestion, where receipts come late | 0-4,100 late |
| Uplinks spread over a longer window | 0-11,400 late |
| Three fixes per signature | 80 to 90% airtime, and the channel fills again every few seconds |

The last three rows each differ by one change from the run with second copies, and their ranges overlap.

## One mechanism for all radios

Receipts take 100 to 200 ms where the dwell takes 13, so the dwell stays where the radio tells it. Receipts add to it
on a quiet or slow channel, where most dwells are silent and a clear frame looks lost. Each listener measures how
often "clear" and "suspect" frames arrive, and the sender repeats only while the two differ. Under fading they do
not, and parity takes over with no threshold on the kind of loss.

## The tail under fading

A listener that hears one member fails a request round six times in ten. From its third request it asks without
backoff, and the answer has more parity. On ten seeds of 30 s, the median fell from 150 late pairs to 9. Applied to
jamming too, it made a mass restart worse (66-1,763 late against 0-670), because there the listeners fail together.

A limit of five repeats loses about six bundles in each run (0.4^6 of 1,500), so it is now ten.

## An IP radio's queue

During a surge, the fleet offered three times the channel for three seconds, and the radios' queues then held every frame
for longer than its lifetime: 7.1 million late pairs, with no recovery in 10 s. Two causes: blind repeats of retries, and a
loss estimate that stopped when no receipts came, so that the fork search did not pause. Blind uplinks now have a budget on IP radios, and
the loss comes from gaps in sequence numbers. A shorter surge then left 40,000 to 250,000 late pairs.
