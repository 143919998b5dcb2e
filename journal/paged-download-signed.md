# One page of a download was signed as the whole fire

Found by a model tester, with a constructed file in the format of OGC API Features and GeoServer's WFS. No such server was run.

- **Symptom:** A file with 10 of a fire's 11 polygons was signed, and a crew 2 km inside the other had no alert.
- **Cause:** Only ArcGIS's `exceededTransferLimit` marked an incomplete download.
- **Fix:** A collection is refused if `numberMatched` or `totalFeatures` exceeds its features, or, without a count, if it links to another page.
  A count may be a string. One below the number of features, such as 0, is ignored.
- **Cost:** A file from which features were deleted is refused until its count is deleted too. The message says so.
- **Test:** `one_page_of_a_longer_download_is_refused`.
