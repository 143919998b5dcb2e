# Connected crews saw nothing among ridges

Found in simulation by a model that did not write the code. It is fixed in part.

- **Symptom:** In 500 units among ridges on a full channel, two connected crews never saw most units. Six units show it too, if a crew hears only one other crew and the channel's delay reads as congestion.
- **Causes:** A link counts as unheard only after that unit's runs have arrived, and such a crew gets none. So the set went on covering it with drones that it cannot hear. Volunteers bridge that gap only without congestion.
  And a crew that the set does select yields to any drone that it hears under overload.
- **Fix:** After 10 s in that state the crew's link report lists the units that it hears (F12), in every run until bundles arrive. The list has the crew's own id, which marks it as inverted. A listed crew does not yield.
- **Failed attempts:** Reporting the silent drones in range needs their positions, which a crew that is blind from its start lacks. Reverting to an ordinary report after 60 s made a crew with few links blind again.
- **Tests:** Those of `uncovered_crews.rs`.

Late pairs among the ridges, with a deadline of 30 s beyond 1.5 km. These runs also had the untagged copies of U12, which fleets of that size now lack.

| Seed | Far, 0.5.0 | Far, now | Near, 0.5.0 | Near, now |
| --- | --- | --- | --- | --- |
| 1 | 62,247 | 104 | 59,420 | 97,112 |
| 2 | 734 | 934 | 44,526 | 42,098 |

- **Cost:** Each such crew can add a forwarder to a full channel, which may be why more near pairs were late on seed 1. An insider can now make one neighbour of its choice forward. Its health report lists no unheard units meanwhile.
- **What remains:** The remaining far pairs were not traced. With 600 ms of jitter in a small fleet, the crew's picture was still up to a minute old. A long-range unit never inverts its report.
