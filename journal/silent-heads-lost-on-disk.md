# Stored last positions were lost

Found by a model that did not write the code, on real processes. After a restart, a node lacked silent units' last bundles if a write had once failed, or if its system clock was slow.

**Cause.** Nothing read the result of the store. The file was read once, under the system clock, so its bundles were dropped as from the future, and it was then overwritten.

**Fix.** A failed store is repeated. The file is offered in each slot until GNSS or a neighbour has given the time, and is not replaced before.

**Tests.** `failed_store_of_silent_heads_is_repeated` and `stored_heads_outlast_a_slow_system_clock`.
