//! A node learns when no other hears it, and raises no false alarm at 40% loss.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use firemesh_harness::sim::SimOptions;
use firemesh_proto::{Input, Output, Protocol, ProtocolKind};
use firemesh_types::{KeyId, LinkId, Monotonic, ProtocolStatus, UnitId};

use crate::support::simulate_with_options;

/// Leaves the status, the alerts and the autopilot's text their share of the 10 s.
const DETECTION_MS: u64 = 6600;
const RECOVERY_MS: u64 = 5000;
const MUTE_MS: Range<u64> = 15_000..30_000;

/// Each time since a node's boot at which it has reported that it is unheard.
type Alarms = Vec<(UnitId, u64)>;

/// Drops what the protocol inside transmits during `mute_ms`, and records its alarms.
struct Probe {
    inner: Box<dyn Protocol>,
    unit: UnitId,
    boot_time: Monotonic,
    mute_ms: Range<u64>,
    next_sample_ms: u64,
    alarms: Arc<Mutex<Alarms>>,
}

impl Protocol for Probe {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        self.inner.handle_input(now, input, outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        let next_poll = self.inner.poll(now, outputs);
        let time_ms = (now - self.boot_time).as_millis() as u64;
        if self.mute_ms.contains(&time_ms) {
            let is_frame = |output: &mut Output| matches!(output, Output::Transmit { .. });
            let frame_count = outputs.extract_if(.., is_frame).count();
            if frame_count > 0 {
                let input = Input::FramesSent(LinkId::PRIMARY, frame_count);
                self.inner.handle_input(now, input, outputs);
            }
        }
        if time_ms >= self.next_sample_ms {
            self.next_sample_ms = time_ms + 100;
            if self.inner.get_status(now).is_unheard {
                self.alarms.lock().unwrap().push((self.unit, time_ms));
            }
        }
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

fn list_alarms(text: &str, mute_unit: Option<UnitId>) -> Alarms {
    list_alarms_with_relays(text, mute_unit, |_| true)
}

fn list_alarms_with_relays(
    text: &str,
    mute_unit: Option<UnitId>,
    may_relay: fn(UnitId) -> bool,
) -> Alarms {
    let alarms = Arc::<Mutex<Alarms>>::default();
    let shared_alarms = alarms.clone();
    let options = SimOptions {
        factory: Arc::new(move |mut boot| {
            let unit = boot.identity.certificate.key.unit;
            boot.may_relay = may_relay(unit);
            Box::new(Probe {
                unit,
                boot_time: boot.now,
                mute_ms: if mute_unit == Some(unit) {
                    MUTE_MS
                } else {
                    0..0
                },
                next_sample_ms: 0,
                alarms: shared_alarms.clone(),
                inner: ProtocolKind::default().start(boot),
            })
        }),
        ..SimOptions::new(ProtocolKind::default(), Some(1))
    };
    simulate_with_options(text, options);
    std::mem::take(&mut alarms.lock().unwrap())
}

/// The drones come first. All units are within one hop.
fn format_scenario(radio: &str, [drone_count, crew_count]: [u16; 2], duration_s: u32) -> String {
    let groups = [("drone", drone_count), ("crew", crew_count)].into_iter();
    let groups = groups.filter(|(_, count)| *count > 0).map(|(kind, count)| {
        format!(
            r#"{{ name = "{kind}", kind = "{kind}", count = {count}, layout = {{ shape = "disc", center_m = [0, 0], radius_m = 400 }} }},"#
        )
    });
    format!(
        r#"
        name = "test"
        duration_s = {duration_s}
        channel = {{ radio = "{radio}" }}
        jammer = [{{ pattern = "random", loss = 0.4 }}]
        group = [{}]
        "#,
        String::from_iter(groups)
    )
}

#[test]
fn only_a_mute_unit_is_unheard_whether_it_is_a_collector_or_not() {
    for radio in ["ip", "hopping"] {
        for (counts, unit) in [([1, 3], 0), ([1, 3], 1), ([3, 3], 0), ([0, 3], 0)] {
            let alarms = list_alarms(&format_scenario(radio, counts, 40), Some(UnitId(unit)));
            let case = format!("{radio}, {counts:?}, unit {unit}: {alarms:?}");
            assert!(alarms.iter().all(|alarm| alarm.0 == UnitId(unit)), "{case}");
            let times_ms = Vec::from_iter(alarms.iter().map(|(_, time_ms)| *time_ms));
            let (first_ms, last_ms) = (*times_ms.first().expect(&case), *times_ms.last().unwrap());
            assert!(
                (MUTE_MS.start..MUTE_MS.start + DETECTION_MS).contains(&first_ms),
                "{case}"
            );
            assert!(
                (MUTE_MS.end - 600..MUTE_MS.end + RECOVERY_MS).contains(&last_ms),
                "{case}"
            );
            assert!(
                times_ms.is_sorted_by(|first, second| second - first <= 600),
                "{case}"
            );
        }
    }
}

#[test]
fn loss_and_restarts_raise_no_alarm() {
    for radio in ["ip", "hopping"] {
        for counts in [[1, 1], [0, 2], [2, 0], [1, 4], [3, 6]] {
            let mut text = format_scenario(radio, counts, 90);
            if counts[1] > 2 {
                text += r#"event = [
                    { at_s = 20, action = "kill", group = "crew", count = 1, duration_s = 10 },
                    { at_s = 40, action = "kill", group = "drone", count = 1, duration_s = 10, disk = "empty" },
                    { at_s = 60, action = "gnss_loss", group = "crew", count = 1, duration_s = 15 },
                ]"#;
            }
            assert_eq!(list_alarms(&text, None), [], "{radio}, {counts:?}");
        }
    }
}

#[test]
fn unit_that_is_alone_is_unheard_unless_its_roster_has_no_other() {
    assert_eq!(list_alarms(&format_scenario("ip", [1, 0], 20), None), []);
    let mut text = format_scenario("ip", [1, 1], 20);
    text += r#"event = [{ at_s = 0, action = "kill", group = "crew" }]"#;
    assert_eq!(list_alarms(&text, None)[0].0, UnitId(0));
}

#[test]
fn a_pair_that_collects_its_own_runs_raises_no_alarm() {
    for counts in [[0, 2], [1, 1], [2, 0]] {
        let text = format_scenario("ip", counts, 60).replace("loss = 0.4", "loss = 0.02");
        for may_relay in [|_| false, |unit| unit != UnitId(0)] {
            assert_eq!(
                list_alarms_with_relays(&text, None, may_relay),
                [],
                "{counts:?}"
            );
        }
        let text = text.replace(
            r#"radio = "ip""#,
            r#"radio = "ip", latency_ms = [400, 400]"#,
        );
        assert_eq!(list_alarms(&text, None), [], "{counts:?} with latency");
    }
}
