# Jam sensing

All figures are from `firemesh sim` at 600 units. Any change alters the first election, so runs are compared
over many seeds and never one by one.

## Problem

A relay sent a fixed share of repair, and listeners asked for the rest. Jamming takes whole dwells at every
listener alike, so the relay is in the same position as they are: it can tell which dwells were jammed, because
it hears nothing in them. Waiting for a request costs a round trip at every hop.

## Design

A frame that leaves between two received frames under 0.75 dwells apart shares a dwell with one of them, and
counts as clear. Any other frame is suspect and earns one repair symbol. The sensor switches itself off when
suspect frames do not explain the measured loss (fading, or too little traffic), when listeners ask for
symbols that seemed clear, and during a flood, whose junk may not have crossed the air.

| | Without | With |
| --- | ---: | ---: |
| Repair requests, share of the channel | 0.6% | 0.1% |
| p99 between near drones, ms | 762 | 651 |
| Three blackholes at once, mean maximum, ms | 2211 | 2091 to 2124 |
| Runs of 24 without a late pair in three phases of a compressed `rogues-600` | 11, 18, 7 | 18, 21, 14 |

## The phase of the dwells

Counting showed that 52 to 58% of the frames were suspect where 40% were jammed. A relay hears only part of the transmitters, so a clear frame
next to a jammed dwell often lay in a long silence. Silences of one dwell all have the same phase, which the relay now learns in ten bins.
A frame is also clear if another was received in its dwell. These are means of 8 seeds, from 10 to 15 s of `incident-600`.

| | Without | With |
| --- | ---: | ---: |
| Repair symbols for each source symbol (0.67 is ideal) | 1.14 | 0.86 |
| Frames with symbols, share of the channel | 18.7% | 14.8% |
| Requested repair symbols a second, all relays | 7.3 | 1.2 |
| Runs with a key rotation whose maximum is over 2 s | 2 | 0 |

The runs with it had 9.2 relays against 9.7, which explains a part of the airtime. Its effect on real processes was not measured alone.

## Failed

- **Sensing at the origin**, which repeated an uplink that left inside a silent dwell. With all rogues on air, bundles fell from 14.0 to 12.8 a second and
  uplinks rose from 24.5 to 25.0% of the channel. Runs with no update over 2.2 s in that phase were 4 of 10 either way. One later run had uplinks at 37%, which false
  alarms may have fed, so it was dropped.
- **Sensing before sending**, to wait for a clear dwell, gave no capacity on a full channel. The wait for airtime
  moves the frame into a later dwell, about which nothing is known.
- **Carrying the fraction of a repair symbol without bias** was worse than rounding up.
- **Rounding up with a sensor that found most frames suspect** made repair of repair endless during a flood: 10 of
  24 runs failed. With the switch above, none did.
- **Larger symbols while signing or on a full channel** slowed every hop. Larger symbols only while frames wait
  under 8 ms took the compressed rogue scenario from 4 passes of 24 to 1.
- **A whole repair symbol for each suspect frame on a full channel**, instead of its expected loss, changed
  nothing: 6 and 4 passes of 32. Other causes had hidden its effect, and it is [now in use](rogue-load.md#the-roofline-was-wrong).

## Fading

The sensor is off under fading, and 6 of 12 short runs failed for another reason. Repair had moved on to later
symbols while one listener still lacked an earlier one, and that listener asked as rarely as one of a hundred. Its
odds now rise with each repair frame that does not cover its gap. None of 24 runs failed.
