# Evidence of a fork expired while the nodes were off

- **Found by:** a test of a limit in the threat model. Nodes that were off for 32 minutes never marked a clone that they had heard just before.
- **Cause:** The disk kept the newest 31 minutes of files however old, but memory and the search dropped every slot that was 31 minutes old.
- **Fix:** A bundle is held as long as its file. The search skips the node's outages, so its work does not grow with them.
- **Cost:** The first search after a long outage takes one more notice.
- **Test:** `fork_is_marked_when_its_branches_meet_after_32_minutes`, `a_gap_is_reported_after_an_outage_of_a_year`.

## Open

- **After 30 minutes of operation** (`a_bundle_is_held_after_32_minutes_of_operation`). A proof needs the bundle of the forked slot, and a node cannot know that slot
  before the branches meet. So it must keep every bundle, 7 kB a second at 600 units, and any bounded store has such a limit. Searching the archive would move it to
  about a day. That is not built: the protocol cannot read the archive.
- **A witness that could not store** (`fork_is_marked_when_its_only_witness_restarts_without_having_stored_it`). It could neither write the branch nor send it to an honest node
  that lasts. After its restart only the liar holds those bytes, and nobody else can sign them. No fix is possible.
