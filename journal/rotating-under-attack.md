# `rotating` under floods and lying forwarders

## Problem

`flood-600` collapsed from the flood's first second: 6.8 to 8.3 million late pairs by 32 s. The first guesses were the new admission
budgets and the modelled CPU time. Reading the airtime by frame type showed other causes, so neither was bisected:

- One digest with a false `first_unknown_unit` made 400 nodes publish their certificates: 30% of the channel, and 400 permanent records.
- A marked requester has no position in the plans, so every holder took itself for the nearest and served it the whole stream.
- 400 listeners each asked each liar for its 16 nonexistent items: 25% of the channel.

Each budget was per holder and per requester, so the fleet's cost was their product. The rules below bound the sum.

## Method

All figures are late pairs under `sim`, on shortened copies of the scenarios with 600 units. Seeds differ a hundredfold, and other
changes to the protocol entered between the rows, so a row shows a direction and no exact gain. Changes in one row were not measured apart.

- **F**: the four mixed flooders of `flood-600` from 11 s, for 17 to 19 s in all.
- **L**: the four leeches of `rogues-600`, likewise.
- **B**: three blackholes from 11 s, two censors from 13 s and two polluters from 15 s, for 22 s.
- **R**: all of `rogues-600`, with its starts moved to between 11 and 38 s.

## Floods and leeches

| Change | F, by seed | L, by seed |
| --- | --- | --- |
| None | 1,853,805 | |
| No items for a marked requester. No copy of an item beyond two overheard ones. A generous burst and a strict rate. | 1,043,461 | |
| Few nodes ask for an item that no reliable sender lists. Only reliable senders vote on differences. Outlying loss reports are dropped. | 16,793; after a merge 509,365, 5,719, 89,094 | 341,135 |
| Only an item's nearest sender repairs it, by one copy at most | 131,580, 214, 13,292, 6,547 | 807, 112,274, 47,668, 40,692 |
| A lower answer rate where a copy is expensive. A holder reported as unheard counts as far. | | 39,105, 57,992, 1,470, 6,190 |
| Notices of a kind share a budget. A sender heard in most dwells is no witness. | 2,687, 0, 138,215, 2,061 | 75,176, 37,695, 141,100, 0 |
| Volunteers rank below planned holders. Certificate answers have a share. Near a flood the cadence leaves 15%, and collectors wait longer. | 709, 0, 53, 16,502 | 18, 0, 0, 7,660 |
| A flooded holder answers strictly. Tags every 800 ms after the first round. | 5,142, 0, 1,026, 0 | |
| Near a flood the cadence rises without waiting for the schedules to align (by itself, same seeds) | 8, 0, 0, 0 | |

The late pairs that remain are mostly from the flood's first two seconds, in which a flooder that is a member loses one round of runs.

Rejected without a run: ignoring a sender whose authentic frames exceed an honest rate. A flooder would stay just below it.

## Blackholes and censors

An origin learned of a blackhole only by losing two runs to it, and a listener asked it four times for each item.
`PushAudit` compares a sender's claims with its frames, which every listener can do within a round.

| Change | B, seeds 1 to 5 |
| --- | --- |
| None | 2,758, 26,819, 7,814, 88,226, 15,133 |
| Suspects are the last choice as collectors and holders. After one lost run the next is retried sooner. | 5,409, 7,347, 6,280, 2,912, 3,272 |

In those runs 4 to 107 listeners suspected an honest member for a while, and up to 50 in `fading-600`. A rogue can still earn credit
with parity that decodes to nothing.

The liars' false positions raised the range of links to drones from 5.8 to 7.3 km, and the plans then left crews uncovered. A signed link now
counts only up to the distance that divides the overheard units from the others. The range stayed at 5.8 km.

What failed, on R:

- **Reporting suspects as unheard**, so that the plans do without them. Plans grew from 8 to 11 members, and agreed less. Also ending the
  candidacy of a unit that most crews report gave 303,056 to 672,299 late pairs, against 333,775 to 613,291 with neither.
- **Holding a failed collector against it for 45 s, under congestion too, and counting a bundle that no second sender lists as a failure.**
  Four seeds gave identical counts, so the origins' own failures are not what selects their collectors.
- **Holding a raised cadence for 12 s, not 1 s.** Up to 38 s: 50,087, 70,861, 106,620 and 192,850, against 59,679, 163,199, 480,661 and 23,170.

## The whole scenarios, at 9a62f38

| Scenario | Seeds | Late pairs |
| --- | --- | --- |
| `defences/leech`, `defences/signed-flood` | 1 to 10 | 0 |
| `flood-600` | 1, 2, 3, 5, 6 | 0, 324, 34, 0, 83,266 |
| `rogues-600` | 1, 2 | 1,886,109, 940,252 |

## Open

`flood-600` runs at cadence 2 with the channel 85 to 100% busy in the seed that was read, so a larger `FLOOD_SHARE` is the next thing to try.

`rogues-600` fails in every seed. In R the rogues' own frames take 16% of the channel over the run, and more once all have started. The load prediction does not
know of them, so the cadence swings between 2 and 4, and at 3 or 4 one run lost to a polluter or a censor is late.
