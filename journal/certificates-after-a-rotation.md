# Certificates after a rotation

**Problem.** In `crash-600`, ten crews change their keys at 95 s. With seed 1, 174 pairs were late. The tracer showed 58 observers that had the bundle 0.9 s after its signature, and showed it 2.5 s later.
They lacked the new certificates. The earlier remedy was to vary how often a rotated unit repeats its certificate, which only drew another random outcome.

**Cause.** A log of the exchange showed two faults.

1. The forwarder had the certificates queued from 95.7 s, and sent bundles first: a record got one frame a second while any bundle was over 200 ms old. So it sent the bundles that needed them, and the certificates expired in its queue.
2. A listener did not ask while other records of that collection arrived, nor for 1.5 s if few summaries differed, although its blocked bundle proved that it lacked one.

**Decision.** A rotated key's certificate goes before bundles, as a proof does. A node whose bundle waits for a live unit's certificate asks without those two pauses.

| Option, by itself unless stated | `crash-600`: late pairs, greatest age | `hard-heal-600`: late pairs |
| --- | --- | --- |
| Before | 174, 3,678 ms | 13,107 |
| A. No pause while any bundle waits | 0, 2,995 ms | 91,519 |
| B. A request that names the units, sent at once to the bundle's sender | 42, 3,418 ms | 51,556 |
| C. Certificates before bundles | 18, 3,003 ms | 22,781 |
| C and B | 0, 2,955 ms | 94,515 |
| C and A | 0, 2,753 ms | 52,090 |
| **C, and A for live units only** | 0, 2,753 ms | 35,324 |

I expected B to be the fix. It drew 899 requests in 3.5 s, and the holder had the answer queued already, which is how the first fault was found.
A is limited to live units because a unit that returns after a partition has 10 s, and the channel is fullest then.

**These are CI's own seeds, and I stopped at the first option that passed both.** One seed of `hard-heal-600` says little: seeds 2 and 3 had 73,049 and 10,902 before, and 17,113 and 30,705 with A.

**Cost.** With 30 rotations in one instant the channel is overloaded either way, and C makes it worse, since the certificates now delay everyone's bundles. These runs have 22 s, and seeds 901 to 903.

| Late pairs | Before | C |
| --- | --- | --- |
| Hopping | 1,467; 275; 817 | 18; 450; 4,299 |
| IP radios with Wi-Fi's overhead | 139,367; 366,764; 379,384 | 224,346; 574,877; 673,868 |

On those IP radios, with seeds 911 to 914, three rotations had no late pair before or after the decision. Ten had 0, 20,803, 0 and 0 before, and 27, 19,192, 0 and 131 after. So no gain is shown on IP radios.
Ten rotations on hopping radios had no late pair in seeds 901 to 908, before and with A. Ten certificates take about 48 kB of airtime, or 15% of the channel for a second.
