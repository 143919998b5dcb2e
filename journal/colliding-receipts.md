# A receipt could name another sender's frame

- **Found by:** reading the code, after a trace of `ip-radio-600` in which a member sent a bundle once and its listeners lacked it. The trace does not prove this cause.
- **Cause:** A receipt was a 16-bit hash. With about 25 lost frames a second and 25 receipts heard for each, one loss in 100 s passed for an arrival.
- **Fix:** A receipt is 10 bits of the unit and 6 of the sequence number. In a roster of over 1,024 units, it can still collide.
- **Test:** `no_frame_of_a_full_fleet_has_the_receipt_of_another_recent_one`.
