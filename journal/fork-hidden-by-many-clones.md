# Nine forks in one partition hid each other

- **Found by:** a test of a limit in the threat model. With ten cloned keys on the far side, none was marked.
- **Cause:** Two nodes counted as apart only if they shared at most 8 units, or one for each 16 in which they differed.
- **Fix:** While airtime is idle, they also count as apart in the slots in which each lacked the other.
- **Cost:** Tips of all shared units, within the author's budget. On a busy channel congestion makes many pairs look so, so there they must also differ in as many units as they share.
- **Test:** `forks_of_10_keys_in_one_partition_are_marked`, `the_sides_of_a_partition_compare_40_units_that_both_heard`.
