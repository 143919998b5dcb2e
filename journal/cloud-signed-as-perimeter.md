# A cloud was signed as the burned ground

Found by a model that did not write the code, on unchanged nodes. It was a regression of [an earlier fix](perimeter-label-dropped-fire.md).

- **Symptom:** An infrared product had only heat points and a `Cloud Cover` polygon, which became the perimeter.
- **Cause:** Points were dropped before the search for heat layers, and a sole candidate was taken whatever its label.
- **Fix:** Points count as heat layers, and a sole shape with such words in its label needs `--fire`.
- **Test:** `obscured_area_is_no_perimeter_unless_selected`.
