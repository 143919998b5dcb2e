# A unit list lost rows with exit status 0

**Found** by a model that did not write the code, with the case `unit_list_unclosed_quote` and with other lists.

**Symptom.** A note that starts with `"`, or a ditto mark, swallowed the following rows. A second pair of callsign and kind columns was ignored.

**Cause.** The CSV reader accepts an open quote at the end of the file, and two ditto marks make a valid field of two lines. Other columns were never looked at.

**Fix.** A row that spans lines is refused if its quote is still open at its end, or if more than one of its lines reads as a unit. A true note of several lines
still passes. A repeated pair of headings is refused, as is a second unit on a line of a list without headings.

**First attempt.** It split lines at every delimiter, counted quotes, and compared only equal headings. A model that tested it lost rows with a quoted comma,
and with "Call Sign" beside "callsign", and had a valid inch mark refused. The CSV reader now answers both questions about quotes.

**Left as a refusal.** A title above a list without headings cannot be told from a unit without a kind, so the message now names that cause.
A trailing comma in such a list is accepted.

**Cost.** None.

**Tests.** `errors_name_the_line_and_cause` and `spreadsheet_variants_give_the_same_units` in `unit_list.rs`.
