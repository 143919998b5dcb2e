# The plan, its ranges, and starting without one

Methods and caveats are in [rotating-uplink.md](rotating-uplink.md).

## Rotation

A unit is preferred in one round of three, by its index. That needs no memory of earlier plans, so a node that has
just started computes the same plan as any other. Greedy choice gave 8 or 9 members, and replacing two members by one
where that covers as much gave 7 or 8.

## Starting

| Option | Result |
| --- | --- |
| Each node acts on its own first plan | 34 to 58 members in a cold start, and pulls took 35% of the channel |
| A node declines until it knows 70% of the units that it overhears | Calm starts worked. In `power-on-600`, others' plans had drones that declined, and 4 to 7 members served where 8 were needed |
| Until then, the drones that are first by rendezvous hash forward | Without them, `ip-radio` had 0.7 to 4.1 million late pairs, against 0.4 to 1.1 million |
| Crews that fill the channel yield as soon as they hear a drone forward | `power-on` 96,000-356,000 late, against 349,000-580,000 |

A restarted node has few surveys for 32 s. Its ranges then differed by one step, and so did half of its plan. Digests
now carry the sender's ranges, which such a node adopts.

## Ranges

The longest overheard link was the first estimate. Seven false two-byte frames a second then made 18% of the pairs
late. A range now comes from signed frames. Where there are none, it is the distance that best divides the units
that are consistently overheard from those that are not. A rogue that sends most names all the time can still
inflate the range between crews.

## Terrain

With 30% of the links blocked, covering every unit takes 18 or 19 members. The stream times 18 members times 1.9 for repeats is 60% of the channel before overhead
and uplinks, and the surveys that the plan needs arrive after the warm-up has ended. A smaller cover needs either
all drones as candidates in each round, which ends the rotation, or a search that small differences in the picture
would derail. [The search for forwarders](forwarder-search.md) tried both.
