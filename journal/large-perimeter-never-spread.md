# A large perimeter never crossed a slow channel

Found by a model that did not write the code, on real processes. On 217 kbit/s with 40% loss, 1 of 40 nodes had an 11 kB perimeter after 60 s.

**Cause.** A holder queued all 16 fragments at once, they expired before its budget had sent them, and each answer began again with the first.
A listener kept one sender's fragments for 10 s, and never combined senders.

**Fix.** Fragments are kept across gaps and combined across senders. A mixed record that is invalid blames nobody, and the holder's own fragments are then
requested. A request names up to 12 missing fragments. A holder sends one fragment at a time at 7% of the channel, without repeats, and holders that hear each other take turns.
The node that takes a submission also pushes its certificates itself, whether or not it is a member.

**Failed attempts.** Without named fragments each loss cost another whole cycle. With the usual repeats, slow receipts tripled every fragment, and updates were late.

**Cost.** That channel needs about 35 s, and is 10 points fuller meanwhile. In a model of it, half of the runs had one or two seconds in which some entry was 3.5 s old.

**Test.** `another_holder_completes_a_perimeter_after_a_gap_with_only_the_missing_fragments`.
