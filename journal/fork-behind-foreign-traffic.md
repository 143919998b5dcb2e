# A fork stays unmarked while other traffic holds the radio's queue (open)

- **Found by** a model tester, on real processes: 13 crews, 300 kbit/s, 40% loss, a queue of 500 ms, and a clone beside two nodes during a partition of 13 s.
- **Symptom.** No node marked the key within 35 s of the heal, in five runs of five. When the traffic ended 15 s after the heal, all had marked it 6 to 9 s later.
- **Earlier builds** missed the 10 s too. 9c2d95d marked it at all or nearly all nodes in three runs of five, mostly late.
- **Cause.** Not traced. The [cap on a constant delay](constant-delay-throttled-small-fleets.md) counts the rest of that queue as congestion, which raises the price of coverages and tips.
- **Not tried.** Without the cap, a fleet keeps a full buffer full. No test shows this case.
