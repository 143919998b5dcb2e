# A fleet that waited for its first fix filled the channel with certificates

**Found** by `run scenarios/incident-600.toml`, which failed six times in a row with 21 to 98% of the pairs late, while its simulation passed.

**Cause.** A node sends its certificate if it overhears neighbours and no bundle has its run after 5 s, because they may lack its key. The 5 s were counted from the boot, and
the requests for the hop key count as overheard frames. So nodes that waited together for GNSS time each sent four certificates, which is 5 s of the whole channel at 600 units. Real
processes boot up to 5 s before the run gives them a fix, and longer on a slow host. Simulated ones get it at once.

**Fix.** The 5 s start with the node's first update. A neighbour that cannot verify a node without updates asks for its certificate, as before.

In a simulation of `incident-600` with the first fix 4 s after the boot, the last late update moved from 11 s after that fix to 3 s, which is within the warm-up.

**Failed attempt.** More CPU time for each node was suspected. On a calm host the code before and after the failures began took 0.037 and 0.035 cores.

**Cost.** None measured.

**Test.** `fleet_that_waits_for_its_first_fix_sends_no_certificates`: 29% of the channel before, against a limit of 5%.
