# A full btrfs killed the node, and a frozen file system stopped it

**Found** by a model that did not write the code, on real file systems.

**Symptom.** On a full btrfs the node died of SIGBUS within 5 s, at every start. During `fsfreeze` it showed no position and no emergency.

**Cause.** The protocol thread stored into [a mapping of the picture file](stored-picture.md). Written zeros reserve nothing on a copy-on-write file system, and the first store after a sync waits for the file system.

**Fix.** A thread of its own writes the entries with `pwrite`, and repeats a failed write. The API waits until the file has what it is about to show, so a kill still takes back nothing that a client has read.
It does not wait for a disk that is over 200 ms behind. The protocol thread waits for nothing, and the node has no `unsafe` line left.

**Rejected.** A bounded wait on the protocol thread would add two context switches to every display. A mapping in `/dev/shm` would outlast the directory that it belongs to.

**Cost.** One wake-up and at least one system call for each batch of entries, which was not timed. After a kill on a stalled disk, a restarted node shows earlier entries than it had, flagged and with their true ages.

**Test.** `frozen_or_full_disk_holds_up_no_entry_and_gets_the_last_ones_afterwards`.
