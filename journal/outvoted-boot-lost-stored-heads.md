# A boot under an outvoted time lost the stored heads

Found by a model that tested real processes. The only node with a silent crew's last position booted with its receiver an hour behind. After the correction the others kept an older position.

**Cause.** The file of silent heads was consumed under any GNSS time. Its bundles were dropped as from the future, and never offered again.

**Fix.** The file is kept, and offered in each slot, while the time is in doubt: outvoted, or contradicted by the system clock during the hop key check.

**Test.** `stored_head_is_spread_after_a_boot_under_an_outvoted_time`.
