# A discarded perimeter came back through a roster

Found by a model that did not write the code, on real processes. A perimeter that was signed and never submitted replaced the right one
when the next issued device started, and a crew in the fire lost its alert.

**Cause.** A roster has the perimeter that was signed last, and a node applied every record of its roster.

**Fix.** A node ignores that perimeter. **Cost.** A new device has none until it meets a neighbour, and says so.

**Test.** `discarded_perimeter_in_a_roster_is_not_put_in_force`.
