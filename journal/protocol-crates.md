# One crate for each mechanism

## The problem

`firemesh-proto` had 26,000 lines. `Replica` had 22 public fields, and held the clocks, the hop key schedule and the spreading of
records beside the picture. A time correction edited the picture, the hop keys and the own log in place. One file held every
parameter. No mechanism could be replaced without reading all of them, and a second link had nowhere to go.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How a time correction reaches the picture | The clock calls the picture through a trait, or returns events | Events. The clock never reads the picture, so applying them afterwards changes nothing, and the clock depends on `firemesh-types` alone. |
| Who holds the hop keys | The replica with the whole schedule, or the link | The replica unwraps keys, and each link schedules them. The schedule counts the frames of one radio, so two links cannot share it. |
| Outputs | One enum below all crates, or one for each | One each, which `firemesh-proto` merges and labels with the link. The shared enum would have let the replica transmit. |
| The live path's tasks | Narrow arguments for each now, or at their replacement | At their replacement. They use 3 to 20 parts of the context each, and all are to be rewritten. |

## The test

The records of 23 simulations are byte for byte those of 95abf6d: the 16 scenarios in `scenarios/defences`, `demo-60`, five regressions with restarts, forks and
revocations, and 14 s of `ip-wifi-600`. That needed two things. All crates draw from one random generator, in the same order. And the hop key's feed event is
drained before the own log is polled.

The simulator gives no node a wrong GNSS time, so the records do not cover corrections. The 129 tests of time in `firemesh-proto` do.

## The tasks' access to the state

The tasks were not all replaced, so 33 modules still changed one `Context`. Four branches were editing their bodies, which ruled out rewriting each access.

| Option | Result |
| --- | --- |
| An argument for each part | Reasoned: up to 14 arguments, and a change to every function and call |
| One owned type, with tasks generic over their permissions | Reasoned: no call changes, but all tasks still get the same value mutably, and become generic code that `firemesh-proto` compiles |
| Marker types, and a cast between them | Needs `unsafe` |
| A struct of references for each task | Chosen. Bodies and signatures stay, and only calls between modules change |

The lists were derived from each module's uses and the compiler's errors. They have 1 to 14 of the 15 parts, and the median module writes 3. The replica is written by 17 modules of 33, and the link by 15.
`intake` writes the most, 12, because it calls `acceptance`. The records of 27 simulations stayed identical: the defences, five regressions, the backhaul, two radios, and 20 s each of `incident-600` and `ip-rogues-600`.

Admission and the scheduler are not in `firemesh-link`, because they use the live path's congestion and forwarder sets.
