# The incident's history

**Problem.** Tracks lasted 10 minutes, and a restart or a key rotation cut them. The target: a day of 600 units, one unit's hour
exported and verified again in 2 s, and almost no CPU in the daemon. Figures are from `cargo bench -p firemesh --bench history`.

**Storage.** The protocol already appends verified bundles to 10 s segments, and removes them after 30 minutes. The daemon now
renames them instead: 65 µs a segment, or 0.000007 of a core. A second store by unit was not built. It would write everything twice,
and an aggregate cannot be split, so each unit's copy would need the other members too. Files expire by arrival number and not by
slot, because a wrong clock names segments wrongly, and a later boot can reuse a name.

**Verification.** An hour is 3,600 bundles of 75 members. Checking every signature costs about 3.4 s of one core, which is the
measured case in which most spans are broken. Checkpoints and links commit to earlier runs, so only the runs that nothing later
commits to need a check: 0.66 s on one core. If such a run is invalid, the runs that relied on it are checked next. One missing bundle
breaks a span of 16, so 1% missing costs 1.1 s and 5% the whole 3.4 s. Four cores bring that to 1.1 s. One core misses the target there.

**Late updates.** A silent unit's last update can be pulled long after its slot, and it is the position that a search needs. So an
export reads all later segments, and skips their bundles by slot. An index would avoid that read, at a cost in the daemon.

**Tracks.** A restarted node reads a unit's last 10 minutes from the history when a client first asks, so an unwatched node does
nothing. A new key used to erase the track, because the old key may have been stolen. Now only its points from the new key's first
fix on are erased, and the map dashes the rest.

**Wrong guess.** `replaced` first meant "signed after the next key's first slot". But a rotation usually names no slot, and a thief
has the key before the rotation anyway. So it now marks every point of a key that has a successor.
