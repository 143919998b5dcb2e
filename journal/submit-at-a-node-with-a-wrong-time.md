# `submit` confirmed records at a node with a wrong time

Found by a model that tested the operator's tools on real processes. A node's receiver was an hour off from its start. `submit` of a revocation exited 0, and no other node got it.

**Cause.** Neighbours drop that node's broadcasts as stale, and `submit` checked only its key.

**Fix.** `submit` exits 2 while the node has a time conflict with its peers, and is outvoted or reads no neighbour.

**Cost.** The operator needs another node. A node that is out of range, or has run for under 3 s, cannot know of the conflict. Its records spread once its time is corrected.

**Test.** `node_with_an_outvoted_time_refuses_records`.
