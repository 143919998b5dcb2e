# The `aggregate` protocol, as frozen

`aggregate` was the default up to 0.2.0. This is its description from that release's manual, kept because the
protocol is still selectable. Its code is in `archive/firemesh-alternatives/src/aggregate`.

## Protocol

This page describes how `aggregate`, the default protocol, moves updates and records. Relays covers
who forwards them, formats the bytes, and cryptography the signature. Timeouts and
budgets are named constants at the top of each file in `archive/firemesh-alternatives/src/aggregate`.

| Term | Meaning |
| --- | --- |
| slot | GNSS time in Unix milliseconds, divided by the incident's `slot_ms` (default 500). It is the sequence number. |
| update | A slot, a position report, and a link to the previous update: its slot and 16-byte hash |
| segment | A chain of linked updates. Its first has no link. |
| head, tip | A unit's newest update, and the last update of an earlier segment |
| run | Up to 16 linked updates of one key. The signature on the last authenticates them all. |
| bundle | Runs of up to 128 units that end in one slot, under one aggregate signature |
| relay, follower | A node that collects and forwards bundles, and a node that sends it uplinks |
| record | A certificate, revocation, hop key chunk or perimeter from the authority, or a proof |
| small fleet | One whose base cadence is 1. It spends its spare airtime on faster recovery. |

### Time

A node takes its time from two GNSS epochs that arrive at the pace at which they were measured, so not from a buffer's backlog. It carries it forward on the monotonic clock.
It adopts a jump only after the receiver has reported it for several seconds. Without GNSS time it signs
nothing and states no age. It then receives by the latest time that two neighbours' signed announces share, with
its wall clock as one of the two, or else by the latest that it hears. It refuses any bundle from more than one
slot ahead.

### The log

A unit makes one update in every slot, with or without a fix. It reserves slots on disk a few seconds
ahead, and signs only slots that this boot has durably reserved and no earlier boot did. It skips any
slot that began before the boot. A restart, a key change or a skipped slot starts a new segment.

Two updates under one key **conflict** if they share a slot and differ, if one names the other's slot
with another hash, or if one lies strictly inside the other's link. A missing link contradicts nothing.
A node that verifies both makes a proof, and the key is untrusted from then on.

The picture shows a unit's update only if its slot is higher than the one shown. A head from before the
boot becomes a unit's first entry only on evidence, because an earlier boot may have shown a newer one:

| From an uptime of | Evidence, in the digests of the last 4 s |
| --- | --- |
| 5 s | Two neighbours hold the same silent heads. None is ahead or lists the unit as live. |
| 5 s | The node has heard no frame for 3 s. |
| 11 s | At least two neighbours agree, and more than twice as many as object. After 3 s without congestion, the lack of any objection suffices. The objection of a neighbour that falls silent counts for 30 s more. |
| 11 s | One neighbour at least agrees, no more object, and the node's own updates have come back within 3 s for the last 6 s. |

A congested relay counts as an objection. Under overload a whole neighbourhood can agree on old heads, so
no digest counts then, nor afterwards for twice as long as the overload lasted, up to 10 s. Here it is also overload when a tenth
of the fleet is overdue and the node's last three frames each waited over 16 ms for airtime.

### The cadence

The **cadence** is the number of fixes per signature. Its base is the smallest for which the roster's uplinks,
repeated for 40% loss, fit a share of the channel. With 500 ms slots at 2.5 Mbit/s:

| Base cadence | Share for uplinks | Largest roster, with 16 bytes of frame overhead | With 71 bytes |
| --- | --- | --- | --- |
| 1 | 20% | 246 | 143 |
| 2 | 34% | 838 | 486 |
| 3 | 27% | 999 | 579 |
| 4 | | any larger | any larger |

A relay raises its cadence by one while a large fleet starts. Otherwise it does so only while all relays' copies of
signatures take at least 26% of the channel, and then on 2 s of congestion, a backlog of 700 ms or a share of 36%.
The limits are twice the base, 4, and 2 s between signatures. The cadence falls 1.5 s after the cause has gone, or up
to 20 s after it if the cause keeps returning.

Each relay announces a **turn**: its followers sign in the slots congruent to `phase` modulo `cadence`. It moves to
another phase when that has over 100 fewer signers.

### Uplinks

In its turn an origin waits a random time, then sends one uplink to its **primary** relay. It repeats the uplink only
in response to a frame of that relay: a poll that lists it, or any frame until its joining is acknowledged. Retries
therefore cannot starve the relay that would end them. It answers the third poll of a slot with three uplinks a dwell apart, and
later ones with six, from a budget of 14 copies and one more every 5 s. The confirmation is the origin's own update in a verified
bundle. Without one, it joins again, and then changes relay. If the bundle holds another
update under its key, a clone has signed: the origin sends explicit runs, from which the relay makes a proof.

In a large fleet, a relay without followers sends its own updates to another relay, which saves a bundle.

In a small fleet, a node also sends **backup** uplinks to one other relay whose digests have lacked it for 200 ms.
They last 2 s, and four times as long after each relapse, up to 32 s.

If airtime allows, drones within 1,200 m of each other also sign between turns. Those bundles are **local**: the relay
broadcasts them, and nobody forwards them.

### Bundles and streams

A relay verifies a slot's uplinks in one batch and sums the valid ones. It forwards every bundle that it
has verified and that held something new, from any relay that it hears. A follower collects bundles for up to
250 ms, so that they share one signature check. In the daemon, a follower whose update is confirmed also lets received
frames wait for a fifth of that time, at most 40 ms, so that they share a wake-up.

A run is **implicit** if it continues an update that the relay has already sent. It then carries only
the errors of dead reckoning, and the receiver recomputes each hash and link. An **explicit** run needs
no history. A bundle resolves only as a whole, so it waits up to 3 s for each missing predecessor or certificate.

A relay's **stream** has three lanes, by falling priority: new bundles and key changes; proofs and
answers to pulls; and large hop keys, perimeters and tips. Items are cut into source symbols, usually of 240 bytes, which a
systematic sliding-window linear code over GF(256) protects. Frames in one dwell share its jamming, so a relay sends one
frame a dwell at most. While its frames wait over 12 ms for airtime, it keeps two queued. During a jamming burst it holds its symbols back.

| A repair symbol is sent | When |
| --- | --- |
| For each frame that may have been jammed | **Jam sensing** works. A frame that leaves between two received frames under 0.75 dwells apart counts as clear. So does one in the same dwell as a received frame, once the silences have shown where dwells begin. Any other is suspect. |
| In proportion to the measured loss | Suspect frames do not explain the loss, listeners ask for symbols that seemed clear, a flood is on, the dwell is under 8 ms, or the radio is an IP radio. |
| On request | A listener still has a gap when the relay is idle, or after 80 ms. A follower skips the gap after 1.2 s, or after 400 ms and 20 frames that do not repair it, or 600 ms and 8. |

While its frames wait over 12 ms, a relay keeps at most four requested repair symbols queued. Each requester then gets one in 5 s
after the first two, a neighbouring relay two a second, and all share two more a second, or five without jam sensing. While they wait under 4 ms, a requester may
overdraw its budget, up to 64 symbols in all.

Past capacity, far bundles wait, and are dropped once newer ones supersede them. Far means over 8 hops at a drone,
over 2 at a crew, and over 12 in a small fleet.

### Digests and pulls

Relays **announce** about four times a second. Other nodes do so rarely, unless they lack something. An
announce is signed, and holds a digest: the units whose updates arrive on time, a weighted sum of the
ages of silent units' heads, and a summary of the record set. A unit is **overdue** 400 ms after its next
signature should have arrived, by the shorter of its last two runs, and **silent** when its head is 4 s old.

A node that lacks what a relay's digest offers sends that relay a **pull**. Listeners contend at random,
so a few ask and one broadcast answer serves all. The answer for a unit is its newest bundle only, which
is why a healed partition replays no backlog. Without progress, the node asks the other relays in turn.
Each requester has a budget, and those who have asked for least are served first. A requester is **greedy** once it has asked for more than a
restart explains. So is a pull that claims to have lacked half of the fleet for 3 s, from a unit that has been connected for 8 s and has not joined
this relay in that time. A greedy requester gets heads slowly, and nothing while airtime is scarce.

A newly heard relay is from the other side of a healed partition if its digest and the node's own each have 30 live
units that the other lacks. Those that the node lacks must be silent, which sets a heal apart from a failover. One relay of each side then pulls the other side's heads and records from one relay there,
its **bridge**. Relays that overhear that pull, and all followers, wait for the forwarded bundles. During this
**merge**, answers precede new bundles and symbols can be twice as long.

### Admission

Checks run in order of cost, and each failure has a counter in `firemesh status`.

| Frame | Cheap checks | What may then be spent |
| --- | --- | --- |
| Uplink | Known sender, recent slot, pairwise tag | Two signatures for each origin and slot. An invalid one blocks that origin for 5 s. |
| Pull | Known sender, recent and increasing time, pairwise tag | The sender's answer budget |
| Stream | Known relay, next token of its hash chain | Decoding, and one frame signature check |
| Announce | Known sender, recent and increasing time, relevance | One signature check: free with a valid token, otherwise from a shared budget of 60 a second, or of 200 for tagged frames |
| Record | Length, duplicate | One signature check, from a shared budget of 25 a second. A proof of work or a tag gives access to 30 more. |
| Key request | Known sender, pairwise tag, older epoch | One answer, from the sender's budget |
| Direct | The node is grounded, known sender, recent slot, an entry that is nearly due | One signature check or one answer, each from a shared budget |

A failed check costs its budget as much as 8 valid ones. A node is **flooded** when it receives more frames than the
channel could carry, or when failed announces empty a budget. Announces near a flood carry a one-byte tag for each unit,
and so do the first announces of a relay that has heard such tags from another. A reply has tags for its requesters only, and an unanswered
call at least for a nominee.
A flooded node drops all frames of marked keys, except records and its own relay's frames. It checks the signature of
a stream frame only after it has seen a forgery in that relay's name.

Of one relay's single-member bundles for one key and slot, a node queues only the first two that conflict, and checks them at
once. Relays stop refreshing the position of a marked key while it goes on equivocating.

An overheard token fits any body, so corrupt data in unsigned frames blames nobody. The listener accepts only signed
frames of that relay for 2.5 s, or up to 20 s after relapses, and asks for them. The relay signs for 2.8 s after a
request, and for 1.2 s after it hears such a forgery itself. During a flood it signs only on request, and so it does while jam
sensing works, because listeners in range then have the original of every copy. Its frames then
announce the end of signing for 900 ms. Corrupt data in signed frames gets the relay ignored for 10 minutes.

### Records and hop keys

Relays forward each new record once. Differences that remain show in the digests, and a pull with 64
bucket checksums resolves them. A node that is handed a record, or alone holds a new proof, becomes a
relay to publish it. A rotated unit sends explicit uplinks for 16 slots, because its relay may hold a thief's updates.
A new or rotated unit sends its own certificate in a single frame. If that gets no
answer, it adds a proof of work of about a million hashes, which takes the frame past a flood of junk.

A revocation comes with a new hop key and a signed activation time. The key is wrapped once for each largest
subtree of units that has no revoked or replaced key, which usually takes one chunk of
up to 30 entries. Up to four chunks travel with the revocation, and more take the third lane. A node uses the key only once
it holds every chunk, or a neighbour that does has changed to it. One that learns a key late waits 1.5 s, so that
its part of the mesh changes together.

Once a second, at a keyed random offset, all radios use the **fallback key** for 120 ms. The node gives its radio
these times in advance, so that a wait for the CPU loses no frames on a radio that keeps such a schedule. A node that missed
a change asks chosen neighbours in that window, with a pairwise tag for each. While a quarter of the fleet is missing,
a few nodes of each neighbourhood ask missing units in every window. A node that hears traffic only
then stays on the fallback key, and tries its own in three more windows. Every key is used from its own activation
time, however soon the next follows, and its records are dropped when the next takes effect.

### History and tips

A node keeps each unit's last 16 updates and last 16 tips in memory, and 30 minutes of bundles on disk. A tip keeps
its whole bundle, and the oldest tips are dropped beyond 8 MiB of those.

Two chains of one key that overlap in time differ at the end of the shorter one. So when a unit resumes
after a gap, as after a partition, relays broadcast salted checksums of the tips and silent heads that have arisen
since the gap began. Each listener compares them with its updates and their links, and on a mismatch pulls that
one bundle and makes the proof. Gaps of up to 8 slots wait for the end of congestion.

## Relays

Any node can become a relay. This page says when one starts, retires, is left and is replaced.
Protocol defines the terms. Every judgement here is local and temporary, and positions are only hints
for it. Only a proof makes a key untrusted.

### Election

A node volunteers as a relay when a neighbour's announces keep showing a need that it can meet: no relay,
or the lack of a unit, a record or a silent head that it holds. The second kind of need connects the
relays to each other, and routes around a censor.

1. A relay in range that offers to meet the need comes first.
2. Next are the one or two **nominees** that the neighbour names, drones before crews, by distance to the lost relay or missing unit.
3. Any other node volunteers with a probability that rises with each round.

A call is ignored while its sender claims to hear no relay, and updates that it has signed since keep arriving. Where signing every fix would take
over 15% of the channel, only nominees answer a follower that calls or lacks a quarter of the fleet while its updates are on time.
A new relay repeats its announce every 50 ms, for up to 600 ms, until a follower, a pull or a neighbour's list shows that it is heard.
A node that starts only to publish a bundle takes no followers and forwards nothing.

Except in a small fleet, a node that has heard nothing for 2.5 s listens for 600 ms after the first frame before it announces a need.

The neighbour is the new relay's **sponsor**, and each unit can sponsor only a few.
In a small fleet with spare airtime, a unit that is cut off still gets a nominee every 4 s.
When a large fleet starts together, bundles wait 2.3 s for the election, so that each relay sends the explicit runs once.

A node that misses units and has no supplier **searches**: it announces its digest, so that a holder volunteers. Many nodes
usually miss the same units, so the odds of announcing start low, rise in each round and fall with each like announce heard.
A unit is sought until it is 3.5 s overdue, and for longer while its uplinks are overheard.

A follower whose relays lack the same units leaves the search to them, unless a quarter of the fleet is overdue or it overhears an overdue unit.
The latter is at the border of the missing part of the mesh. In a small fleet it nominates such a unit, and only other border nodes lower its odds.

### Retirement

A relay holds its role for 1.5 s, and four times as long each time that it is needed again at once, up to 2 minutes. It gives
900 ms of notice when nobody depends on it and the relays in its range stay connected without it. A follower with no
substitute vetoes the notice in its uplinks.

A drone may volunteer if it hears crew relays with no drone among their neighbours: three congested ones, or under overload one that
lacks half of the fleet. Overloaded crew relays
then stop without notice. A fleet that has lost its drones elects anew when they return.

### Choosing a primary

A node follows the nearest working relay, and stays with it. These come last: a relay that has withheld updates within a
minute, one whose frames may be forged, and one heard with over 70% loss, which may be only replays.

In a large fleet, a relay is **left out** if more working relays omit it from their neighbours, while they list a farther one, than list it.
It comes after the others. Its follower moves to a relay that has omitted it, if that one's stream lacks an update 600 ms after its
confirmation. This frees a censor's victims on a full channel too.

Except in a small fleet, a relay keeps at most 55% of the units, because all its followers sign in one slot. Beyond that, followers
move to another relay a few at a time or call for one, and the other relays do not retire.

A node estimates its radio range, for crews and for drones, as the gap that best separates the units that it overhears from
those that it does not. Replays of a few far units do not move that gap. Once it is under 6% wide, the node changes relay, or calls for one,
4 s before the primary would move out of range. It nominates no unit whose position, if under 6 s old, is beyond the range.

### Leaving a relay

Most timeouts run on an **activity clock**, which stops while no frame arrives. A jamming burst therefore does not look
like a failure. The timeouts grow with a relay's wait for airtime.

| The relay | It is not used for |
| --- | --- |
| Has been silent for 300 ms on that clock, up to 600 ms after slow frames, or 650 ms in real time | Until it is heard |
| Counts source symbols that it does not send | Until its next symbol |
| Fails the audit below | 2 s after the last failure |
| Has stopped forwarding while updates are due, and other relays or several followers have left it. Not in a small fleet, or where pauses of 500 ms are usual. | The same |
| Is beyond the estimated range and does not sign its frames | 10 s after the last forgery in any stream |
| Has a working successor | As long as that says so |
| Does not bundle the node's updates within 650 ms of the end of collection | A **suspension**: 4 s, and four times as long on each repeat, up to 60 s |
| Bundles them, while the digests of another relay or of two followers lack them | A suspension |
| Sends bundles that fail, and does not explain them with their explicit form within 800 ms | A suspension |
| Drops its role twice within 1.5 s | A suspension |
| In a small fleet, keeps claiming a few units that 500 ms of pulls do not bring | A suspension |
| Signs a frame with corrupt data | 10 minutes, in which its frames are not read |

Every relay forwards every bundle, so each listener **audits** a stream's coverage. The stream may lack 30% more of the recent
updates than the best other stream, and 30% of the units that its own digest claims. Both limits are 65% while the stream is busy or the
listener has not decoded all of it. A relay that keeps forwarding is not audited during a merge.

### Succession

Every node holds the same positions, so all agree on a relay's **successors**: the four nearest units of its kind. When the relay
fails, the first takes over without a call, and each further one waits 130 ms longer. The successor names the failed relay as its
sponsor, which makes that relay's followers leave it, and it sends the heads that the failed stream lacked. In a large fleet, a corrupt stream without signatures is a failure too. Of two successors that
start together, the one with fewer followers stops.

There is no succession by a unit that has a working relay nearer to the failed one than itself, or for a relay under 4 s old
with fewer than two followers. Nor does a small fleet replace a relay that still forwards while two others work.

### Congestion

Delay on a full channel proves nothing against a relay, and every reaction to it adds load.

| A node's state | Meaning | Effect |
| --- | --- | --- |
| Congested | At least half of the relays that it hears have a backlog, and two at least | It blames no censor and starts no backup uplinks. It volunteers only for a neighbour that hears no relay, or that lacks a quarter of the fleet or this node's own updates and has no supplier. |
| Overloaded | Congested for 2 s | It starts no succession, compares no streams, spaces its requests, and volunteers only for a neighbour that hears no relay, or whose relay has stopped forwarding. |
| Jammed | Its recent loss is over 70% | It starts no succession, restarts its audits, and volunteers only for a neighbour that hears no relay. |

### Collapse

A full channel can outlast its cause. Lagging relays must send explicit runs, and the nodes that they fail call for more relays.
A large fleet that is switched on over ten seconds, crews first, ends up there. It recovers by a new election.

| A node | When |
| --- | --- |
| Starts an election | At a multiple of 12 s in GNSS time, if for 3 s its channel has been full and it has lacked half of the roster and a quarter of the units that it overhears. Not if it is flooded or jammed, overhears no drone, or has a working relay that claims half of the roster. |
| Joins it | Within 1.2 s, on verified calls of six units that hear no relay, if for 1.5 s its channel has been full and it has lacked a quarter of the roster and a tenth of the units that it overhears |

Every such node drops its role and its relays. Drones then elect as after a cold start, and no update from before the election is
forwarded for 7 s. An election that does not help is repeated 12 s later. Performance has the recovery times.

## A fleet without drones

Crews reach so little ground that 420 of them around a 28 km fire need about 70 relays, and every update
through each of those is several times the channel. This page says what a node does then. Units within 1 km of each other
stay within 3 s. Farther ones age with distance, and the picture shows their true ages.
Protocol defines the terms, and Performance has the figures for `grounded-600`.

### When a node is grounded

Only a node of a fleet whose base cadence is above 1 becomes **grounded**.

| Node | It becomes grounded when |
| --- | --- |
| Crew | It has heard crews but no drone for 600 ms, a quarter of the fleet has just become overdue or two thirds are, and it hears fewer than a third of the units directly. |
| Drone | Two thirds of the fleet are overdue, it hears direct frames from four units within 1 s, and no drone in range has been listening for over 5 s as a relay. |

The state continues while a relay in range is congested and a third of the fleet is overdue, and ends 8 s after that.

### Direct updates

A grounded node asks each neighbour within 1 km whose entry is 2 s old. The neighbour broadcasts its last five
updates under its own signature, and every listener that needs them verifies them. Listeners contend at random, so about one asks,
and they ask again until an answer arrives. A farther neighbour is asked when it may have come within 1 km at 50 m/s.

A direct update is shown at once, and enters the chains 4 s later. Until then it is in no digest and no
conflict check. Nobody forwards it unless it is pulled.

Direct frames carry no tag. A node that is not grounded drops them. A grounded one sends at most 2.5 answers and checks at most 200
updates a second, and an invalid update costs as much as 60 valid ones. A flood of forged direct frames therefore stops the exchange
in its range, and can cause no wrong entry.

### Yielding

A grounded crew **yields** while it hears no drone relay, and units have just become overdue or a relay in range is congested.
After each frame it pauses in proportion to the frame's length and to its radio's mean wait for airtime. Direct frames
and records do not pause, so they find a short queue, and the relays share what is left.

A relay that yields:

- sends only each member's head, in the explicit form, with symbols of half the length and repair for 1.5 times the loss,
- sends its own bundles first, and then the one whose members have waited longest, divided by 10 plus the hop count,
- goes up to the highest cadence, announces every 700 ms, and sends no tips.

Streams are not audited meanwhile. A crew volunteers when it hears relays that are not connected, or a
neighbour whose updates none of them has carried for 10 s.

### When drones return

A crew that has yielded for 2 s and then verifies a drone's announce drops its role and its relays, and so does a drone that
becomes grounded. They elect as after a cold start, in which only drones volunteer, and which they do at most once in 30 s.
Direct updates go on until the new relays deliver in time.

### Limits

- Beyond about 12 km, entries seldom refresh within 40 s. Silent units' last updates, records and proofs also spread more slowly than the promises require.
- Tips wait for the end of the overload, so a fork that only tips reveal is found then.
- A node that restarts shows no update from before its boot until 10 s after the overload.

## Wire format

Bits are written most significant first. A frame's bit fields are padded with zeros to a byte.
`wire/tests/golden.txt` holds examples.

| Code | Meaning |
| --- | --- |
| `uN` | `N` bits. A truncated slot, time or count expands to the value nearest the receiver's own. |
| `eK`, `sK` | Exp-Golomb of order `K`: `n` ones, a zero, then the low `n + K` bits of `value + 2^K`. `sK` is its zigzag form. |
| `unary(L)` | That many ones, then a zero unless the value is `L` |
| `units` | A count `e1`. Unless it is 0: an order `K` as `u3`, then each gap between increasing units as `eK`. |
| `pairs` | A count `e0`. For each entry: its unit minus one more than the previous unit `s0`, and its slot minus the previous slot `s0`. Both references start at 0. |
| `tag` | The low 32 bits of SipHash-2-4, under the pairwise key, of the full slot or time (8 bytes, little-endian) and the frame so far |

### Frames

Each starts with a 3-byte header: version `u3`, kind `u3`, five flags, and the sender's unit `u13`.

| Kind | Flags, in order | Body |
| --- | --- | --- |
| 0, uplink | joining, dependent, signs every slot | slot `u8`, signature (48 bytes), a run with a usual length of 2, padding, `tag` |
| 1, stream | signed, idle, has poll, has symbol, signing ends | See below |
| 2, announce | relay, needs relay, repairing, catching up, successor of its sponsor | See below |
| 3, pull | requests signatures, dependent, has NACK, has checksums | See below |
| 4, record | stamped, tagged | One authority record, then a proof of work `u32` (`work_stamp.rs`) or a `tag` with a time of 0, if flagged |
| 5, key request | | The sender's hop key epoch `u32`, then up to 12 times a unit `u16` and a pairwise MAC `u32` of the epoch and the second |
| 6, direct | update | If flagged: slot `u8`, signature (48 bytes), and an explicit run of up to 5 updates, with a usual length of 5. Otherwise the requested `units`. |

Uplinks and pulls name no receiver: the tag verifies at one relay only. Under `half-aggregate`, an uplink's signature
has 64 bytes, and a bundle starts with its member count `u8` and a signature of 32 bytes for each member and 32 more.

| Stream field | Encoding |
| --- | --- |
| Token index, token | `u8`, 6 bytes. The previous token is a keyed BLAKE3 hash of relay, session, index and token. |
| Check | `u8`: SipHash of the relay's previous frame, keyed with this token |
| Source symbol count | `u16` |
| Poll, if flagged | Time in ms `u11`, missing `units`, joined `units`, padding |
| Symbol, if flagged | Span `u8`, then the data. Span 0 is the newest source symbol. Otherwise it combines the newest 1 to 48, with coefficients from the token index (`stream/erasure.rs`). |
| Signature, if flagged | 64 bytes, Ed25519 |

| Announce field | Encoding |
| --- | --- |
| Length of the signed part, time in ms | `u16`, `u32` |
| If a relay: token index, token, session | `u16`, 6 bytes, `u16` |
| If a relay: cadence minus 1, phase, follower count | `u2`, `u2`, `e4` |
| If a relay: retiring, congested, answering, established | 4 flags |
| If a relay: sponsor, neighbouring relays, offers | 3 times `units` |
| Followed relay, nominees | 2 times `units` |
| Time source: wall clock, neighbours or GNSS | `u2` |
| Live units | Unit count `e8`, a flag that is set if the list holds the live units and not the others, `units` |
| Silent age | `e0` |
| Hop key epoch, perimeter version, record count | 3 times `e0` |
| Record checksum, unless the count is 0 | `u32` |
| Signature | Padding, then 64 bytes, Ed25519 |
| Tags, where receivers may be flooded | A first unit `u16`, then one byte of pairwise MAC for each unit from it |

| Pull field | Encoding |
| --- | --- |
| Time in ms | `u16` |
| NACK, if flagged | Last token index heard `u8`, first missing symbol `u16`, deficit `u5` |
| Heads that the sender holds | `pairs`, up to 1,024 |
| Bundles to send wholly explicit | `pairs`, up to 8 |
| Bundles to send with that member explicit | `pairs`, up to 48 |
| Certificates | `pairs` of unit and key epoch, up to 8 |
| Record bucket checksums, if flagged | 64 bytes |
| Tag | Padding, then `tag` |

### Stream items

A source symbol is a sequence of fragments: lane `u2`, first and last flags, length `u12`, data. A zero
header ends it. An item has up to 64 KiB, and its first byte gives its kind.

| First byte | Item |
| --- | --- |
| 0 to 62 | A bundle, with that hop count |
| 63 | A local bundle |
| 64, 65 | An authority record: from the record set, or a certificate from the roster |
| 128 | A proof |
| 192 | Tips: salt `u32`, up to 256 `pairs`, then a `u32` checksum for each |

| Structure | Encoding |
| --- | --- |
| Bundle | Signature (48 bytes), a flag, the slot as `u7` if it is set and `u44` otherwise, the usual run length minus 1 `u2`, members `units`, a run for each |
| Run | A form `unary(3)`. 0: the usual number of steps. 1: one step. 2: a step count `e1`, and if that is 0, the true step count `e1` and a relative start. 3: a step count `e1`, and a start. Then the steps. |
| Start | Key epoch `e0`, link distance in slots `e1` (0 for no link), the link's 16-byte hash if any, a report |
| Relative start | Only in a bundle, after a start with a position. The last such position is the reference, and this one is a current fix with the same fields. Key epoch `e0`, and a flag with the 16-byte hash of a link to the slot before. Then the differences of age `s0`, latitude `s12`, longitude `s12` and altitude `s1`, and the values of north and east velocity `s2` and climb `s0`. |
| Step | A kind `unary(3)`. 0: three residuals. 1: changes of fix interval and of north, east and up velocity, each `s0`, then three residuals. 2: the same report. 3: a report. |
| Residual | Magnitude `unary(4)`, the excess `e2` if that is 4, and a sign unless it is 0. North, east and up, against integer dead reckoning (`wire/run.rs`). |
| Report | Flags for a current fix and for a position. With a position: its age at the slot's last millisecond `e9`, latitude + 9,000,000 `u25`, longitude + 18,000,000 `u26`. Then, each behind a flag: altitude `s7`, north and east velocity `s3`, climb `s0`. |

Steps are 0.00001 degrees, 1 m and 0.5 m/s.

## One update, from fix to remote picture

`aggregate/` is under `archive/firemesh-alternatives/src`, and `common/` under `crates/firemesh-proto/src`.

| Step | Node | What happens | Code |
| --- | --- | --- | --- |
| 1 | Origin | A GNSS epoch sets the time and the slot. That slot was reserved on disk earlier. | `common/clock.rs` |
| 2 | Origin | The fix is quantized, linked to the previous update and hashed. | `common/own_log.rs` |
| 3 | Origin | In its relay's turn, it signs its newest update and sends an uplink. It repeats the uplink if the relay polls for it. | `aggregate/origin/` |
| 4 | Relay | It checks the uplink's tag, collects the slot's other uplinks, verifies them in one batch, and sums the signatures into a bundle. | `aggregate/relay/collector.rs` |
| 5 | Relay | It encodes the bundle as differences from what it has sent before, and broadcasts it in an erasure-coded stream. | `aggregate/relay/`, `aggregate/stream/` |
| 6 | Each listener | It checks each frame's token, decodes the stream, rebuilds the updates and their hashes, and verifies the bundle. | `aggregate/admission.rs`, `aggregate/intake.rs` |
| 7 | Each listener | It compares the updates with the chains that it holds. A conflict becomes a proof, and a newer update is shown. | `common/replica/` |
| 8 | Other relays | A relay that found the bundle new goes to step 5. | `aggregate/reception.rs`, `aggregate/relay/forwarding.rs` |
| 9 | Each listener | The feed event updates the shared picture, which the API and the outputs read. | `firemesh-node` |

## Recovery

Paths are under `archive/firemesh-alternatives/src/aggregate`.

| Job | Code |
| --- | --- |
| Notice what is overdue, and announce it | `survey.rs`, `search.rs`, `announcer.rs` |
| Pull it, also from the other side of a partition | `puller.rs`, `bridge.rs`, `relay/answers.rs` |
| Judge the relays in range | `peers/`, `coverage.rs`, `reach.rs` |
| Start and retire relays | `role.rs`, `election/`, `nomination.rs`, `succession.rs`, `takeover.rs` |
| Keep near units current without drones | `grounding.rs`, `direct.rs`, `send_queue.rs`, `backbone.rs` |
| Catch up after a restart or a missed hop key | `hold_back.rs`, `introduction.rs`, `key_recovery.rs` |
| Find hidden forks | `history.rs`, `tip_sweep.rs`, `unshared.rs` |

## Hidden forks

A proof needs both updates at one honest node. These forks can stay unmarked:

- A colluding relay shows one branch only to listeners that are not relays, and the origin then starts a
  new segment. Such listeners republish a relay's own segment ends, not other units', and do not volunteer for
  that on a congested channel.
- On a full channel, one branch may reach only neighbours that are not relays. No collusion is needed.
- The only node that received one branch is killed before it has compared or published it, which takes up to a few seconds.
  Its disk may hold the update, but a restarted node publishes nothing from there unasked.
- The origin fakes more restarts than a node keeps tips: 16 for each unit, in 8 MiB of bundles for all.
- After a partition, no relay holds the tip. Tips are kept in memory only, and only relays send them.
- The branches are over 30 minutes apart, or their key has been replaced or revoked.
- The origin spends about 2^64 hashes on a collision between two of its own updates.

## Denial of service

- **Jamming** above the design loss delays or stops delivery. The picture then shows true ages.
- **Overload persists.** A relay that lags by several seconds must send explicit runs, which are much longer. A large
  fleet then elects anew, which can take several rounds of 12 s. A small fleet, or one that still delivers most units late, does not.
- **False collapse.** Where less than half of the roster is connected, an insider that keeps a relay busy and sends frames in
  absent units' names can make the nodes in its range elect anew every 12 s. Each time stops their updates for about 3 s.
- **Without drones**, a flood of forged frames stops the direct updates in its range.
- **Airtime.** Nothing stops a radio from transmitting. The channel model gives each busy radio an equal
  share, and a real radio may give less protection. More than four flooders on air count as a jammer.
- **Induced airtime.** An insider can make honest nodes transmit, within the bounds below. They hold for each
  key or each relay, so they add up over many, and a mesh near capacity can then miss the deadline.
  `rogues-600` does with real processes. An honest node that needs a long catch-up can count as
  greedy, and then gets no answers while its relay lacks airtime.
- **False congestion.** Two or more colluding relays that are at least half of those in a node's range can
  claim congestion and fill their streams. The node then tolerates more delay, and after 2 s it starts no succession
  and stops comparing streams.
- **False successors.** A relay can name another as failed. Listeners leave that one while the claimant itself works,
  and rank it last for up to a minute afterwards.
- **Selective relays.** The audit tolerates a stream that lacks up to 30% of the recent updates, or 65% while it is busy.
  Those depend on a neighbour's digest or on a volunteer, which takes an honest neighbour in range.
- **False positions as hints.** Successors, nominees and the estimate of radio range follow signed positions. A rogue that
  reports a position beside a relay becomes its first successor, and delays the next by 130 ms. If it then works as a relay
  and withholds, it must be caught in turn. A wrong range estimate only makes a node change relay early, or on silence.
- **Thin links under a flood.** Junk in a missing unit's name uses up the search for it.
  Two parts of the mesh that touch only through two non-relays can then stay apart until the search resumes, or longer.
- **First contact during a flood.** A certificate that travels alone gets past junk by a proof of work. A flooder
  that computes four of those a second delays a new or rotated unit. `firemesh submit` at a connected node avoids that.
- **Silent units after a restart.** A node never shows a head below its stored entry. Otherwise it shows one on the evidence of its
  neighbours' digests. Neighbours that lie can delay the entry if they outnumber the honest ones.
  They can get an older head shown if they are at least as many, and no honest one supplies the newer head within 3 s.
- **Time without GNSS.** Two insiders that sign a future time keep a node that booted without GNSS time from receiving.
  So do replayed announces of two units, until it hears two live neighbours, and it may show the replayed updates.
- **The relay table** holds 64 relays, in order of arrival. That many insiders in range can fill it.
- **Tags are 32 bits.** At 20,000 guesses a second, one passes about every 60 hours. It costs the named unit
  a few seconds at one relay, or part of its answer budget.

| An insider can cause | Bound |
| --- | --- |
| Uplinks, by polls without cause | One for each poll, up to 18 in a slot, and 14 extra copies for each follower, then one in 5 s |
| Answers to its pulls | Two full catch-ups, then one a minute, at each relay |
| All answers of one relay | 3.5% of the channel, and 0.8% for new proofs, before coding |
| Repair symbols | Half of the relay's source symbols, or all in a fleet that signs every slot, and one more a second. A twentieth once it has overused its answer budget. While airtime is scarce, a few a second for all requesters together |
| New relays | Two at once in a volunteer's range, three for a censor's victim. After a burst of four, one in 25 s. Its needs count for 2.5 s and then 15% of the time, except at its nominees. |
| Signed stream frames, by one request or forgery | 64 more bytes in each frame of that relay, for 3.7 s after the last request. A listener asks for up to 20 s after the last forgery. |
| Searches for a unit that comes and goes | 7 s, then 5% of the time, or 35% in a fleet that signs every slot |
| Proofs | One for each key |

## Half-aggregated Ed25519

`firemesh_aggsig::half_aggregate` is the alternative without pairings. It compresses `n` ordinary
signatures `(R, s)` into all `R` and `sum z*s`, which is `32n + 32` bytes. Each 128-bit coefficient `z`
hashes all keys, messages and `R`. Verification is one cofactored multi-scalar multiplication, and
refuses keys of small order. It has no rule of one signature per slot and needs no possession proof.

`--protocol half-aggregate` seals bundles of up to 60 members with it. A node accepts proofs only in its
own scheme, on air and from disk. `firemesh proof verify` checks aggregate and plain Ed25519 seals, and exits 2 for
a half-aggregate one unless it is given `--allow-half-aggregate`. See
[the comparison](half-aggregate.md).
