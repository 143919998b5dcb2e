# Real-process tests that failed now and then

A model repeated each suite on five cores of a machine with a load average over 100, several suites at once. A stall stopped a suite's processes with `SIGSTOP`, every 3 to 6 s.

## Causes that are fixed

| Failure | Cause | Change |
| --- | --- | --- |
| A restarted node trusts a revoked unit | [Two tests had one address](submit-confirmed-before-the-store.md#a-later-failure-was-the-tests) | A /16 subnet for each test process |
| pymavlink's altitude is 1 mm off, in 1 of 4 runs | The node read its clock twice for one message, and took the difference for a climb between the estimate and the fix | One reading. With a sleep of 2 ms between the two, the test failed before and passes now. |
| A restarted machine has other API ports, or its nodes never come up | The test restarted it without waiting for its killed nodes, which hold their ports and directory locks. This is inferred. | The test waits for their exit |
| Missed deadlines, mostly in verification | Other programs starve the nodes, which lower their own priority | [CI has two stages](ci-time.md#two-stages-again) |

## Runs

| Suite | Condition | Passed | Failures |
| --- | --- | --- | --- |
| Map | No stalls, or stalls of up to 0.7 or 1.5 s | 6 of 6 | Two more runs were cut off after 54 and 53 tests, none failed |
| Map | Stalls of up to 2 s | 1 of 2 | The banner's "3.x s" lasts for 1 s |
| Field tests | No stalls | 13 of 13 | |
| Field tests | Stalls of up to 0.5 s | 0 of 4 | `SIGSTOP` itself interrupts two tests' `recv`. Once a unit turned stale. |
| `run.rs` | Beside two runs of the field tests, in one scheduling group | 1 of 8 | Starved nodes, and the restarted machine |
| `run.rs` | The same, with stalls of up to 0.5 s | 0 of 8 | Also the harness's lag |
| `run.rs` | In its own scheduling group | 22 of 22 | The last 16 with the wait for the nodes' exit |
| API, daemon, idle CoT clients | Stalls of up to 0.5 s | 2 of 2 each | |
| Stalled CoT client | Stalls of up to 0.5 s | 0 of 2 | Under 55 events in 60 s |
| Backhaul, black box, UDP radio | No stalls | 10 of 10, 5 of 5, 4 of 4 | |
| The UDP radio's two lossy hops | No stalls | 80 of 80 | |
| Field clients | No stalls | 3 of 4, and 3 of 3 with the fix | pymavlink |
| Demo | Beside two runs of the map's tests | 5 of 6 | 29% late, mostly in verification |

## What remains

A run is invalid once its harness lags by 250 ms. So a host that stops the machine for that long during `run.rs` or the demo, about 90 s in all, still fails CI.
