# A late run was not compared with the link of a cut run

- **Found by:** not recorded. It was a regression of [the fix for busy processors](late-nodes-need-more-cpu.md), and was not shown on running processes.
- **Symptom:** A fork could stay unmarked if its second branch arrived late, and contradicted only the link of a run that a forwarder had cut.
- **Cause:** A late bundle skipped the history whenever the ledger reached back to its slots. The ledger does not keep that link.
- **Fix:** The history is searched while the ledger holds a cut run of the unit.
- **Cost:** One search for each such late bundle.
- **Test:** The last assertion of `a_late_bundle_needs_the_history_only_if_the_ledger_lacks_its_slots`.
