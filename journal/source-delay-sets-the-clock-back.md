# A source's delay set the clock back

Found by models that did not write the code, with gpsd at 9,600 baud. The node's ages read 0.85 s too low, and it dropped its peers' updates
as from the future.

**Cause.** The clock took an epoch's arrival as its time, and nothing compared it with the peers' signed times.

**Fix.** `NodeClock` follows the majority of the neighbours' signed times, by up to 1.5 s ahead of the receiver. One neighbour needs a second
unit's early fix, unless no second unit is heard. A follower names its time as its neighbours', so it cannot echo. Where most nodes are
late, they hold an early run until its slot is next, unless their system clock confirms their receiver.

That was not enough for the prompt node of a late majority: on an IP radio it took the others' lag for a queue, and sent two frames a
second. A receipt now bounds a broadcast's wait by its round trip. Moving a quarter of the excess each time took 25 s; two receipts now move all of it.
One peer's receipts come only once in many rounds, so the first lag of 200 ms or more also applies to the other peers, until their frames show a lower one.

A follower gives its correction up after 2 s behind a majority. With 7 s, random mixes of faults took up to 14.5 s to end.

**Regression**, found with real processes by a model that did not write the code. One unit that was 1.3 s ahead moved three correct ones in turn,
which then kept each other's error. Now followers support a correction only if the system clock does.

**Failed attempt**, found the same way: letting the receiver and the system clock outvote one neighbour. A node whose system clock was set from its
late source then did not hear its only peer. A node with a right clock beside a unit 1.3 s ahead gets the same inputs as a node whose receiver and
system clock are 1.3 s late beside a right unit. The first must keep its time and the second must follow. So it follows, which at worst overstates ages.

**Cost.** A boot signs no slot that began within 1.9 s of its start, not 0.4 s, because the earlier boot may have been 1.5 s ahead of the same receiver.
A receiver that is up to 1.5 s ahead from its start looks like a prompt one among late ones, so nodes whose system clocks are off accept it.

[Ages in the first seconds](late-source-lowered-ages-at-a-start.md) needed another fix.

**Tests.** `firemesh-proto/tests/time/delays.rs` and `random_faults.rs`.
