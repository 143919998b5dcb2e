# Two running units with one id split the mesh

Found by a model that read every call of `reject_data`, and shown in virtual time. Two copies of the authority each enrolled a unit under one id. When the two groups met,
each ignored the other's forwarders, and a perimeter did not cross.

**Cause.** A bundle with that id verifies under one certificate only, so the other side blamed its honest sender.

**Fix.** A node keeps each certificate that it refuses, and checks a failed bundle again with those. If it verifies, the bundle is dropped without blame. Each newly refused
certificate ends all blames. A node asks for further conflicting certificates for as long as a neighbour's checksum differs.

**Rejected.** Blaming nobody after a conflict, or nobody for a bundle with that id. Either lets any insider send invalid bundles.

**Cost.** Those requests take up to 0.5% of the channel, and such a bundle is verified twice. Its other members' runs are dropped too, so they can be late on the other side.
An honest sender is still blamed if it holds a third certificate of an id, or some but not all of the refused ones of one bundle.

**Tests.** `two_running_units_with_one_id_do_not_separate_the_others`, `three_conflicting_ids_do_not_separate_the_others`,
`a_bundle_with_a_conflicting_id_brings_blame_only_if_neither_certificate_verifies_it`.

## Across one link

A test for the lateness above joined the groups by one link. They then never exchanged an update, and sometimes neither reported the conflict.

**Cause.** The first bundle brought blame before the search had an answer, and a blamed node's digests, requests and answers were dropped. Only the nodes at the link would have learned of the conflict.

**Fix.** The search also reads a blamed node's digest, as a hint, and answers its request. Answers travel in frames of their own. The checksum covers refused certificates, so both spread to every node and the
search then ends. A collector bundles such an id apart from the others. Test: `every_node_reports_the_conflict_and_other_units_are_then_on_time`.

**Open.** Updates across the link are late until then. That took 3 to 37 s with up to three ids in 12 nodes, and takes longer in a large fleet, whose nodes have smaller budgets.
Withholding blame meanwhile would let any insider send invalid bundles. Test: `other_units_are_on_time_as_soon_as_the_groups_meet`, an expected failure.
