# A unit with a numeric callsign could not be named

**Found** by a model that did not write the code, with the cases `proof_export_numeric_callsign` and `proof_export_with_numeric_callsigns`.

**Symptom.** With callsigns 1 to 4, `proof export` refused both a unit's callsign and its id as ambiguous. `history` shares the lookup.

**Fix.** A callsign takes precedence, as it is what crews say and what the authority's commands take. Callsigns are unique, so every unit can be named.

**Cost.** An id that is another unit's callsign selects that other unit.

**Test.** `a_numeric_callsign_takes_precedence_over_an_id`.
