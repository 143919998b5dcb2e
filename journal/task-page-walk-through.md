# Following the task pages and the formats as written

## Problem

A page that its author has run can still depend on what the author knows. So a reader who had not written the task pages followed them. It was a model, and knew the protocol's source.
It had written [Formats](../docs/formats.md), and checked that page against real traffic. No person has tried either.

## The task pages

A script ran each command block of the four exercise pages in one shell, in an empty home directory and its own network namespace. It replaced only `EMERGENCY_ID`, `ORDER_ID` and `KEY`.
[Radio settings](../docs/radios-and-hardware.md) ran between two namespaces on a veth pair, with pseudo-terminals as the receivers.

| Run | Pages | Result |
| --- | --- | --- |
| 1 | The first draft, all five | Every block ran from the repository. The faults below appeared. |
| 2 | The same four exercise pages again, because the script failed to read the corrected ones | The same. Chromium showed that the post's map asks for a token, and accepts the display's. |
| 3 | The corrected exercise pages | Every block ran, and the alert log had only the emergency. |
| 4 | The same with 0.4.0 | The same. |
| 5 | All five with the final code, at a load average of about 70, and three nodes on a bridge for the radio's page | One command failed: the crew acknowledged an order that had not reached it yet. |
| 6 | The exercise pages, with a wait after that order | Every block ran. |

| Fault | Correction |
| --- | --- |
| The package installs the receiver script without its execute bit | The pages run it with `python3` |
| Setting units on duty before they report raised three false `overdue` alerts | The state is set once they are `live` |
| A copy of a recovered device's state directory cannot be exported alone | The page names the three other files |
| Two nodes both warn of `few neighbours`, and show no count for the first seconds | The check uses three, after 20 s |
| The distance at which `fleet` warns of loss, 50%, was given as the range for `plan`, which assumes none | The range is where the loss starts to rise |
| An order was acknowledged within milliseconds of being sent | A wait of 3 s, as after the other messages |
| `openssl`, a `cd`, the end of the exercise and the alerts of a backhaul outage were not stated | Stated |

Not followed: installing the package, the steps "in the field", and the range measurement, since the test's kernel had no `netem`.

## The formats

A Python decoder of 256 lines, which shares no code with firemesh, read 7,607 frames and the files of eight real nodes at 30% loss. They had a partition, an emergency, a perimeter, a late enrolment, a clone and a revocation.
It needed no correction of the page. The counts below are of its first run. A second, with the final code, read 6,874 frames without an error, three of them requests for heads.

| Checked | Count |
| --- | --- |
| Datagrams decrypted, with hop keys that it unwrapped itself | All |
| Broadcast signatures; tokens; uplink tags; request and time answer tags | 4,060; 6,330; 1,270; all |
| Checkpoints, from update hashes that it computed | 47 equal. One differed, of the cloned key |
| Fingerprint groups; inventories' hashes; parity frames | 87; the first 5; the first 50 |
| Summaries' checksums of the certificates | 2,689 |
| In run 4's files: the export's sections and signature; message ids and bodies, of 8 of the 11 kinds; copies in `state/picture` | 24; 29; 12 |

It did not check the aggregate signature, acknowledgements, receiver tags, proofs of work, receipts in runs, age offsets or the backhaul.
The [rules](../docs/protocol.md) were compared with the source by reading alone, and nobody has implemented them from the text.
