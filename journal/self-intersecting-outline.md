# Signed outlines crossed themselves

- **Found by:** a model that did not write the code. Shapely found invalid polygons in 424 of 5,127 generated outlines.
- **Cause:** Simplification and rounding came after the last union.
- **Fix:** The rounded outlines are united again on the integer grid that is signed. Perimeters that were signed earlier stay as
  they are.
- **Cost:** The outline grows by 1.3 m more, which covers the rounding of the new vertices.
- **Test:** `outline_of_scattered_spots_is_valid_geometry`.
