# The default protocol, and the others on real radios

**Found** by a model's reading: `node.toml` could select protocols that have no junk defence and miss forks.

The default was chosen by harm: safety first, then the worst late share. The UDP radio weighs most, because real units have no other.

| Run | `aggregate` at 937a18a | `rotating` at 36e9d37 |
| --- | --- | --- |
| 600 daemons on the UDP radio, 2.5 Mbit/s, 71 bytes of overhead | 90 and 91% late, ages to 170 s. Marks and revocations miss 10 s. | 8.8% late, ages to 40 s. Marks and revocations hold, but silent units' last updates are late. |
| `run incident-600` | No late pair | No late pair, p99 1,179 ms |
| Eight regression scenarios with a fork or a lost mark | A mark is missing in each | Every mark is on time |
| `jam-surge-600` | 12 to 33% late | No late pair |
| `hard-heal-600` | 54 to 58% late | 250 to 22,956 late pairs |
| `rogues-600` in `sim` | No late pair | 17,426 to 174,618 late pairs |
| `fading-600`, `crash-600`, `flood-600` in `sim` | No late pair in nearly all seeds | Up to 345, 5,259 and 1,200 |

The first three rows of `rotating` are one run each, on 32 idle cores. The black box's fault script grew between the two commits, so its row compares
two different scripts. The other figures are from earlier measurements. Six earlier real runs of `incident-600` had collapsed. The same code passed
on an idle machine with AVX-512, which fits a lack of processors.

**Decision.** `rotating`. The last two rows are accepted regressions, of well under 1% of pairs. They replace a collapse that does not end, and forks that are never marked.

**Fix.** A configuration with another protocol is refused unless its radio is the stand-in.

**Cost.** A fleet can no longer be upgraded one node at a time.

**Test.** `refused_command_changes_nothing`, whose `--config` goes through the node's own loader.
