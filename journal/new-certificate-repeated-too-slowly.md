# A new key's certificate was repeated too slowly

- **Found by:** a trace of `crash-600`. Ten copies of one unit's new certificate did not reach a member, and the eleventh left after 4.3 s.
- **Cause:** The wait doubled after every three copies, while the unit's updates had a deadline of 3 s.
- **Fix:** The first 16 copies are 150 ms apart on average. Units that change keys together still take turns.
- **Cost:** A unit that nobody acknowledges sends about nine more frames of 549 bytes in those 2.4 s.
- **Test:** `updates_stay_on_time_although_nine_copies_of_a_new_certificate_are_lost`.
