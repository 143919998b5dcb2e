# Records submitted at a marked or retired node went nowhere

Found by a model that did not write the code, on real processes. `submit` exited 0, and no other node got the revocation or perimeter.

**Cause.** Neighbours drop the broadcasts of a marked, revoked or replaced key, and `submit` checked only the file.

**Fix.** Such a node refuses the file. A node whose key is retired after a submission, by that file too, sends records in frames of their own,
which need only the authority's signature. So does any node whose submitted records no neighbour has taken for 3 s.

**Cost.** Up to five frames a second from such a node while digests differ. A perimeter that needs several frames does not travel that way.

**Tests.** `node_with_a_retired_key_refuses_records` and `records_spread_from_a_node_that_is_revoked_before_it_has_a_neighbour`.
