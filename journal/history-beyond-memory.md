# Auditing a history that does not fit in memory

## Problem

The audit read only the bundles in memory, which were the newest 18 MiB. By arithmetic that is 25 minutes at 1,200 units and 12 at a hub of 2,400, against a promise of 30.
The rest was on disk, and was read only at a boot.

## Options

| Option | Result |
| --- | --- |
| More memory | Reasoned: 48 MB at a hub, of the 64 MiB that a node may use |
| A short hash of each older run | Reasoned: fingerprints are salted after the signing, so they need the whole hash, which is longer than the run |
| Each node keeps another part | Reasoned: a side with one node loses its evidence |
| Read whole files, one after the other | Reasoned: a notice could name only the runs of one file, so one key would take up to 114 notices |
| Read the bundles of the units concerned, then repeat the comparison | Chosen. A heal concerns the few units that both sides heard, so the audit's rules stay as they are |

The 18 MiB are now 16 for the newest slots and 2 for reloaded bundles. A run that evicts nothing is unchanged.

## Results

An equivocator signs for both sides of a partition, and stops 30 s before the heal. A build with a smaller limit keeps about the last 3 to 6 s in memory. Times are the slowest mark, from `sim`.

| Fleet | Seeds | All in memory | Smaller limit, no reloading | Smaller limit, reloading |
| --- | --- | --- | --- | --- |
| That of `defences/base`, 90 s apart, limit of 3 kB | 2101 to 2110 | 0.1 to 1.0 s | Never, in all 10 | 0.1 to 1.0 s |
| That of `heal-600`, 58 s apart, limit of 40 kB | 2101 to 2103 | 1.2 to 3.0 s | Never, in the one that was run | 1.0 to 2.2 s |

**Not measured:** a history of full length, or a real disk. There a heal reads up to 114 files of 260 kB, which takes 1.1 s at the least.

## Still open

- The bundles of more than about three units over 20 minutes exceed the cache. The audit then loses the oldest of them, until a later inventory asks again.
- An insider's notices can keep a node reading 100 files a second, and can displace reloaded bundles.
- The node of a second radio has no disk, so it audits only its 16 MiB.
