# A member's first copies waited behind parity and records

- **Found by:** traces of `hard-heal-600` and `rogues-600`. A member got a turn every 100 to 200 ms, and first sent some bundles at an age of 2 s.
- **Cause:** Parity went first after 220 ms, so it covered one or two frames and was as long as they were. Once a proof had been queued, every record and notice went before
  bundles until none was left. Other records went before bundles of up to 0.5 s.
- **Fix:** Parity waits 12 channel delays longer. The precedence of a proof ends with that proof, and records go only before bundles of under 0.2 s.
- **Cost:** On a busy channel, a listener that lost a frame gets parity up to a second later, and a member with waiting bundles sends one frame of records a second.
- **Tests:** `parity_waits_for_new_bundles_while_frames_wait_for_the_air`, `only_a_pending_proof_goes_before_a_bundle_that_has_waited`.

This reduces the late pairs and does not end them. [The search for slack](slack-for-the-deadline.md) has the figures.
