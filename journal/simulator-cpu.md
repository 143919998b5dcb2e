# The simulator's CPU time

## Problem

`sim` took about 4 CPU seconds per simulated second at 600 nodes, and 30 CPU seconds for a scenario of
100 nodes. Every receiver repeated the Ed25519 check of every announce and signed stream frame.

## Options

**Share frame verdicts (kept).** The nodes of a simulation share the roster's certificates, and each
certificate caches its last four results once the simulator turns that on. Keys from a rotation are
decoded by each node and are not shared.
