# Several retired devices drew an answer from every neighbour

- **Found by** traces of `crash-600` and seed 3 of the sweep. Single records took 10 to 25% of the channel after ten rotations, and half of a slow channel for a second.
- **Cause.** A node counted only overheard answers to the last requester. With several, none matched, so its probability of answering rose to 1. It also drew for each of the five requests in a fallback window.
- **Fix.** Each retired unit has its own probability, which its overheard answers reset. A node draws once in 0.5 s, and less often under congestion. A node without a picture counts the senders that it hears.
- **Result.** `crash-600` went from 194 late pairs to 0, and seed 3 of the sweep from 262 to 0. Those are the traced seeds. Three other seeds of the rotation alone had none before.
- **Cost.** Under congestion a retired device can need 10 s for each attempt to learn of its retirement.
- **Tests.** `a_retired_key_gets_one_answer_in_a_fallback_window_and_fewer_under_congestion`, `a_listener_answers_only_the_retired_key_whose_answers_it_does_not_overhear`.
