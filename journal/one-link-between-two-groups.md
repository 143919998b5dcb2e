# One link between two groups carried nothing

- **Found by** a model that ran 12 real nodes on a given link graph. A ridge left two groups, which one link between crews joined. On an idle channel, updates were up to 32 s late and a revocation took over 45 s.
- **Cause.** The positions suggested that drones joined the groups, so no plan had the two crews. Surveys correct that only from runs that arrive, and volunteers' digests brought too few.
- **Fix.** A node that overhears a unit whose runs no bundle brings forwards for ten rounds. So does one that is asked for a bundle beside such a forwarder. Both need a calm channel with spare airtime,
  and only as many act as fit. A crew that misses half of the drones in range also reports the crews that it misses.
- **Failed attempts.** The longer survey alone changed nothing. The first rule alone left 9 of 18 runs late at 40% loss, because one end collected the other's run and saw no gap.
  Forwarding after any request recruited eight forwarders among 48 units under plain loss. On slow channels the extra forwarders made 12 times as many pairs late.
- **Cost.** A unit that nobody collects, or an insider, can raise an idle channel's predicted load to 75%.
- **Open.** A fleet of 40 that is all in range was still late in 3 of 6 seeds at 40% loss, for up to 7 s. Busy and slow channels gain nothing.
- **Tests.** `blocked_links.rs`. Real nodes then had no late check in five runs of 12 and 20 units, and revocations took under 0.4 s.
