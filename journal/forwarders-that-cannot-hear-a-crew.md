# A crew that no forwarder could hear was cut off

Found on real processes by a model that did not write the code.

- **Symptom:** A crew heard three drones that could not hear it, and had a lossless two-way link to another crew. None of its updates reached the drones or the post in 60 s.
- **Cause:** An origin tags a forwarder that it hears, and remembers only the last one that did not answer. Drones report no unheard crews, so the link model never learns.
  The other crew overheard each uplink, but a node that is no forwarder adopts only untagged ones.
- **Fix:** After three successive runs, over 5 s, without an acknowledgement or a bundle, the origin adds an untagged copy to each repeat (U12). Any node that overhears it bundles the run.
  That needs no link back, so it also serves a crew whose only listener it does not hear. Eight successive acknowledgements end it.
- **A failed attempt:** The first version required a fresh picture. In a small fleet the crew's own late run made the picture stale, and the copies stopped for 4 s in every 8.
- **Tests:** `a_crew_that_no_forwarder_hears_keeps_the_deadline`, and those of `uplink_fallback.rs`. On real processes no pair was late from 15 s on, at 0 and 30% loss.
- **Cost:** That crew's repeats double, and its updates take about 1.7 s.
- **What remains:** The crew is missing for the first 6 s. Runs do not count in a sparse mesh, above 60% loss, or while a full channel may explain the loss, because copies would then raise the load.
  Nor do they among 200 known units or more, so the bug is open there. Without that limit the copies began at several nodes of `hard-heal-600`, whose seed 1 then had 75,421 late pairs, against 35,324 with 0.5.0.
  One seed cannot tell that from noise, and no more were run. `crash-600` kept its zero with two such nodes.
