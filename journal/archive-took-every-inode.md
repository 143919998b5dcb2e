# The archive took every inode

**Found** by a model that did not write the code, on a real ext4 of 1 GiB.

**Symptom.** After 7.6 days of a small fleet, with 647 MiB free, the history stopped and `order` and `submit` failed with "cannot save".

**Cause.** The archive adds 8,640 files a day, and checked only free blocks.

**Fix.** It stops growing with under 1,024 free inodes, and shrinks with under 32, so a node that has none left recovers.

**Cost.** The oldest history goes early on such a file system.

**Test.** `lack_of_inodes_stops_the_growth_and_then_frees_some`.
