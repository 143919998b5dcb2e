# Units that were locked out for lack of a certificate

- **Found by:** models that did not write the code, on running processes. A unit that had missed an enrolment or a rotation never
  joined through the new key, and a spare that nobody knew never got a changed hop key. Both read `signing`.
- **Cause:** A unit sent its certificate only while it doubted that others had it, and any neighbour ended the doubt. Requests for the
  hop key were dropped unless the sender was known.
- **Fix:** A node names the senders that it cannot verify, and each answers with its certificate. Anyone may ask for the hop key, because
  the answer is public. `has_unreadable_traffic` reports a node that can read nothing of what it hears.
- **Twin:** A sender of invalid data was ignored by unit, so its replacement was too. It is now ignored by key.
- **Cost:** Junk makes a few nodes in each neighbourhood ask. In `flood-600` that took 0.7% of the channel and found nothing, so a
  flooded node does not ask. Forged requests can cause 10 certificates a second there.
- **Test:** In `records/rejoin.rs`, `missed_hop_key_is_recovered_beside_a_replacement_device`, `missed_enrollment_is_recovered_beside_its_unit` and
  `unknown_spare_joins_after_a_hop_key_change`. Also `a_replacement_is_not_ignored_for_the_junk_of_the_old_key`.
