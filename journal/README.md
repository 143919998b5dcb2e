# Journal

One file for each design decision, measurement and defect, with all numbers, failures and wrong guesses. Each describes the code when it was written, and is not kept up to date.
[The manual](../README.md#documentation) describes today's product, and [the known issues](../docs/known-issues.md) what is still open.

[Design decisions](#design-decisions) · [Designs that lost](#designs-that-lost) · [Measurements and reviews](#measurements-and-reviews) · [Defects](#defects)

## Design decisions

The problem, the options with their numbers, and the choice. These shaped today's product.

### The live path

- [The default protocol, and the others on real radios](default-protocol.md)
- [The live path runs on evidence](live-path-on-evidence.md)
- [The plan, its ranges, and starting without one](rotating-plan.md)
- [The search for forwarders](forwarder-search.md)
- [How a run reaches a bundle](rotating-uplink.md)
- [Repairing lost data frames](rotating-loss-repair.md)
- [Keeping the channel out of its congested state](rotating-congestion.md)
- [Why single bundles were late](rotating-tail.md)
- [Keeping bundles moving on a full channel](rotating-on-a-full-channel.md)
- [`rotating` on slow channels and in small fleets](rotating-on-slow-channels.md)
- [`rotating` under floods and lying forwarders](rotating-under-attack.md)
- [The search for slack in the 600-unit scenarios](slack-for-the-deadline.md)
- [A unit that nobody hears](unheard-units.md)
- [A link that comes up between two groups](new-link-between-groups.md)
- [Earlier pulls near the deadline](earlier-pulls.md)
- [Agreeing on the forwarder set](set-agreement.md)
- [Emergencies and key changes waited behind positions](records-behind-positions.md)

### IP radios

- [The deadline on ordinary devices](ordinary-devices.md)
- [Copies where round trips are long](long-round-trips.md)
- [Late receivers misaligned the fallback windows](fallback-window-alignment.md)
- [A standing queue in IP radios](ip-radio-backlog.md)
- [Blackouts on IP radios](blackouts.md)
- [The UDP radio's frame overhead](udp-overhead.md)
- [What junk costs a node on a UDP radio](junk-cost.md)

### Large fires and several nets

- [Large fires: repeaters, failover and thinning](thinning.md)
- [A mesh of crews alone](sparse-mesh.md)
- [The backhaul](backhaul.md)
- [Imports: 2,400 units on four nets](imports.md)
- [A second radio](second-radio.md)

### Signatures, keys and forks

- [The cost of aggregate verification](aggregate-verification-cost.md)
- [Half-aggregated Ed25519 against the pairing aggregate](half-aggregate.md)
- [Fixes per signature](fixes-per-signature.md)
- [Saving the counter before signing](slot-reservation.md)
- [Authenticating frames cheaply](frame-admission.md)
- [A hop key in one frame](hop-key-tree.md)
- [Hop key changes and first contact](hop-key-changes.md)
- [Time and key changes](key-schedules.md)
- [A restored authority cut a unit off](restored-authority.md)
- [A continuous audit in place of the fork search](fork-audit.md)
- [Auditing a history that does not fit in memory](history-beyond-memory.md)
- [Lies that no proof can show](lies-without-a-proof.md)
- [Certificates after a rotation](certificates-after-a-rotation.md)
- [Design: witnesses for the messages of a retired key](retired-keys-design.md)

### Time, records and restarts

- [The time as an interval, and a signed order of runs](time-as-an-interval.md)
- [A correct majority looked like a replay](time-challenge.md)
- [One exchange for all records](one-exchange.md)
- [Spreading records beside the live stream](record-spread.md)
- [A mass enrolment, and a shift's silent heads](mass-enrolment.md)
- [The budget for requests of proofs and key changes](urgent-record-requests.md)
- [Silent heads and the hold-back under rotating](silent-heads.md)
- [What a restarted node may show first](hold-back.md)
- [Who may overrule an objection after a restart](hold-back-majority.md)
- [The picture across a restart](stored-picture.md)
- [Opening version 1 files under rotating](file-upgrade.md)

### Messages, alerts and the record

- [Messages: emergencies, duty states and orders](messages.md)
- [Zones](zones.md)
- [Which alarms a stand-down ends, and when a drone may sign one](stand-down-and-crash.md)
- [Continuous alerts, and no false all-clear](alert-evaluation.md)
- [Fleet health](fleet-health.md)
- [ADS-B tracks over the mesh](traffic-reports.md)
- [The incident's history](incident-history.md)
- [The whole incident's record](incident-record.md)

### Interfaces

- [Field interfaces](field-interfaces.md)
- [The API, the alerts and the map](api-and-map.md)
- [The map on a phone](map-on-a-phone.md)
- [A client of TAK Server](tak-server.md)
- [What a node signs for a TAK client](what-a-tak-client-may-sign.md)
- [Parked drones, unknown velocities and a deaf node](what-an-autopilot-is-told.md)
- [Safety zones were signed as burned ground](shapes-that-are-no-fire.md)

### Code and resources

- [One crate for each mechanism](protocol-crates.md)
- [The size of time, reconciliation and forks](size-of-the-mechanisms.md)
- [One node's CPU time and memory under `rotating`](node-cpu.md)
- [Signature checks, and the tail of `incident-600`](signature-checks-and-the-tail.md)
- [64 MiB with 5,000 heard units and slow clients](memory-with-5000-units.md)

### The simulator, the launcher and CI

- [The simulator and its rogues](simulator.md)
- [The simulator's CPU time](simulator-cpu.md)
- [A medium with collisions](collision-medium.md)
- [Ordinary devices, and the target scenarios](target-scenarios.md)
- [The record and the checker](record-and-checker.md)
- [How often the hub delivers frames](batch-interval.md)
- [Who gets the CPU in a run](launcher-scheduling.md)
- [Losing a machine during a run](machine-outages.md)
- [Scenarios that must fail without a defence](defence-scenarios.md)
- [Rogues, defences and tests for `rotating`](rotating-rogues.md)
- [Open bugs kept CI from passing](expected-failures.md)
- [CI's wall time](ci-time.md)
- [Real-process tests that failed now and then](intermittent-tests.md)
- [Limits on the total of five seeds](totals-of-five-seeds.md)

## Designs that lost

[The archive](../archive/README.md) has their code.

### Baselines and models

- [Prior work on Byzantine gossip and equivocation](prior-work.md)
- [The baseline and the flood](baseline.md)
- [chitchat on the same channel](chitchat-comparison.md)
- [`scheduled`: a live path with sectors, standbys and one repair clock](scheduled-model.md)
- [Radio latency, in the model of `scheduled`](radio-latency-in-the-model.md)
- [`coded`: a fractional cover does not beat whole copies](coded-forwarding-model.md)
- [Finding a fork between self-contained runs](fork-search-by-coverage.md)
- [A congestion signal for the UDP radio](udp-congestion.md)

### `aggregate`, the default up to 0.2.0

- [The `aggregate` protocol, as frozen](aggregate-protocol.md)
- [Figures of `aggregate` at release 937a18a](aggregate-figures.md)
- [What a relay sends for each fix](stream-and-fix-coding.md)
- [Choosing, replacing and judging relays](relay-election.md)
- [Failover speed](failover-speed.md)
- [False verdicts against honest relays](false-verdicts.md)
- [Staying out of congestion collapse](overload.md)
- [Capacity: bursts, fading, 1200 units and grounded drones](capacity.md)
- [Recovering from a collapse](collapse-recovery.md)
- [Convergence after a partition](heal-convergence.md)
- [Jam sensing](jam-sensing.md)
- [Needless reactions](needless-reactions.md)
- [Rogues on a full channel](rogue-load.md)
- [The sweep's late updates](sweep-tail.md)
- [When relays send their tips](tip-sweeps.md)
- [Publishing a proof that one non-relay holds](proof-publication.md)
- [600 real processes against the simulator](real-processes.md)

## Measurements and reviews

Every review and user test here is model-made.

### Measurements

- [Where the time goes](where-the-time-goes.md)
- [The independent check](independent-check.md)
- [`rotating` on new seeds and on several machines](rotating-on-several-machines.md)
- [Costs of the components outside dissemination](component-costs.md)
- [What colluding insiders do to the deadline](crowds-of-rogues.md)
- [The outside check of 0.4.0](outside-check-of-0.4.0.md)
- [The outside check of 0.5.0, and a one-hour soak](outside-check-of-0.5.0.md)
- [182 cases, load runs and random faults, run from outside](cases-from-outside.md)
- [Four open bugs in small simulations](late-perimeters-and-slow-verifiers.md)
- [The full-size runs on several machines](full-size-on-several-machines.md)
- [Version 0.4.0 on one machine](final-runs-on-one-machine.md)

### Reviews

- [Review of `rotating`](rotating-review.md)
- [Review of the checker's changes since 937a18a](checker-review.md)
- [Reading the code against its specifications](specification-review.md)
- [Review of the vector arithmetic](vector-arithmetic-review.md)
- [Review of two harness corrections](harness-corrections.md)
- [Review of the tests that changed](review-of-changed-tests.md)
- [A user's test of zones, gateways and the record](test-of-zones-and-gateways.md)
- [Three fixes had no test that failed without them](fixes-without-a-failing-test.md)
- [Following the task pages and the formats as written](task-page-walk-through.md)
- [A user's test of thinning, forks, the backhaul and planning](test-of-thinning-forks-and-planning.md)
- [Outside checks of 0.5.0 and of its fixes](outside-check-of-0.6.0.md)

## Defects

How each was found, its cause, and its fix or why it has none.

### Delivery, radios and resources

- [A constant delay throttled small fleets](constant-delay-throttled-small-fleets.md)
- [A listener under fading stopped asking near its deadline](fading-listener-backs-off.md)
- [A flood could raise the cadence to four fixes for 20 s](fourth-fix-after-congestion.md)
- [A full buffer counted as latency](full-buffer-counted-as-latency.md)
- [A roster of 8,192 units exceeded 64 MiB](large-roster-exceeded-the-memory-limit.md)
- [Late nodes needed more CPU time](late-nodes-need-more-cpu.md)
- [A hub that filled its history passed 64 MiB](hub-memory-while-filling.md)
- [A long chain of crews is late under loss](long-chain-is-late.md)
- [With slots of several seconds, whole updates were lost](long-slots-lose-updates.md)
- [A member got half of the stream on an idle channel](member-throttled-on-an-idle-channel.md)
- [A missing radio interface stopped the node](missing-radio-stopped-the-node.md)
- [A node with `may_relay = false` reported itself a relay](non-relay-reported-as-relay.md)
- [Destinations that were switched off cut off the others](offline-unicast-destinations.md)
- [One link between two groups carried nothing](one-link-between-two-groups.md)
- [Ten running units of a 600-unit roster were late](partly-deployed-roster.md)
- [A reload or a large submission stopped the protocol thread](protocol-thread-stalls.md)
- [A radio's latency counted as congestion](radio-latency-counted-as-congestion.md)
- [The run that replaced a lost one came too late](replacement-run-too-late.md)
- [Flooders and leeches drew the roster from every holder](rogues-drew-the-roster.md)
- [Small bundles were dropped on a channel with room](small-bundles-shed-without-overload.md)
- [Replays made a small fleet late on the UDP radio](small-fleet-late-on-udp.md)
- [Bursts that hit each node at another time cut a chain](staggered-bursts.md)
- [On IP radios an uplink without a poll was sent once or twice](too-few-uplinks-without-a-poll.md)
- [A viewer on the radio missed updates](viewer-missed-updates.md)
- [Dialling kept a slow link down](backhaul-dialling.md)
- [The backhaul lost or blamed what honest peers sent](backhaul-honest-peers.md)
- [A panic left the node half alive](panic-in-a-node-thread.md)
- [A crew that no forwarder could hear was cut off](forwarders-that-cannot-hear-a-crew.md)
- [A new unit that could not receive was never shown](new-unit-that-cannot-receive.md)
- [Connected crews saw nothing among ridges](crews-that-no-forwarder-served.md)

### Last positions and restarts

- [A moment's agreement released older heads](brief-agreement-released-older-heads.md)
- [One far position kept last positions flagged for 90 s](far-position-prolonged-the-hold-back.md)
- [A fetched last position was lost at a restart](fetched-position-lost-at-a-restart.md)
- [A node that was away keeps a retired unit's earlier position](last-position-missed-while-away.md)
- [A unit that stopped signing out of range kept its last position to itself](own-last-run-never-passed-on.md)
- [A radio's latency kept a node from asking for silent heads](silent-heads-behind-radio-latency.md)
- [Silent heads were late, or older after a restart, in a large roster](silent-heads-in-a-large-roster.md)
- [A restarted node shows a silent unit late while others come and go](silent-unit-while-units-return.md)
- [Different rosters hid silent units](silent-units-hidden-by-rosters.md)
- [A superseded head was sent at a heal](superseded-head-at-a-heal.md)
- [A reused device's position went backwards](reused-device-kept-its-counter.md)

### Time

- [A fetched head was not shifted](fetched-head-was-not-shifted.md)
- [A fix with a future date was signed once that date had come](future-fix-signed-later.md)
- [An update from a wrong future time was passed on later](future-update-passed-on-later.md)
- [A hop key that arrived under a wrong time](hop-key-under-wrong-time.md)
- [A missed hop key needed a common clock](hop-key-without-common-clock.md)
- [A late source lowered ages at a start](late-source-lowered-ages-at-a-start.md)
- [A node without GNSS never heard a lone unit](node-without-gnss-never-joins.md)
- [An older head replaced a shifted one](older-head-replaced-a-shifted-one.md)
- [An older position replaced the last one after a power cycle](older-position-replaced-the-last-after-a-power-cycle.md)
- [One epoch moved the clock](one-epoch-moves-the-clock.md)
- [A boot under an outvoted time lost the stored heads](outvoted-boot-lost-stored-heads.md)
- [An outvoted node reserved slots and retired its key](outvoted-node-made-updates.md)
- [Two nodes confirmed each other's wrong time](pair-confirmed-a-wrong-time.md)
- [A pair that was 2 s ahead was cut off without a warning](pair-two-seconds-ahead.md)
- [A paused node without GNSS time took its buffer for a correction](paused-listener-stepped-back.md)
- [A position went back when the time returned](position-went-back-when-time-returned.md)
- [Prompt nodes saw almost nobody beside three late receivers](prompt-nodes-blind-beside-late-ones.md)
- [A prompt unit is not shown by late ones that have set their system clocks](prompt-unit-among-late-ones.md)
- [Replays outvoted a live neighbour](replays-outvote-a-live-neighbour.md)
- [A restart across a change of time](restart-after-a-time-that-was-ahead.md)
- [A sequence number decreased after a time correction](sequence-decreases-after-a-correction.md)
- [Silent units after a time correction](silent-units-after-a-correction.md)
- [A source's delay set the clock back](source-delay-sets-the-clock-back.md)
- [A stored head confirmed a wrong time](stored-head-confirmed-a-wrong-time.md)
- [`submit` confirmed records at a node with a wrong time](submit-at-a-node-with-a-wrong-time.md)
- [`has_time_conflict` was set on a full channel](time-conflict-on-a-full-channel.md)
- [Updates reached the disk before their time did](time-stored-after-its-updates.md)
- [Two late receivers keep each other's delay](two-late-receivers.md)
- [A wrong time was adopted against all peers](wrong-time-adopted-against-peers.md)
- [Stopped receivers, followers and drift](stopped-receivers-and-drift.md)
- [Three limits of the time, tried again](lost-counters-and-replays.md)
- [Two regressions of the time's and the backhaul's fixes](followers-and-departed-neighbours.md)
- [An emergency without time, a wrong receiver in holdover, and a slow probe](three-finds-of-the-last-test.md)

### Forks, proofs and blame

- [An altered proof verified](altered-proof-verified.md)
- [All holders of a conflicting certificate were blamed before one could send it](blame-before-the-conflict-was-known.md)
- [A fork that lone nodes heard briefly stayed unmarked](brief-fork-at-lone-nodes.md)
- [A false checkpoint went unnoticed after a restart](checkpoint-across-a-restart.md)
- [A receipt could name another sender's frame](colliding-receipts.md)
- [Evidence of a fork expired while the nodes were off](evidence-expired-during-an-outage.md)
- [Evidence was unaffordable, lost or expired on a congested channel](evidence-published-once.md)
- [An insider's tips cancelled the search for its fork](false-tips-cancel-the-search.md)
- [A fork stays unmarked while other traffic holds the radio's queue](fork-behind-foreign-traffic.md)
- [Fork evidence after a time correction](fork-evidence-after-a-time-correction.md)
- [A fork stayed unmarked unless both whole sides met cleanly](fork-hidden-by-imperfect-heal.md)
- [Nine forks in one partition hid each other](fork-hidden-by-many-clones.md)
- [A branch could hide in a large bundle](fork-hidden-in-large-bundle.md)
- [A coverage omitted the last units of a large roster](fork-hidden-in-large-roster.md)
- [On a slow channel a coverage got no tips](fork-hidden-on-slow-channel.md)
- [A fork stayed unmarked if one branch was only a fetched last position](fork-in-a-fetched-head.md)
- [After repeated heals, honest notices were dropped](fork-search-out-of-budget.md)
- [A fork that left no gap stayed unmarked](fork-without-a-gap.md)
- [An insider could make a node blame an honest sender](honest-senders-were-blamed.md)
- [A late run was not compared with the link of a cut run](late-run-beside-a-cut-run.md)
- [One uplink made honest nodes ignore each other](linked-uplink-blames-collectors.md)
- [Every node published notices during a blackout](notices-in-a-blackout.md)
- [Notices went before bundles in the turn of a proof](notices-took-a-proofs-turn.md)
- [A proof grew past its limit when a node passed it on](proof-grew-past-its-limit.md)
- [A signer could hide a fork behind a hash collision](update-hash-collision.md)
- [An update inside a long link was shown and never marked](update-inside-a-long-link.md)

### Keys, the authority and submissions

- [The manual's crash repair issued one hop key epoch twice](authority-crash-repair.md)
- [An authority command exited 2 after it had saved its change](authority-exit-status.md)
- [A kill left the authority's seed in a hidden file](authority-secret-copy.md)
- [A member's first copies waited behind parity and records](bundles-behind-parity-and-records.md)
- [A fleet that waited for its first fix filled the channel with certificates](certificates-before-the-first-fix.md)
- [A node without the hop key confirmed records and lost some](confirmed-submission-lost-without-the-hop-key.md)
- [Nodes took contradicting records silently](contradicting-records.md)
- [A discarded perimeter came back through a roster](discarded-perimeter-in-a-roster.md)
- [`revoke` could hit the wrong one of two equivalent callsigns](equivalent-callsigns.md)
- [What a revoked device does with the fallback key](fallback-key-abuse.md)
- [One intact authority is reported as a second copy](false-report-of-a-second-authority.md)
- [A flood of work stamps delayed certificates](flood-of-work-stamps.md)
- [A new device could not pass on the hop key in use](hop-key-in-use-left-out.md)
- [The authority issued a configuration that no node starts with](issued-configuration-out-of-range.md)
- [A large perimeter never crossed a slow channel](large-perimeter-never-spread.md)
- [`submit` refused the largest enrolment](largest-enrolment-refused.md)
- [The last position under a retired key was lost](last-position-under-a-retired-key.md)
- [A linked authority file was replaced by a plain copy](linked-authority-file.md)
- [A node without the hop key showed itself as suspect](locked-out-node-suspects-itself.md)
- [Units that were locked out for lack of a certificate](lockout-without-certificate.md)
- [Many pending hop keys](many-pending-hop-keys.md)
- [A device signs with a key that was moved off it](moved-key-signs-again.md)
- [A new key's certificate was repeated too slowly](new-certificate-repeated-too-slowly.md)
- [A unit with a numeric callsign could not be named](numeric-callsigns.md)
- [Two running units with one id split the mesh](one-id-twice-split-the-mesh.md)
- [A perimeter that was submitted at a retired node never spread](perimeter-at-a-retired-node.md)
- [A perimeter waited behind an enrolment's certificates](perimeter-behind-an-enrolment.md)
- [A node with the revocation in its roster took a position signed after it](position-signed-after-a-revocation-in-the-roster.md)
- [Records in a roster never spread](records-in-a-roster-never-spread.md)
- [A replaced key's last position read as trusted](replaced-key-shown-as-trusted.md)
- [A replacement's file carried another unit's hop key](replacement-carries-another-units-hop-key.md)
- [A retired key could replace the last position that honest nodes pass on](retired-key-replaced-served-heads.md)
- [Several retired devices drew an answer from every neighbour](retired-keys-defeated-suppression.md)
- [Devices with replaced keys drew 8% of the channel](retired-keys-draw-answers.md)
- [Retired devices drew hop key chunks for good](retired-keys-drew-hop-key-chunks.md)
- [A retired node lost what it had confirmed](retired-node-lost-submissions.md)
- [A retired unit's position goes back after a restart on an empty disk](retired-position-goes-back-after-a-restart.md)
- [A revocation waited behind certificates](revocation-behind-certificates.md)
- [Each later command delayed an earlier revocation](revocation-behind-later-hop-keys.md)
- [`revoke` chose its hop key time before it had the lock](revocation-behind-the-lock.md)
- [A revocation could spread without its hop key](revocation-without-its-hop-key.md)
- [A revoked device that was away does not learn of it while its hop key works](revoked-device-that-was-away.md)
- [A rotation after an unsubmitted revocation left the lost device the hop key](rotation-after-an-unsubmitted-revocation.md)
- [A scheduled rotation could silence a running unit](scheduled-rotation-gaps.md)
- [A scheduled rotation skips a slot](scheduled-rotation-skips-a-slot.md)
- [`SIGHUP` with an unchanged identity file printed nothing](silent-reload.md)
- [Submissions stayed at a node that could not unwrap the hop key](submission-at-a-node-without-the-hop-key.md)
- [A perimeter submitted at a node without GNSS did not spread](submission-beside-scheduled-rotations.md)
- [Records do not spread while no node has GNSS time](submission-in-a-mesh-without-gnss.md)
- [Records submitted at a marked or retired node went nowhere](submit-at-a-retired-node.md)
- [`submit` confirmed records that were not on disk](submit-confirmed-before-the-store.md)
- [`submit` was refused at a relay that kept the mesh's time](submit-refused-at-a-healthy-relay.md)
- [A unit list lost rows with exit status 0](unit-list-dropped-rows.md)
- [A withdrawal under a retired key](withdrawal-under-a-retired-key.md)
- [Orders and zones under a wrong time](messages-under-a-wrong-time.md)
- [A hop key spread without its revocations, and `submit` confirmed what it could not spread](hop-key-spread-without-a-revocation.md)
- [An old copy of the authority hit working units, and `sync` gave false all-clears](old-authority-hit-working-units.md)
- [Unit lists were misread without a word](unit-lists-were-misread.md)
- [Valid unit lists were refused](valid-unit-lists-were-refused.md)

### Messages and zones

- [The emergency of a retired device never arrived](alarms-of-a-retired-device.md)
- [A new node got open emergencies and safety zones last](catch-up-ignored-harm.md)
- [Zones and alerts that had ended came back or stayed](ended-zones-and-alerts-returned.md)
- [A message without a time never ended, and a wrong time deleted messages](messages-without-a-time.md)
- [Quotas displaced messages in force, and what had ended returned](quotas-displaced-messages-in-force.md)
- [A message that the rate refused never crossed the backhaul](refused-messages-were-never-repaired.md)
- [A renewal removed zones, and outlasted their withdrawal](renewal-removed-zones.md)
- [Messages under a retired key: one policy](retired-keys-one-policy.md)
- [A word was read as an option, and a name as another unit](words-and-names-on-the-command-line.md)
- [Three defects beside the fixes for retired keys](retired-devices-after-the-fixes.md)
- [An expiry, or one client's wrong time, withheld the all-clear](false-catching-up.md)
- [An acknowledgement of a retired key's order reached no other node](receipts-of-a-retired-keys-order.md)

### Alerts

- [A new node gave an all-clear before it had the zones](all-clear-before-the-zones.md)
- [A returning node gave an all-clear from a superseded perimeter](all-clear-from-old-perimeter.md)
- [An all-clear while last positions were withheld](all-clear-while-heads-were-withheld.md)
- [Distances were wrong at the second of two distant fires](distant-fires.md)
- [An insider's false perimeter version withholds the all-clear](false-perimeter-version.md)
- [A forward jump of the time raises overdue alerts](overdue-at-a-forward-jump.md)
- [An update without a position ended an overdue alert](overdue-ended-without-a-position.md)
- [A unit that could not sign got no alert for itself](own-alerts-without-signing.md)
- [A fix whose time was refused cleared the own alert](refused-fix-cleared-an-alert.md)
- [A revocation hid a mark and an unchecked crew](revocation-hid-alerts.md)
- [Drones of unknown height or with old positions displaced a measured conflict](uncertain-drones-displaced-conflict.md)
- [A running unit that never had a fix was never overdue](unit-without-a-first-fix.md)
- [An unknown velocity or climb counted as standing still](unknown-motion.md)
- [An acknowledged drop zone hid the next one](acknowledged-zone-hid-the-next.md)

### Receivers and autopilots

- [A lost sentence or a slow receiver read `no_fix`](brief-false-no-fix.md)
- [A datum that was not repeated counted as WGS 84](datum-assumed-after-a-timeout.md)
- [A restart, or a second receiver, hid the datum](datum-lost-at-a-restart.md)
- [A reopened link forgot the receiver's datum](datum-lost-at-reconnection.md)
- [A datum outlasted the receiver that declared it](datum-never-expired.md)
- [An estimate that had left its receiver was live](diverged-autopilot-estimate.md)
- [One drone's barometric drift hid a conflict](drifted-height-signed.md)
- [A geoid separation of zero was believed](ellipsoid-height-equal-to-sea-level.md)
- [The start of a spike in an autopilot's estimate was signed](estimate-spike-between-fixes.md)
- [PX4's extrapolated position was signed after each reconnection](extrapolated-fix-before-heartbeat.md)
- [An accelerating drone read `no_fix`](false-no-fix-in-acceleration.md)
- [Dead reckoning without satellites was a live fix](fix-without-satellites.md)
- [A Garmin receiver's datum was ignored](garmin-datum.md)
- [The end of a 2D fix was signed as a climb](gpsd-climb-after-a-2d-fix.md)
- [gpsd's derived climb rate passed for a measured one](gpsd-derived-climb.md)
- [gpsd passed a held height off as measured](gpsd-held-height.md)
- [Another unit's receiver on the same gpsd could be signed](gpsd-receiver-of-another-unit.md)
- [After gpsd's receiver reset or was replugged, there was no fix until a restart](gpsd-receiver-reset.md)
- [A second receiver on gpsd cost the first its fix or its height](gpsd-second-receiver.md)
- [A receiver with sensor fusion had no fix through gpsd](gpsd-sensor-fusion.md)
- [One lost sentence cost a gpsd unit its velocity or its fix for good](gpsd-split-epochs.md)
- [A receiver without RMC had no velocity through gpsd](gpsd-vtg-velocity.md)
- [A receiver's height error after an outage was signed](height-error-after-an-outage.md)
- [A receiver's height error at a node's start was signed](height-error-at-the-start.md)
- [The assumed height of a first 2D fix was shown as measured](height-of-a-first-2d-fix.md)
- [A stalled autopilot link lost the traffic height offset](height-offset-lost-in-a-stall.md)
- [The height was unknown after an autopilot reset its estimate](height-unknown-after-estimate-reset.md)
- [A receiver's lasting height error is signed](lasting-height-error-of-a-receiver.md)
- [A unit on gpsd sends its first update late](late-start-on-gpsd.md)
- [A stall of the link, or one wrong time, misdated an autopilot's positions](mavlink-positions-misdated.md)
- [An autopilot's dead reckoning stayed live](mavlink-repeated-fix.md)
- [Slow MAVLink streams were never requested](mavlink-streams-not-requested.md)
- [NMEA datagrams without a line feed were read every 16 KiB](nmea-without-line-feeds.md)
- [Traffic reports kept an autopilot's height offset after its reboot](outdated-traffic-height-offset.md)
- [A receiver's declared datum was ignored](receiver-datum.md)
- [A drone on its second receiver had no fix](second-gnss-receiver.md)
- [A second receiver without a fix hid the good one on its stream](second-nmea-receiver-without-fix.md)
- [Sentences at different rates lost the velocity, the height or the fix](sentences-at-different-rates.md)
- [Two vehicles with one system id, and a gimbal on the autopilot's port](shared-mavlink-system-id.md)
- [A single fix after a start was lost](single-fix-after-a-start.md)
- [An autopilot was told of the drones near its old position](traffic-around-old-position.md)
- [Traffic reports put a level drone far below the autopilot](traffic-offset-while-the-height-is-disputed.md)
- [A `udpout` link never recovered, and never started for NMEA](udpout-link-never-reopened.md)
- [The date in ZDA was lost](zda-date-not-read.md)
- [ADS-B tracks were lost or misdated](adsb-tracks-lost-or-misdated.md)
- [A missing unit was taken for a resting one](landed-without-evidence.md)
- [Four faults of a node's inputs and outputs](old-gpsd-own-listen-address-and-zone-readers.md)
- [One danger hid another from the pilot](one-danger-hid-another-from-the-pilot.md)
- [Three faults of the fixes for zones, ADS-B and landings](overlapping-zones-in-tak-and-misread-clocks.md)

### Perimeter files

- [A cloud was signed as the burned ground](cloud-signed-as-perimeter.md)
- [Infrared layer names merged unrelated shapes](infrared-folder-names.md)
- [Overlapping polygons took gigabytes](overlapping-footprints.md)
- [One page of a download was signed as the whole fire](paged-download-signed.md)
- [GeoJSON in another datum was read as WGS84](perimeter-datum.md)
- [Parts of a fire were dropped silently](perimeter-dropped-parts.md)
- [A label with "no data" or "cloud cover" dropped the fire](perimeter-label-dropped-fire.md)
- [Signed outlines crossed themselves](self-intersecting-outline.md)
- [Zone files lost or misread shapes](zone-files-lost-or-misread-shapes.md)

### TAK clients

- [An alert of a kind that was removed from `alert_kinds` was never cancelled](cot-alert-of-a-removed-kind.md)
- [A CoT alert outlasted the node's restart](cot-alerts-across-a-restart.md)
- [A kill just after an alert's end left it in TAK clients](cot-cancellation-lost-at-a-kill.md)
- [A restart cancelled CoT alerts that the node never sent](cot-cancelled-unsent-kinds.md)
- [TAK clients missed alerts](cot-missing-alerts.md)
- [A restart left an earlier perimeter's shapes in TAK clients](cot-shapes-outlasted-a-restart.md)
- [CoT dated stored positions with the present](cot-undated-positions.md)
- [Closed CoT clients kept their slots](idle-cot-clients.md)
- [The route check dropped CoT for a client on the same host](local-cot-client-refused.md)
- [A large perimeter did not reach a tablet over Wi-Fi](perimeter-over-lossy-udp.md)
- [Unicast CoT fell back to the radio](unicast-cot-on-the-radio.md)
- [A TAK user's emergency was late or lost](tak-emergency-was-late-or-lost.md)
- [Events to and from TAK vanished](tak-events-vanished.md)
- [A web page, or any host, could sign through the CoT port](web-page-on-the-cot-port.md)

### The map and the API

- [A node did not start without its tablet's link or its tiles](absent-tablet-stopped-the-node.md)
- [A panic in `/v1/usng`, and evicted event streams](api-small-faults.md)
- [A warning to a suspended terminal stopped the node](blocked-standard-error.md)
- [One blocked tile read stopped the API](blocked-tile-read.md)
- [An old acknowledgement hid a new or escalated alert](map-acknowledgement-hides-new-alert.md)
- [A click selected another unit](map-click-selects-another-unit.md)
- [The map said "0 m apart" for drones 25 m apart](map-conflict-distance.md)
- [An alert's age froze while the node was down](map-frozen-alert-age.md)
- [The map ignored a tap on an alert just after it had loaded](map-ignored-the-first-tap.md)
- [New alerts arrived out of view](map-new-alert-out-of-view.md)
- [A node that waited to sign had no banner](map-no-banner-while-waiting-to-sign.md)
- [A card showed one proof and saved another](map-outdated-proof.md)
- [Two close drones carried each other's callsigns](map-swapped-labels.md)
- [The map never started in a browser that blocks storage](map-without-storage.md)
- [The metrics counted no crews in burned ground without a perimeter](metrics-without-perimeter.md)
- [A slow reader got events that were 23 s old](slow-event-reader.md)
- [Refusals lacked their cause, or were missing](unclear-refusals.md)
- [Any account on a command node's host could give orders](any-account-could-give-orders.md)
- [The map hid emergencies, warnings and changes](map-hid-what-had-changed.md)
- [One press on the map was signed several times, or never](one-press-signed-several-times-or-never.md)

### History and the disk

- [The counter's ranges covered the present](counter-ranges-cover-the-present.md)
- [One damaged state file stopped the node at every start](damaged-state-file-stopped-the-node.md)
- [One failed sync on a full disk stopped signing](failed-sync-on-a-full-disk.md)
- [`history --from 1h` followed a wrong system clock](history-durations.md)
- [A corrected time left the history's end in the future](history-end-after-time-correction.md)
- [A replaced key could put unsigned positions into an export](history-forged-by-old-key.md)
- [A unit out of range recorded none of its own positions](history-own-positions.md)
- [`history --to` left out a crew's last position](history-range-end.md)
- [An export called a current key replaced](history-scheduled-key.md)
- [`history` read a time of day as a duration](history-time-of-day.md)
- [A mark was shown before it was stored](mark-shown-before-it-was-stored.md)
- [A full disk lost new records, and the history was never synced](records-on-a-full-disk.md)
- [A restored state directory got an honest unit marked](restored-state-signs.md)
- [A reused device mixed two incidents' history](reused-state-directory.md)
- [Stored last positions were lost](silent-heads-lost-on-disk.md)
- [A node on a slow disk never signed](slow-disk-never-signed.md)
- [One stalled sync paused signing](stalled-sync-paused-signing.md)
- [A restart dropped the track that led up to a long silence](track-after-silence.md)
- [The archive took every inode](archive-took-every-inode.md)
- [Exports hid what they lacked, and called an honest one forged](export-hid-what-it-lacked.md)
- [The fill read complete with history missing](fill-read-complete-with-history-missing.md)
- [A full btrfs killed the node, and a frozen file system stopped it](picture-file-on-the-protocol-thread.md)
- [A recovered device's export ended in the future](export-ended-in-the-future.md)

### Upgrades

- [The first release opened a newer state directory](rollback-opened-newer-state.md)
- [A retired unit that was never switched on is overdue after the upgrade](unused-retired-unit-is-overdue.md)
- [The upgrade gave an all-clear if the old node stopped between two segments](upgrade-all-clear-between-segments.md)
- [The upgrade loses a retired unit's position that is over 31 minutes old](upgrade-loses-old-retired-positions.md)
- [An upgrade lost a revoked crew's last position](upgrade-lost-a-revoked-unit.md)
- [After an upgrade on a full disk, a restart ended the overdue alerts](upgrade-on-a-full-disk-loses-the-retired-units.md)
- [An upgrade revived a replaced key](upgrade-revived-a-replaced-key.md)
- [The upgrade deleted a hub's history](upgrade-deleted-a-hubs-history.md)

### Tools, tests and packaging

- [`check` blamed the protocol for a damaged record](check-blames-protocol-for-damage.md)
- [The script that takes out defences no longer built](defence-edits-outdated.md)
- [`informational` hid missed deadlines](informational-hid-missed-deadlines.md)
- [Two browser tests failed now and then](intermittent-browser-tests.md)
- [The package's manual had dead links, and loaded no new keys](packaged-manual.md)
- [report.html showed an unscripted outage as a scripted kill](report-omits-unscripted-outage.md)
- [Every local user could read the TAK Server's password](tak-password-readable-by-all.md)
