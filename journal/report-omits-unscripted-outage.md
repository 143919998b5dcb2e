# report.html showed an unscripted outage as a scripted kill

Found by a model that tested the report, by killing a node of a `run` from outside.

**Cause.** The page printed only `harness.failures`, and its events left out `UnscriptedOutage`.

**Fix.** The page names each outage under the verdict and among the events.

**Test.** `the_page_names_an_unscripted_outage_at_the_top_and_among_the_events`.
