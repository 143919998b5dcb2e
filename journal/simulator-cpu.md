# The simulator's CPU time

## Problem

`sim` took about 4 CPU seconds per simulated second at 600 nodes. Every receiver repeated the Ed25519
check of every announce and signed stream frame, and every node kept its own copy of every bundle.

## Options

**Share frame verdicts (kept).** The nodes of a simulation share the roster's certificates, and each
certificate caches its last four results once the simulator turns that on. Keys from a rotation are
decoded by each node and are not shared. Frame checks run inline, and were never charged as virtual time.

**Share verified bundles (kept).** The verdict cache returns its own allocation when the bundle is
equal, so all nodes' chains point at the same memory. Each node is still charged the modelled time.

`firemesh sim scenarios/incident-600.toml --duration-s 16 --threads 1` took 70.6 CPU seconds before and
49.3 after both. That is one pair of simultaneous runs on a loaded machine, of binaries that also
differed slightly in protocol code and possibly in link-time optimization. The two changes were not
timed apart.

## What remains

The guess that Ed25519 dominated was wrong at 600 nodes. After the first change the profile is flat:
no function has more than 5%. The allocator has about 9%, and the rest is the work that each of 600
nodes does for each of 1200 updates a second: decoding, hashing, chain lookups and the feed. Another
allocator and a longer tick were not tried.
