# Bursts that hit each node at another time cut a chain

Open. Found with real processes by a model tester. Each of 5 or 6 crews in a chain was deaf for 400 ms of every second, each 330 ms after the previous one.
The ends were up to 27 s old, or never heard in 55 s. The same bursts at all nodes together made no update late.

**Cause.** There are two.

- `PushAudit` counts each push that a burst hid as a false claim, so an honest neighbour becomes a suspect. `Puller::choose_holder` asks no suspect while a reliable
  neighbour is heard, although in a chain that one is on the other side and lacks the item.
- A pull needs a digest, a request and an answer, so both nodes must hear. That holds for 270 ms of each second. A hop can take a whole period, and a bundle lives 2.6 s.

**Failed attempts.** The longest wait in six runs of 30 s in virtual time, on chains of 5 and 6 with two patterns of bursts:

| Change | Longest wait | Runs with a late update |
| --- | --- | --- |
| None | 22.5 s | 6 |
| No limit on unanswered requests | 24 s | 5 |
| No budget for requests | 22.5 s | 6 |
| No budget for answers | 25.5 s | 5 |
| No item is doubtful, so a suspect is asked if no other has it | 9 s | 5 |
| No push audit | 6.5 s | 4 |
| No push audit, and no limit on unanswered requests | 6.5 s | 3 |

None meets the deadline. The last three remove defences against blackholes and false listings, and would change ordinary runs with loss, so none was kept.

**Tests.** `a_chain_keeps_the_deadline_under_staggered_bursts` is an expected failure. `a_chain_keeps_the_deadline_under_common_bursts` is its control.
