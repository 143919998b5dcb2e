# The live path runs on evidence

## The question for an idle machine

Does the new live path keep the deadline with 600 daemons on the UDP radio, through the faults of `blackbox incident`, and if not, in which second and why?
The simulator models neither the processors nor the sockets, and a machine that also builds distorts both. So this needs one otherwise idle 32-core machine.
