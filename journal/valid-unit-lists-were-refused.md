# Valid unit lists were refused

**Found** by a model that did not write the code, which compared `authority enroll` with 0.5.0. [The checks against misread lists](unit-lists-were-misread.md) caused it.

| List | Cause | Fix |
| --- | --- | --- |
| The role "Type 3 Incident Commander" after the kind | Any text that starts with "Type" counted as shifted there, even in quotes | In the role column only a size class does, such as "Type 2 IA" |
| An empty column between the callsign and both "Kind" and "Type" | A kind column beyond an empty one counted as a second list's | It must be beyond more empty columns than the list's own is |
| "Equipment" with the type "Aviation Fuel Truck" | The refusal named only "Equipment" | It names both columns |

**Cost.** `Engine, Type 6 Wildland` without quotes before a role column is listed as a role that grants nothing, and is not refused.

**Tests.** `spreadsheet_variants_give_the_same_units`, `errors_name_the_line_and_cause`.
