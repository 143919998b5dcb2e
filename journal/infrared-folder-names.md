# Infrared layer names merged unrelated shapes

- **Found by:** a model that did not write the code, on running processes. A folder named "Oak IR Heat Perimeter" made a flight
  restriction burned ground, and two fires' folders were merged.
- **Cause:** A feature in a heat layer lost its own name and its folder's.
- **Fix:** It keeps whichever is neither a layer's name nor a number.
- **Cost:** A product whose heat perimeters have differing names needs `--fire` or `--all-fires`.
- **Test:** `heat_layers_hide_neither_other_shapes_nor_other_fires`.

**Regression**, found by a model that tested the fix on running nodes: a named heat perimeter and its unnamed intense heat were
refused as two fires, and `--fire` left the heat out. Intense, scattered and isolated heat now take the name of the heat perimeters if
those have only one. The same test covers it.
