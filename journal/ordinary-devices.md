# The deadline on ordinary devices

## The question for a 32-core machine

`blackbox incident` was 5.0% late, and its twin in the simulator 0.136%. In which seconds are the daemons late, what fills the channel then, and does each
fix that the simulator suggests hold with real sockets and processors? 600 daemons do not fit on a machine that also builds.
After the changes: where does the time go in `firemesh run`, and how much do three runs differ?
