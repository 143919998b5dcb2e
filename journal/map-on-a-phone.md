# The map on a phone

**Acknowledgements.** A tap moved the alert to the end at once, so the second tap of a double tap hit the next alert. Delaying the move
is not enough: an alert that ends or begins also shifts the rows. So a check mark ignores taps for 0.7 s after it was tapped or has
moved over 20 px on the screen. Comparing list indexes was rejected, because scroll anchoring keeps a row still while its index changes.

**Voice read-out.** Refreshing it slowly would still change it in the middle of a reading. It is held until the user asks, and states
its age and how far the unit has moved, so that it cannot pass for current.

**USNG.** The map has no run-time dependency and no build step, so the node converts with the `geoconvert` crate. Against
GeographicLib's `GeoConvert` on 1,036,800 points around every whole degree, it panicked on all 1,440 points of the equator, and gave
about 6,500 points on other band boundaries to the southern band. Adding 1e-9° to the latitude fixed both. Between 80° S and 84° N,
120 points then differ; those inspected are 1 m apart, where the offset crosses a metre.

**Callsigns.** An ellipsis anywhere hides some difference, so callsigns wrap, and the virtual list measures each distinct row once.
