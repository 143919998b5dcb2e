# Review of the checker's changes since 937a18a

Model-labelled, by a model that wrote neither the changes nor the node. Each change was compared with the contract's text.

| Change | Finding |
| --- | --- |
| The restart clause counts what a node holds, not only what it shows | Stricter than before. A holder counts if it had the update 3 s before the fallback, or at the restart if that is later. That leniency is as old as the clause. |
| Spot checks compare age, fix time and altitude | Stricter than before. They cover one radio in 23, and the check of the time base covers all. |
| Entries from before a restart are served | **Too weak, and fixed.** Only their signature was checked. A node that served nothing else could be wrong by any amount in age, or mark an honest key, unreported. |
| A signed and strictly newer stored entry excuses a node from showing a silent unit's last update | **Too weak, and removed.** If the stored entry counts as shown, every connected node must show it in 10 s. If it does not, this node shows nothing. Either breaks `delivery`. |
| The rogue tests require every promise | Stricter. |
| The overload tests use four seeds, lower bit rates and 3 s of recovery | Stricter, but the crews-first test ended at 28 s instead of 48 s, so a later relapse went unseen. It runs for 48 s again. Two tests no longer assert that an overload happened, which asks nothing less of the product. |

One reading stays: a stored entry is served with a null `sequence`, so on an old disk its `fix_time` can go back without a
violation. It is flagged, has its true age and is never `live`.
