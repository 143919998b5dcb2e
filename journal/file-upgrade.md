# Opening version 1 files under rotating

**Problem.** `aggregate` stores `heads` and history files at version 1, as delta-coded wire bundles. `rotating` reads only version 2.
After an upgrade, a node would have lost its silent units and the evidence of any fork that was still hidden.

| Option | Result |
| --- | --- |
| Teach `rotating` version 1 | Not built. The decoder is `aggregate`'s wire format, so the product would depend on the frozen crate. |
| Rewrite the directory at boot | Not built. It needs a writable disk, delays the boot by up to 186 segments, and can be torn. |
| Convert each file as it is read | Chosen. `firemesh-alternatives` wraps the node, and `encode_bundle` already encodes linked runs. |

**Wrong guess.** The fixtures of 937a18a passed at once, and the work looked done. They have six units at most. A simulated upgrade of
151 units then failed: a silent unit never reached a node with an empty disk. `aggregate` sums up to 128 members, each converted run carries a
16-byte link, and `rotating` sent a head as one item of at most a frame. Such a head now travels in fragments. A reassembled bundle that is
still live is dropped, because members would have to forward it whole.

**Evidence.** In a second simulation a unit equivocates across a partition, every node upgrades, and then the partition heals. All 10 nodes
mark the unit. With the conversion of history files taken out, none does. The same run passes with 201 units.

**Limit, by reading.** A notice of evidence holds one whole bundle. A conflict from before the upgrade is not proved if both of its bundles exceed a frame.
