# Unit lists were misread without a word

**Found** by models that did not write the code, with `authority enroll`.

| List | Was | Is |
| --- | --- | --- |
| The kind "Equipment" with the type "UAS" | A crew, which has no conflict alerts, because only the first column was read | A drone. Other columns that disagree refuse the row |
| A second list headed "Resource Name", or without headings | Left out | Refused, from its rows |
| `Engine 7,Engine, Type 6,A` | The division "Type 6" | Refused, as is any text past the last column |
| An enrolled unit's row with another role, division or net | Reported as unchanged | Listed, with the command that changes it |
| The role "command." | No role | The role. Values that grant nothing are listed |
| `second_radio.net` with a typing error | Accepted | Reported at the start. A refusal would stop a gateway whose other net is enrolled later |

**Cost.** A typed list with notes in a column that has no heading is refused until it has one.

**Tests.** `spreadsheet_variants_give_the_same_units`, `errors_name_the_line_and_cause`, `rows_that_differ_from_their_certificates_and_ignored_roles_are_listed`, `second_net_that_no_unit_has_is_reported`.
