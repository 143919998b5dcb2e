# A node without GNSS never heard a lone unit

Found by a model that did not write the code: a command post never showed the only crew near it, and two crews never met through it. The same
cause made `cold_start_shows_nothing_until_the_first_valid_fix` take 3.69 s once.

**Cause.** Only a node with neighbours in its picture volunteered a digest. A lone unit therefore never gave the time, and a node without a position never
became known as a collector. A node's first fix then waited for a second epoch, and for the hop key check of up to 3.2 s, which needs the time.

**Fix.** From 4 s after its start, a node with no neighbour in its picture volunteers too when it overhears an unconnected unit, with a probability
of one in the number of units that it overhears. A chain of three such nodes was still 5 s behind, since each only answered pulls. So one that is
asked for a bundle on a calm channel now forwards for ten rounds.

**Cost.** 1 to 3% of the airtime while 70 of 600 units have no fix.

**Still open.** `no-gnss-at-boot`, in which half the drones have no fix on a 250 kbit/s channel, is late in 0.01 to 0.24% of its pairs over six seeds.
It was 9% under `aggregate`, and up to 0.67% before the forwarding. No plan can cover or use a node whose position is unknown.

**Tests.** `nodes_without_gnss_hear_a_lone_unit_and_join_two` and `first_fix_beside_a_lone_unit_is_shown_within_a_second`.
