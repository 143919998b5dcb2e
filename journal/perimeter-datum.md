# GeoJSON in another datum was read as WGS84

- **Found by:** a model that did not write the code, on running processes. A crew 200 m inside a fire in MGI 1901 had no alert,
  and NAD27 moved the edge by 83 m.
- **Cause:** The `crs` member was never read.
- **Fix:** A `crs` on the collection, a feature or a geometry must name WGS84 or a listed datum within about 2 m of it, such as
  NAD83. Any other is refused with a command that converts it. A conversion needs regional grids, which the binary does not carry.
- **Cost:** A file in an equivalent datum that the list lacks needs one `ogr2ogr` run.
- **Test:** `geojson_is_refused_if_any_object_declares_another_datum`.

**Regression**, found by a model that tested the fix on running nodes: a code in quotes, the name "WGS84", links to an EPSG code,
compound systems and three more codes of NAD83 were refused. They are now read, and the same test covers them.
