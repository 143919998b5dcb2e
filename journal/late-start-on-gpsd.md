# A unit on gpsd sends its first update late

Open. Found by a model tester's load run on real processes, in which 2 of 9 drones on gpsd first signed about 6.5 s after a common start, and the others after 3 to 4 s.

- **Symptom:** The node reads `waiting_for_time` for 2 to 4 s and then `waiting_for_hop_key`, so the update of its third second can miss its deadline.
- **Cause:** Three waits add up. gpsd's time counts from the third 3D fix, the clock needs a second epoch, and the [hop key check](silent-heads.md#the-hop-key-check) needs the time.
  That check takes up to 3.2 s if its windows are silent. In a running mesh the neighbours' time starts it earlier.
- **Rejected:** A shorter check lets a revoked device read a unit whose one request was lost. Passing on gpsd's second fix saves one epoch, which still leaves 6.2 s at 1 Hz,
  and gpsd's manual does not vouch for its time. Answers to every request would end a silent check, at a cost in airtime whenever a fleet starts. None of these was built.
- **Test:** `unit_on_gpsd_keeps_the_deadline_from_3_s_after_its_start`, an expected failure.
