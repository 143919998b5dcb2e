# Scenarios that must fail without a defence

Three rows of `tools/remove_defences.py` no longer told a build with the defence from one without. The protocol had gained
other ways to cope. All figures are from `sim`, and count the seeds with a violation.

| Scenario | Variant | With the defence | Without |
| --- | --- | --- | --- |
| `spoofed-flood` | one flooder | 0 of 1 | 0 of 4 |
| | one on each side, **in use** | 0 of 3 | 3 of 3 |
| `leech` | 2.5 Mbit/s | 0 of 1 | 0 of 4 |
| | 1 Mbit/s | 0 of 3 | 1 of 3 |
| | 850 kbit/s | 0 of 6 | 5 of 6 |
| | 750 kbit/s | 4 of 6 | 6 of 6 |
| `leech`, after later limits on futile pulls and volunteers | 850 kbit/s | 0 of 3 | 0 of 3 |
| | 600 kbit/s | 0 of 6 | 3 of 6 |
| | 400 kbit/s, **in use** | 0 of 6 | 6 of 6 |
| `pollute` | no reaction to corrupt streams | 0 of 1 | 0 of 4 |
| | no signature check, 60 s, **in use** | 0 of 6 | 3 of 6 |
| `missed-hop-key` | no key requests | 0 of 1 | 0 of 4 |

At 2.5 Mbit/s, 36 nodes have so much spare airtime that the budgets are not needed.
Without the signature check, `pollute` mostly frames honest keys, so its row expects accountability to break, not authenticity.
Key requests are not the only way to a missed key, since pulls work in the fallback windows too. That row now removes the windows.
Any change to the protocol reshuffles a run, so the script sums three seeds.

## Corrections to the harness

- **A forked branch travels in signed frames.** A listener that had seen junk in the rogue's name dropped its unsigned frames,
  while the harness recorded both branches as delivered. The checker then demanded a proof that nobody could make.
- **A random equivocator starts 2 s before any revocation in its group**, at the latest. A revocation takes rogues first, and a revoked
  unit makes no updates, so sweep seeds 1016 and 1380 were incomplete.
- **The generator drops an event whose whole group is revoked or down**, as in seed 1288.

The last two draw no random numbers, so other seeds keep their scenarios.
