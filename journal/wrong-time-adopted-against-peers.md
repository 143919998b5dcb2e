# A wrong time was adopted against all peers

Listed by a model from the threat model, and shown with real processes by models that did not write the code. After 5 s a node followed its
receiver anywhere. Set back, its own sequence number decreased. Set ahead, it signed slots that nobody accepted, and fell silent when they came.

**Fix.** A step needs more votes than the peers that still share the node's time. The receiver has one, and so has the system clock at boot. A
node whose receiver disagrees says so in its frames, so that a fleet can step together and no single peer can hold it back. Replays of a
unit that has shared the time do not count. A node checks up to 20 stale broadcasts a second for their time.
It no longer recruits a sender with another time, nor takes its frames for a full channel, which had delayed the other nodes by 5 s.

A node that no peer has agreed with, and that is outvoted, signs nothing. That also protects a key whose counter is lost while its time is behind.
It sends digests meanwhile, so that replays cannot stop two neighbours. `Signer` retires a wrong time's reservation only as far as it was signed.

**Still open.** A node that hears no peer gets the same inputs with a wrong receiver and a right system clock as with a right receiver and a wrong
system clock. In the second case it must sign, because a jammed unit that hears nobody can still be heard. So it signs in both, and a signed slot
stays retired. Slots that it signed twice mark it only if their second updates reach a holder of the first. Rejoining alone does not cause that
in `node_that_signed_slots_twice_while_isolated_is_not_marked`.

**Tests.** `firemesh-proto/tests/time/jumps.rs`, and `slots_that_a_wrong_clock_reserved_and_did_not_sign_stay_free`.
