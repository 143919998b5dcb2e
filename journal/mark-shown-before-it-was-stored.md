# A mark was shown before it was stored

Found by a model that did not write the code, on real processes with slow syncs. After a kill, a key that had been shown as untrusted was trusted again.

**Cause.** The mark was published when the proof was verified, and the store followed. Revocations had the same order.

**Fix.** The protocol acts on the record at once, and shows the flag when the store is answered, or after 3 s.

**Cost.** A flag comes later by one write. On a disk that has failed or takes over 3 s, a kill can still undo it until a neighbour sends the record again.

**Tests.** `shown_mark_survives_a_kill_on_a_slow_disk`, its twin for revocations, and `hung_or_full_disk_delays_a_mark_by_at_most_3_s`.
