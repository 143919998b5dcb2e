# Overlapping polygons took gigabytes

- **Found by:** a model that did not write the code, on running processes. 10,000 satellite footprints aborted `authority
  perimeter` under a limit of 4 GiB.
- **Cause:** Vertices were counted before the union, so the fine tolerances were skipped. One overlay then held an intersection
  for each overlapping pair of widened rings.
- **Fix:** Unions are built from neighbouring batches of 32, which drops inner edges early, and small rings are united before the
  search. The even-odd area of one feature inherently has a vertex for each crossing, so over 500,000 crossings are refused, in
  under a second.
- **Cost:** At the vertex limit, six generated files took 4 to 35 s and at most 440 MiB on a loaded machine. Skipping tolerances
  after a far miss saved no time and doubled the growth, so it was dropped.
- **Test:** `overlapping_footprints_give_a_tight_outline`, `feature_whose_rings_cross_too_often_is_refused`.
