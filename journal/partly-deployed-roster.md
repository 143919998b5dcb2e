# Ten running units of a 600-unit roster were late

Found by model-written cases on real nodes: 3.6 s on unchanging lossless links, and 4 to 5 s for a vehicle that changes neighbours.

**Cause.** The cadence and every budget followed the roster. Ten units signed only every 2 s on an idle channel, which left no time for one repair.

**Fix.** They follow an estimate: four times the units heard in 15 minutes, up to the roster. Units out of reach share the channel, so the whole
roster counts while a node is joining or alone, and congestion doubles the factor in each round. Where a quarter of the roster is heard, nothing changes.

**Cost.** Eight crews of 600 take 10.6% of the channel and not 4.5%. Their longest latency in `sim` fell from 3.1 to 1.1 s.

**Failed attempt.** Counting the whole roster for a minute after any congestion. The case then still failed once in three runs on a busy machine.

**Test.** `eight_of_600_units_keep_the_deadline`.
