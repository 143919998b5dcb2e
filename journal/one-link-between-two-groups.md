# One link between two groups carried nothing

- **Found by** a model that ran 12 real nodes on a given link graph. A ridge left two groups, which one link between crews joined. On an idle channel, updates were up to 32 s late and a revocation took over 45 s.
- **Cause.** The positions suggested that drones joined the groups, so no plan had the two crews. Surveys correct that only from runs that arrive, and volunteers' digests brought too few.
- **Fix.** A node that overhears a unit whose runs no bundle brings, while another unit is late too, forwards for ten rounds or until frames wait for the air. So does one that is asked for a bundle beside such a forwarder. Both need a calm channel with spare airtime,
  and only as many of the fleet act as fit. A crew that misses half of the drones in range also reports the crews that it misses.
- **Failed attempts.** The longer survey alone changed nothing. The first rule alone left 9 of 18 runs late at 40% loss, because one end collected the other's run and saw no gap.
  Forwarding after any request recruited eight forwarders among 48 units under plain loss. On slow channels the extra forwarders made 12 times as many pairs late.
  The first version counted the room by neighbourhood, and acted from the start and for one late unit. A second model found that a deaf unit then made 36 others late, and that 30 crews in a band filled
  their channel. `mutual-aid-600` had twice the late pairs.
- **Cost.** Two units that nobody collects, or insiders, can raise an idle channel's predicted load to 50%.
- **Open.** From about 20 units on, the link's ends may not be among those that act. Busy and slow channels gain nothing.
- **Tests.** `blocked_links.rs`. On real nodes, 12 units then had no late check, nor had the band in seven runs.
- **Other seeds moved.** The crews-first fleet of `overload.rs` is late until 14, 13, 18 and 13 s in its four seeds, against 14, 16, 13 and 15 s. Without drones, one seed is late, against three.
