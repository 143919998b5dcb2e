# Reading the code against its specifications

## Problem

The interfaces were written from notes about each format and tested with eight receiver logs. A wrong assumption
would pass every such test. This review compared the code with the sources below. It is model-made, not an audit.

| Subject | Source |
| --- | --- |
| NMEA 0183 | gpsd's NMEA driver and its test logs at commit cd5d18247, NovAtel's note on fix quality, and the `nmea` 0.8.0 crate. The standard itself was not available |
| gpsd | `gpsd_json.adoc` and `gpsd.c` at that commit, and a running gpsd 3.22 |
| MAVLink | `common.xml` and `standard.xml` at commit 860a8af4, PX4's `SensorGps.msg` and GPS_RAW_INT stream, and ArduPilot's sender of that message |
| Cursor-on-Target | ATAK's marker importer and refresher at commit 889eee29, and the MITRE schemas |
| Libraries | The sources of `blst` 0.3.17 and `reed-solomon-erasure` 6.0.0 |
| `fsync` | Linux's known behaviour after a write-back error. No failing disk was used |

## Faults, all fixed

| Subject | Fault | Effect |
| --- | --- | --- |
| NMEA | The crate refused a GGA with fix quality 9, NovAtel's value for SBAS | No height |
| NMEA | It refused an RMC with an odd magnetic variation, a field that is not used | No date, so no fix at all |
| NMEA | It refused sentences over 102 bytes, and took the first two digits of a latitude as degrees | A lost sentence, or `804.1305` read as 80 degrees |
| NMEA | GNS was not read | No height or no fix from a receiver that sends it instead of GGA |
| NMEA | A ZDA whose time lay between two epochs became an epoch without a fix | A false "no fix" |
| gpsd | TPV reports of all devices went into one epoch | Two receivers' positions mixed |
| gpsd | Status 7, which gpsd also gives to a position entered by hand, was a fix | A position that is not measured shown as live |
| gpsd | A gpsd without a receiver is silent, and so was the node | No hint of the cause |
| MAVLink | Fix type 8 is PPP in the specification and "extrapolated" in PX4, which sends it unchanged. Type 7 is a fixed position | Both counted as 3D fixes |
| KML | Extended data was not read | A converted agency file lost its name and its mapping time |
| `fsync` | A starting node only synced the counter copy that it had read. After a failed sync the page is clean, so nothing is written | The next store could overwrite the only durable copy |
| Sockets | `SO_BINDTODEVICE` and multicast memberships hold an interface index | A replugged radio stayed unusable until a restart. The new test fails on the earlier build |
| Alerts | Only the end of a crew's predicted path was tested | No early alert for an engine that would cross a narrow part of the fire |
| systemd | `ExecReload` used `/bin/kill`, which a minimal Debian lacks | No reload after a key rotation |

## Keeping or replacing the NMEA crate

`firemesh inspect nmea` was compared with gpsd's expected output for the 123 logs that hold GGA or RMC, in which gpsd
finds 3,279 measured fixes.

| Option | Fixes missed | Logs with no fix |
| --- | --- | --- |
| The crate | 37 | 2 |
| Rewriting sentences so that the crate accepts them | not built: it needs the same field splitting | |
| Parsing only the fields in use, in about 150 lines. Chosen | 20 | 0 |

The remaining misses that were inspected are epochs that only a GLL reports, or that lack a date. Two logs differ from gpsd
in position by over 0.00001 degrees, because their sentences give different positions for one time. The parser also finds
93 fixes that gpsd does not report as measured. Of those, 70 are from one timing receiver whose GNS says
"autonomous" while gpsd reports status 7.

## Several receivers on one gpsd

| Option | Result |
| --- | --- |
| Change to any device that has a fix | Rejected without a test: gpsd may also serve a remote receiver, whose position would be signed whenever the unit's own loses its fix |
| Refuse to read until `device` is set | Rejected: a vehicle with two good receivers would have no position |
| Read the first with a 3D fix until gpsd closes it, warn, and offer `device` | Chosen |

The first test with two gpsfake receivers passed on the faulty build, because one receiver always reported first.
The receivers now miss different epochs.

## Checked, with no mismatch

- **MAVLink.** The units, signs and flags of the four messages, and ArduPilot's sign of `alt_ellipsoid`. A node read
  pymavlink's version 1, version 2 and signed frames on a pseudo-terminal, between junk and another dialect's messages.
- **Cursor-on-Target.** ATAK greys a marker 1.5 times `stale - start` after its arrival, so equal values grey it at once.
- **blst.** The pointer lists that end in null, a Miller loop of zero pairs, the default of `blst_fp12`, scalars of any length
  and alignment, and the decoder that accepts a compressed prefix. `blst_p1_mult` and `blst_p2_mult` use an endomorphism that
  is valid only in the subgroup, and each caller passes a hashed point, the generator or a checked key. `blst_p2s_add` takes up
  to 144 KiB of stack, and no thread has less than the default.
- **GF(256).** `div` panics on a zero divisor, and the slice functions on unequal lengths. The decoder divides only by a
  pivot, and passes equal lengths.
- **Files as people save them.** Of 194 variants of a unit list, a configuration, a scenario, two perimeters and a log, 148
  gave the clean file's result and 46 were refused with a message. None was misread.

## Left as it is

- ADSB_VEHICLE defines values for "unknown". The node sends zero with the flag clear, because ArduPilot takes them literally.
- With three satellites a receiver reports an assumed height. The satellite count cannot reveal this: several logs have
  counts of 0 to 2 with a good fix. The height is used.
- gpsd's manual asks for three 3D fixes before its time is believed, so a receiver that never has one gives no position through gpsd.

## The node with every output on

`benchmarks/outputs.py` ran nine times on a machine that was shared with builds and simulations. It now fails a run in
which the measured node shows fewer than 594 live units at any sample.

| Runs | Fewest live units | Share of a core | Peak memory (MiB) |
| --- | --- | --- | --- |
| 3 valid | 600 in each | 5.1, 5.7 and 5.7% | 42.9, 40.9 and 41.3 |
| 6 invalid | 1 to 528 | 4.4 to 6.2% | 42.5 to 56.6 |

All three runs at normal priority were invalid. The other six ran at a raised priority. Two of the valid runs had late
pairs: 0.75% and 0.08%. Memory is highest in a congested mesh, where one node reached 58.9 MiB.

## Summary

| Subject | Compared with | Result |
| --- | --- | --- |
| blst 0.3.17 | Its C source for pointer lists, empty and one-point inputs, aliasing and scalar arithmetic | No mismatch. |
| Key sums in vector registers | blst's sums, and bounds on every limb, in [a separate review](vector-arithmetic-review.md) | No wrong sum. One fault in memory use is fixed. |
| Aggregate signature, bundles, proofs | The conditions and the argument in [Cryptography](../docs/cryptography.md) | Each condition is enforced where the page says. |
| Erasure code | reed-solomon-erasure 6.0.0's slice functions, and the decoder's window arithmetic | No mismatch. |
| State files | The order of write, `fdatasync`, rename and directory `fsync`, and Linux's behaviour after a failed sync | One fault is fixed. No failing disk was used. |
| NMEA | gpsd's driver and 123 of its test logs. The standard was not available. | Five faults are fixed, among them fix quality 9 and GNS. The parser misses 20 of gpsd's 3,279 measured fixes. |
| gpsd | Its manual and source, and a running gpsd 3.22 | Three faults are fixed. A node reads one device, and a position entered by hand is no fix. |
| MAVLink | `common.xml` and `standard.xml`, the senders of PX4 and ArduPilot, and pymavlink's frames | One fault is fixed: a fixed position and PX4's extrapolated one are no fixes. |
| Cursor-on-Target | The MITRE schemas and ATAK's source, but no running ATAK | No mismatch. |
