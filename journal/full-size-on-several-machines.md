# The full-size runs on several machines

## The questions

Each was written before its machines were started.

1. `blackbox incident` was 0.7 to 9.5% late on one 32-core machine whose host took up to half of the time, and its twin in the simulator 0.009%. Is the gap the host, the checker or the daemon?
   One machine cannot tell, because a calm fleet already needs 55 to 70% of it. Eight machines of 8 cores leave two thirds idle. `firemesh run` of the twin on the same machines
   has the daemon without the checker's channel and the UDP radio. And does the job survive a machine's power cut?
