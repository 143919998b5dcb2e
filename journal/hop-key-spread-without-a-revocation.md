# A hop key spread without its revocations, and `submit` confirmed what it could not spread

**Found** by a model that did not write the code, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `revoke A`, `revoke B` and `rotate A`, the last file left B trusted | A readmission's file ended at its own revocation | It goes on to the hop key of the last revocation | `readmission_and_identity_carry_every_revocation_with_their_hop_keys` |
| A rotated device brought the hop key of an unsubmitted revocation, and the lost device stayed trusted on the backhaul | An identity had only the hop keys | It has every revocation | The same |
| `sync` needed "no new hop key" while a rotated unit was cut off | A unit's own entry does not name its key | A learned rotation that precedes the newest hop key replaces that key | `merge_brings_back_a_unit_whose_rotation_the_newest_hop_key_lacks` |
| `submit` exited 0 at a post that its hub refused | Only the file told the post of its rotation, after the check | A node without a peer or a neighbour refuses a file that retires its key | `node_without_a_peer_refuses_a_file_that_retires_its_key` |

The first reverses half of [an earlier fix](replacement-carries-another-units-hop-key.md), whose file cut B off without retiring it. The file now has B's revocation too.

**Cost.** An identity grows by 70 bytes for each revocation.

**Open.** An identity has no other unit's rotation. With them, rotating 2,400 units would write 3 GB.
