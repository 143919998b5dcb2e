# Zone files lost or misread shapes

**Found by** a model that did not write the code, on unchanged processes of 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Proposed, deleted and hidden safety zones were signed | ArcGIS aliases have spaces, and KML's `visibility` was not read | Keys match without spaces and underscores | `safety_zone_is_left_out_however_its_attributes_are_spelled` |
| A placemark without coordinates vanished, and an empty GeoJSON point refused its file | The readers dropped the one and failed on the other | Both are listed as left out | `shape_without_coordinates_is_listed_as_left_out` |
| "SZ-3 spot" in "Spot fires" became a safety zone | The title won | Refused. "DZ line", a dozer line, names no kind. | `shape_that_is_also_labelled_as_a_hazard_is_no_safety_zone` |
| An hourglass of over 128 vertices was signed | Growing it hid the crossing | Its outline is checked first | `hourglass_with_many_vertices_is_refused` |
| "Zona de seguridad" was burned ground | Only English words counted | The main words of five more languages | `shape_that_may_be_no_fire_is_selected_only_by_its_number` |

**Open.** A perimeter's shape with no known word is still burned ground. Requiring a word for a fire would refuse the common bare polygon.

**Cost.** A safety zone that is unchecked in Google Earth needs `--select`.
