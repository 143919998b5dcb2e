# A link that comes up between two groups

**Problem.** At 7c6b2ce, seed 1 of `wifi-60` has 13 late pairs, by up to 123 ms, and CI requires none. Three crews are cut off until a drone comes into range at about 13 s. The surveys still report that link as blocked, so no plan uses it.
The drone forwards for a while, is off duty in one round, and holds a bundle that no listener requests. It is a brief form of the known issue "One link between two groups".

**It is no regression in rate.** Of seeds 9 to 28, the same two are late at 55ba2a2 and at 7c6b2ce, with 1,158 and 2,859 pairs. Seed 8 is late in both. About one seed in seven is late, so any change of the protocol can flip seed 1.

**Wrong guess.** The drone sends nine requests that draw no answer, and a blocked link raises an answer's cost. Exempting it changed nothing, because that item was not a live one.

| Option | Seed 1 | Late seeds of 9 to 28, and pairs | Of 29 to 48 |
| --- | --- | --- | --- |
| Unchanged | 13 | 2, 2,859 | 3, 336 |
| Push at once what a member sends over a blocked link, if the two have no member in common | 0 | 3, 4,712 | Not run |
| Push what has come only over blocked links, once a member's digest lacks it after 600 ms | 0 | 2, 5,937 | 4, 390 |

**Decision.** Neither is merged. Both repair the seed that they were made for, and gain nothing on the others. In seed 18, four crews are up to 8.7 s late, although a crew outside their group receives their bundles.
A general repair must cover that case, which was not traced further.
