# A label with "no data" or "cloud cover" dropped the fire

Found by a model that did not write the code, on running nodes.

- **Symptom:** A fire in the folder "Mendocino Data", or named "estimated under cloud cover", was left out. A crew inside got no alert.
- **Cause:** Labels were searched without their separators, and any match was dropped, in any file.
- **Fix:** A phrase must begin a word, which also keeps "Wheat perimeter" from being a heat layer. A shape is dropped only if its label has no other
  words and the file has a heat layer. Otherwise it is a candidate of its own, so the file is refused with a list.
- **Cost:** An infrared layer such as "Oak_CloudCover" needs `--fire`.
- **Test:** `shape_is_left_out_only_as_an_obscured_area_of_an_infrared_product`.
