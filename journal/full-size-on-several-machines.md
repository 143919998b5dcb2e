# The full-size runs on several machines

## The questions

Each was written before its machines were started.

1. `blackbox incident` was 0.7 to 9.5% late on one 32-core machine whose host took up to half of the time, and its twin in the simulator 0.009%. Is the gap the host, the checker or the daemon?
   One machine cannot tell, because a calm fleet already needs 55 to 70% of it. Eight machines of 8 cores leave two thirds idle. `firemesh run` of the twin on the same machines
   has the daemon without the checker's channel and the UDP radio. And does the job survive a machine's power cut?
2. Do four nets of 600 keep their deadlines and their 64 MiB as 2,403 processes, with QUIC itself, and through a machine's power cut? They need about 100 cores.
3. What are the peak memory and the lateness of 800 and 1,200 processes on one channel, and do the messages of `evacuation-600` keep their deadlines through the nodes' HTTP APIs?
4. Most late entries of the black box follow the surges, and neither `run` nor `sim` with the checker's latency shows that. Only the black box has replays. Are they the cause?
   Three short runs have the surges alone: with the replays, without, and with only those that are over about 2 s old.
5. They were not, and surges alone cost a tenth as much. What else makes the surge at 210 s expensive: the revocation, the clones, or the order in which the checker's air serves its queues?
   Four whole runs have one of them changed, or none.
6. The air's log shows a storm of status frames from 10 s after a change of the hop key. If large groups send those within the budget of announcements, do the surges stop being late?
   Three seeds run with that change. Their runs without it are those of questions 1 and 5, and one more.
7. With the lighter link, is a run of four nets valid, what is each kind of node's peak memory, and what does a power cut of a hub's or a gateway's machine cost?
8. Both runs were invalid, because their hosts took up to 47% of machines that needed 60%. What do four nets do on 42 machines, chosen among 50 by their steal under load?
