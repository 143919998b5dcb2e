# `informational` hid missed deadlines

**Found** by a model that reviewed the tests, and ran their scenarios without that key.

| Use | What it hid | Now |
| --- | --- | --- |
| `catch_up.rs` | In nine runs, 16 to 84% of the pairs were late, and silent units missed their 10 s in each. No known issue said so. | The key is gone. Any other clause fails, and the two are a known issue with an expected failure. |
| `overload.rs` | Only late pairs after the recovery had a limit. Silent units missed their 10 s in every seed without drones, and on the chain of 60. | The key is gone. Each test names the clauses that its overload may violate. |
| `grounded-600`, `mutual-aid-600` | Nothing from CI, which limits each clause. But `sim` exited 0 with millions of late pairs. | The key is gone, and both exit 1. |
| `.ci/checks/blackbox` | Nothing: it accepts 0.3% of two checks, as a known issue says. | Unchanged. |

**Open.** The missed deadlines are not fixed. While an overload lasts, their number has a limit only in `a_chain_on_a_slow_channel_keeps_the_deadlines_through_restarts`, the expected failure.
