# Parts of a fire were dropped silently

- **Found by:** a model that did not write the code, on running processes. A KMZ that linked to its main fire at a URL gave 2.47
  of 3,956 acres, and so did `--fire` with a Cyrillic name in two letter cases.
- **Cause:** Links were checked only in archives with one KML file. Names were compared in ASCII case, and later in lower case,
  which still keeps "Straße" from "STRASSE" and accented Greek from its upper case.
- **Fix:** Every link must resolve to a member that was read, and a KMZ inside an archive is refused. Names are compared without
  case, accents or repeated spaces. `gx:Track` and models count as ignored shapes. A 12-digit date is no longer read as
  milliseconds in 1976.
- **Cost:** Two fires within 30 km whose names differ only in accents are one.
- **Test:** `archive_is_refused_unless_it_holds_every_linked_file`, `fire_is_selected_whole_whatever_the_letter_case_of_its_name`.
