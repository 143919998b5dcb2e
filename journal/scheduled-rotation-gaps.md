# A scheduled rotation could silence a running unit

**Found** by a model that did not write the code, on running nodes.

**Symptom.** A unit read `key_retired` until the scheduled time, in two ways.

1. A second `rotate --at` was scheduled behind a pending one, and both files were installed. The node holds one waiting key, so it lacked the first when that took effect.
2. The new file was installed early, and then `state/`, which held the only copy of the old key, was lost.

**Fix for 1.** The authority refuses the second rotation, and names the pending time. An earlier time, or none, still works. The cost is that an operator must wait to plan the next one.
The test is `rotation_cannot_be_scheduled_behind_a_pending_one`.

**Fix for 2.** A node that loads scheduled keys also writes the old ones to `identity.key.previous`, bound to that file's inode, and erases it once the new key signs.
A failed store of `state/identity` is repeated. A new key that is valid at once was rejected: a replacement that is switched on early would silence the working device.
The copy needs one reload or start after the installation. The service's right to write that file is untested under systemd.
The tests are `unit_that_loses_its_state_signs_until_its_scheduled_rotation` and `failed_store_of_the_identity_is_repeated`.

**Follow-up.** A model that tested this on real processes found that a device which was off at the scheduled time lost its waiting key to the next rotation's file, and that a node
without GNSS stored no identity at all. Both copies now hold the identity in use and the waiting one, from the start on. The waiting one is in use if the new file's time is later than its own.
The test is `waiting_identity_outlasts_the_file_of_a_later_rotation`. A file that is overwritten before any node has read it cannot be recovered, because the authority keeps no unit's secret.
`identity_that_no_node_has_read_outlasts_the_file_of_a_later_rotation` is the expected failure.

No rule at the node can close that gap. Its files are the same if the unread identity went to a second device, which is the unit until the later time.
If the first device then signed with that key, sealed to its old one inside the later file, an honest key would be marked. If it used the later key early, it would silence the second device.
Naming each file by its epoch would help only with a new installation procedure, and a copied directory would then sign with the earlier key.
