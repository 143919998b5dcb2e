# The size of time, reconciliation and forks

The aim was 4,200 lines for the three, half of an estimate of 8,400 for version 0.3.0. **It is missed: they have 8,487.**

## Method

Lines of the files below, with comments and blank lines, up to a file's `mod tests`. Files with `tests` in their path count nothing. The hop key schedule, the hold-back after a restart,
the history's storage, the ledger and the proofs' encoding are left out at every version. The files behind the estimate were not recorded, so those of 95abf6d are chosen here by the same jobs.

| Mechanism | Files now | Files at 95abf6d, in `firemesh-proto` |
| --- | --- | --- |
| Time | `firemesh-clock`; `time_challenge*`, `time_evidence`, `no_time_notices`, `wrapped_heads`, `age_offsets`, `time_events` | `*clock`, `time_*`, `*_time`, `live_*`, `shifted_*`, `no_time_notices` |
| Reconciliation | `firemesh-sync`; `tasks/sync`, `sync_frame`, `summaries` | `synchronizer`, `key_spread` and their modules; `records`, `record`, `record_push`, `key_request*`, `introduction`, `suppression`, `assemblies`, `announced_perimeter`, `retirement_gate` |
| Forks | `tasks/forks`, `stored_spans`, `fingerprints`, `inventory`, `coverage*`, `reload_queue` | `fork_search` and its modules; `stored_spans`, `tip_digests`, `inventory`, `coverage` |

| | Time | Reconciliation | Forks | All | Without comments and blank lines |
| --- | --- | --- | --- | --- | --- |
| 95abf6d (0.3.0) | 2,581 | 3,031 | 1,948 | 7,560 | 6,177 |
| 2de1f528 (0.4.0) | 2,229 | 3,667 | 2,061 | 7,957 | 6,484 |
| 7163d206 | 2,389 | 3,808 | 2,290 | 8,487 | 6,918 |

The growth since 0.4.0 is mostly [the audit of evicted history](history-beyond-memory.md), the reports under retired keys, which are now in `wrapped_heads`, and [each task's list of parts](protocol-crates.md#the-tasks-access-to-the-state).

## What could be deleted

| Search | Found |
| --- | --- |
| Five or more repeated lines, also under other names | None in `firemesh-clock`, `firemesh-sync`, `tasks/sync` or `tasks/forks` beyond lists of constants, imports and test setup |
| Public items that no code reads | Six functions and a field in the protocol's crates, about 50 lines, which are deleted. One was in these files |
| One decision in two places | Items with an age offset and reports had a path each, on the radio and again on the backhaul. They now share one |

A model read the clock, the audit and about half of the exchange, and found rules that each answer a different fault. In the audit, the 440 lines of `notices`, `backoff` and `request_log` mostly ration airtime and choose who publishes.
Halving the code therefore means dropping rules, which changes every run. That was not tried.
