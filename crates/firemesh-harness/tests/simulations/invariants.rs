//! The five invariants of the rotating protocol, each measured on what a small fleet transmits.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use firemesh_check::{Report, check_record};
use firemesh_dissemination::parameters::{REQUEST_SHARE, ROUND_MS, SYNC_SHARE};
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_proto::{Input, Output, Protocol, ProtocolKind};
use firemesh_replica::parameters::MAX_SIGNATURE_INTERVAL_MS;
use firemesh_types::{FeedEvent, FrameType, KeyId, Monotonic, ProtocolStatus, UnitId, UnixMs};

const FLEET: &str = r#"
name = "test"
duration_s = 31
clock_skew_ms = 0
group = [
    { name = "crews", kind = "crew", count = 30, layout = { shape = "rectangle", center_m = [0, 0], size_m = [20000, 3000] } },
    { name = "drones", kind = "drone", count = 18, layout = { shape = "line", from_m = [-9000, 0], to_m = [9000, 0] } },
]
"#;
const SLOT_MS: UnixMs = 500;
const BITRATE_BPS: usize = 600_000;
/// The seconds in which a script disturbs the fleet, and those after it.
const TROUBLE_S: Range<i64> = 14..22;
const RECOVERY_S: Range<i64> = 22..27;

static UNDISTURBED: LazyLock<(Report, Log)> = LazyLock::new(|| simulate_fleet("", 0.0, ""));

struct Transmission {
    time_ms: UnixMs,
    unit: UnitId,
    frame_type: FrameType,
    length: usize,
    /// How long the oldest frame in the radio's queue had waited.
    queue_delay: Duration,
}

#[derive(Default)]
struct Log {
    start_ms: Option<UnixMs>,
    transmissions: Vec<Transmission>,
    /// When each bundle was sent that is older than any live one, with its units and their fix times.
    old_bundles: Vec<(UnixMs, Vec<(UnitId, UnixMs)>)>,
}

/// Logs what the protocol inside transmits.
struct Meter {
    inner: Box<dyn Protocol>,
    unit: UnitId,
    clock_offset_ms: UnixMs,
    queued_times: VecDeque<Monotonic>,
    log: Arc<Mutex<Log>>,
}

impl Meter {
    fn log_outputs(&mut self, now: Monotonic, outputs: &[Output]) {
        let mut log = self.log.lock().unwrap();
        let unix_ms = self.clock_offset_ms + now.micros as UnixMs / 1000;
        let start_ms = *log.start_ms.get_or_insert(unix_ms);
        let time_ms = unix_ms - start_ms;
        for output in outputs {
            match output {
                Output::Transmit {
                    frame, frame_type, ..
                } => {
                    self.queued_times.push_back(now);
                    log.transmissions.push(Transmission {
                        time_ms,
                        unit: self.unit,
                        frame_type: *frame_type,
                        length: frame.len(),
                        queue_delay: now - self.queued_times[0],
                    });
                }
                Output::Feed(FeedEvent::RelayedOld(updates)) => {
                    let updates = (updates.iter())
                        .map(|&(unit, slot)| (unit, slot as UnixMs * SLOT_MS - start_ms));
                    log.old_bundles.push((time_ms, updates.collect()));
                }
                _ => {}
            }
        }
    }
}

impl Protocol for Meter {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        if let Input::FramesSent(_, count) = input {
            self.queued_times.drain(..count);
        }
        let first_index = outputs.len();
        self.inner.handle_input(now, input, outputs);
        self.log_outputs(now, &outputs[first_index..]);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        let first_index = outputs.len();
        let next_poll = self.inner.poll(now, outputs);
        self.log_outputs(now, &outputs[first_index..]);
        next_poll
    }

    fn get_receive_delay(&self) -> Duration {
        self.inner.get_receive_delay()
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.inner.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.inner.export_proof(key)
    }
}

impl Log {
    fn iter_window(&self, window_s: Range<i64>) -> impl Iterator<Item = &Transmission> {
        (self.transmissions.iter()).filter(move |sent| window_s.contains(&(sent.time_ms / 1000)))
    }

    /// Returns the share of the channel that the frames ask for, with `overhead_bytes` for each.
    fn compute_offered_load(
        &self,
        window_s: Range<i64>,
        overhead_bytes: usize,
        is_counted: impl Fn(FrameType) -> bool,
    ) -> f64 {
        let capacity_bytes = window_s.clone().count() * BITRATE_BPS / 8;
        let frames = self
            .iter_window(window_s)
            .filter(|sent| is_counted(sent.frame_type));
        frames
            .map(|sent| sent.length + overhead_bytes)
            .sum::<usize>() as f64
            / capacity_bytes as f64
    }

    /// Returns the nodes that send data, once for each second in which they do.
    fn list_forwarders(&self, window_s: Range<i64>) -> BTreeSet<(i64, UnitId)> {
        (self.iter_window(window_s))
            .filter(|sent| sent.frame_type == FrameType::Relay)
            .map(|sent| (sent.time_ms / 1000, sent.unit))
            .collect()
    }
}

/// Jams 40% of the frequencies throughout, and `surge_loss` of the rest during `TROUBLE_S`.
fn simulate_fleet(channel_keys: &str, surge_loss: f64, event: &str) -> (Report, Log) {
    let Range { start, end } = TROUBLE_S;
    let text = format!(
        r#"{FLEET}
        channel = {{ bitrate_bps = {BITRATE_BPS}, {channel_keys} }}
        jammer = [
            {{ pattern = "random", loss = 0.4 }},
            {{ pattern = "random", loss = {surge_loss}, start_s = {start}, end_s = {end} }},
        ]
        event = [{event}]"#
    );
    let scenario = Scenario::parse(Path::new("test.toml"), text, Overrides::default()).unwrap();
    let (directory, log) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Log>>::default());
    let shared_log = log.clone();
    let options = SimOptions {
        factory: Arc::new(move |boot| {
            Box::new(Meter {
                unit: boot.identity.certificate.key.unit,
                clock_offset_ms: boot.wall_clock_ms - boot.now.micros as UnixMs / 1000,
                queued_times: VecDeque::new(),
                log: shared_log.clone(),
                inner: ProtocolKind::Rotating.start(boot),
            })
        }),
        ..SimOptions::new(ProtocolKind::Rotating, Some(1))
    };
    simulate(scenario, options, directory.path()).unwrap();
    let report = check_record(directory.path()).unwrap();
    assert_eq!(report.harness.failures, Vec::<String>::new());
    (report, std::mem::take(&mut log.lock().unwrap()))
}

#[track_caller]
fn assert_at_most(value: f64, limit: f64) {
    assert!(value <= limit, "{value} exceeds {limit}");
}

#[test]
fn nodes_that_start_with_empty_disks_need_no_more_bytes_than_current_ones() {
    let event = r#"{ at_s = 14, action = "kill", group = "crews", count = 20, duration_s = 8, disk = "empty" }"#;
    let (report, log) = simulate_fleet("", 0.0, event);
    assert!(report.passed, "{}", report.format_verdict());
    let compute_load = |log: &Log| log.compute_offered_load(RECOVERY_S, 0, |_| true);
    assert_at_most(compute_load(&log), 1.25 * compute_load(&UNDISTURBED.1));
    // The killed units are silent until they sign again, so their last updates are due.
    let is_last_update = |&(unit, fix_ms): &(UnitId, UnixMs)| {
        fix_ms <= TROUBLE_S.start * 1000
            && log
                .iter_window(0..TROUBLE_S.end - 1)
                .filter(|sent| sent.unit == unit)
                .all(|sent| sent.time_ms < fix_ms + MAX_SIGNATURE_INTERVAL_MS)
    };
    for (time_ms, updates) in &log.old_bundles {
        assert!(
            *time_ms < RECOVERY_S.start * 1000 || updates.iter().any(is_last_update),
            "an old bundle at {time_ms} ms has no last update: {updates:?}"
        );
    }
}

/// No unit is off for long enough to count as silent, whose last bundle would rightly be sent.
#[test]
fn nodes_that_start_with_empty_disks_get_no_old_bundle() {
    let event = r#"{ at_s = 14, action = "kill", group = "crews", count = 20, duration_s = 0.5, disk = "empty" }"#;
    let (report, log) = simulate_fleet("", 0.0, event);
    assert!(report.passed, "{}", report.format_verdict());
    assert!(log.old_bundles.is_empty(), "{:?}", log.old_bundles);
}

#[test]
fn loss_recruits_no_forwarder_and_keeps_requests_within_their_shares() {
    let (_, log) = simulate_fleet("", 0.4, "");
    // The forwarders of adjacent rounds also send more, as backups and in repeats, and are no recruits.
    let forwarders = UNDISTURBED.1.list_forwarders(TROUBLE_S);
    let mut recruits = log.list_forwarders(TROUBLE_S);
    recruits.retain(|&(second, unit)| {
        (second - 1..=second + 1).all(|second| !forwarders.contains(&(second, unit)))
    });
    assert_at_most(recruits.len() as f64 / TROUBLE_S.count() as f64, 1.0);
    let (_, log) = simulate_fleet("", 0.8, "");
    let request_load =
        log.compute_offered_load(TROUBLE_S, 16, |frame_type| frame_type == FrameType::Pull);
    assert_at_most(request_load, REQUEST_SHARE.fraction + SYNC_SHARE.fraction);
}

#[test]
fn loss_of_a_rounds_forwarders_needs_no_detection() {
    let event =
        r#"{ at_s = 14, action = "kill", group = "drones", count = 2, select = "busiest" }"#;
    let (report, _) = simulate_fleet("", 0.0, event);
    let get_max_ms = |report: &Report| report.latency_ms.unwrap().max as f64;
    assert_at_most(
        get_max_ms(&report),
        get_max_ms(&UNDISTURBED.0) + 2.0 * ROUND_MS as f64,
    );
}

#[test]
fn offered_load_stays_below_the_capacity_and_no_frame_waits_for_a_round() {
    // An IP radio gives no back pressure, so only the budgets limit what its node offers.
    let (_, log) = simulate_fleet(r#"radio = "ip", frame_overhead_bytes = 71"#, 0.8, "");
    assert_at_most(log.compute_offered_load(TROUBLE_S, 71, |_| true), 1.0);
    let (_, log) = simulate_fleet("", 0.8, "");
    let delays = log.iter_window(TROUBLE_S).map(|sent| sent.queue_delay);
    assert_at_most(delays.max().unwrap().as_millis() as f64, ROUND_MS as f64);
}

#[test]
fn deadline_and_load_are_normal_as_soon_as_a_blackout_ends() {
    for surge_loss in [0.8, 1.0] {
        let (report, log) = simulate_fleet("", surge_loss, "");
        assert!(report.passed, "{}", report.format_verdict());
        let later_s = RECOVERY_S.start + 3..RECOVERY_S.end + 3;
        let compute_load = |log: &Log| log.compute_offered_load(later_s.clone(), 0, |_| true);
        assert_at_most(compute_load(&log), 1.25 * compute_load(&UNDISTURBED.1));
    }
}

#[test]
fn fleet_that_waits_for_its_first_fix_sends_no_certificates() {
    let events = ["crews", "drones"].map(|group| {
        format!(r#"{{ at_s = 0, action = "gnss_loss", group = "{group}", duration_s = 12 }}"#)
    });
    let (_, log) = simulate_fleet("", 0.0, &events.join(", "));
    // The first seconds have the requests for the hop key.
    let is_record = |frame_type| frame_type == FrameType::Record;
    assert_at_most(log.compute_offered_load(5..12, 16, is_record), 0.05);
}
