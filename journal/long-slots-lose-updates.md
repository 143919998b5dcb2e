# With slots of several seconds, whole updates were lost

Found by a model-written test of real nodes with `--slot-ms 10000`: neighbours did not get each other's updates for up to a minute.

**Cause.** Four rules assumed that another run follows within a second. A neighbour counted as overheard for 3 s, which is less than a slot.
An uplink without a collector was not repeated. Nobody listed bundles until a plan existed, which takes three slots. After a start or a heal,
bundles older than 0.6 s were not forwarded.

**Fix.** A neighbour counts for three slots. With slots over 2 s, the uplink is repeated for 2 s, about eight neighbours send digests
at the start of each slot, and no bundle counts as outdated.

**Cost.** About 0.3% more airtime in a chain of six.

**Open.** A fleet's first signed slot starts late, after the hop key check, and may not cross five hops.

**Restarts.** A restart skipped one slot, because the earlier boot had reserved it a whole slot ahead. A slot is now reserved 2.5 s before it begins,
however long it is. The cost: a counter write of over 2.5 s delays a long slot's update.

**Tests.** `a_chain_keeps_the_deadline_from_its_second_signed_slot`, `a_restarted_unit_signs_the_next_long_slot`, and
`a_chain_keeps_the_deadline_from_its_first_signed_slot` as an expected failure.
