//! Builds records of an ideal fleet, for a test to break. All times are scenario seconds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use firemesh_check::record::*;
use firemesh_check::{Clause, Report, check_record};
use firemesh_types::*;

pub const START_UNIX_MS: UnixMs = 1_785_607_200_000;
pub const SLOT_S: f64 = 0.5;
pub const LATENCY_S: f64 = 0.7;
/// Every node's monotonic clock minus true time.
const CLOCK_OFFSET_MICROS: i64 = 5_000_000 - START_UNIX_MS * 1000;

/// Crews 100 m apart on a line, started at time 0.
#[derive(Clone)]
pub struct Run {
    pub header: Header,
    pub truth: Vec<(f64, TruthEvent)>,
    /// Each node's events in all of its processes, in any order.
    pub feeds: Vec<Vec<(f64, FeedEvent)>>,
}

impl Run {
    pub fn new(node_count: usize, duration_s: f64) -> Self {
        let create_node = |index| Node {
            callsign: format!("CREW-{index}"),
            group: "crews".into(),
            kind: NodeKind::Crew,
            source_delay_ms: [0.0; 2],
            is_enrolled_late: false,
            net_index: Some(0),
            second_net_index: None,
            backhaul: None,
        };
        let header = Header {
            scenario: "test".into(),
            mode: Mode::Run,
            protocol: "ideal".into(),
            seed: 1,
            start_unix_ms: START_UNIX_MS,
            duration_s,
            warmup_s: 10.0,
            informational: Vec::new(),
            slot_length_ms: 500,
            clock_skew_ms: 50.0,
            range_ground_ground_m: 1500.0,
            range_air_ground_m: 6000.0,
            range_air_air_m: 15000.0,
            fading_loss: 0.0,
            channel: None,
            far_pairs: None,
            jammers: Vec::new(),
            nodes: (0..node_count).map(create_node).collect(),
        };
        let mut run = Self {
            header,
            truth: Vec::new(),
            feeds: vec![Vec::new(); node_count],
        };
        run.set_positions(0.0, (0..node_count).map(|index| 100.0 * index as f32));
        for index in 0..node_count {
            run.truth.push((
                0.0,
                TruthEvent::Started {
                    unit: to_unit(index),
                    boot_index: 0,
                    disk: DiskMode::Empty,
                },
            ));
        }
        run
    }

    pub fn set_positions(&mut self, time_s: f64, east_m: impl IntoIterator<Item = f32>) {
        self.truth.push((
            time_s,
            TruthEvent::Positions(east_m.into_iter().map(|east| [east, 0.0]).collect()),
        ));
    }

    pub fn kill(&mut self, index: usize, time_s: f64) {
        self.truth.push((
            time_s,
            TruthEvent::Killed {
                unit: to_unit(index),
            },
        ));
    }

    pub fn restart(&mut self, index: usize, down: Range<f64>, disk: DiskMode) {
        let boot_index = self.list_boot_times(index).len() as u32;
        self.kill(index, down.start);
        self.truth.push((
            down.end,
            TruthEvent::Started {
                unit: to_unit(index),
                boot_index,
                disk,
            },
        ));
    }

    pub fn partition(&mut self, sides: &[u8], span: Range<f64>) {
        let partition_id = self.truth.len() as u32;
        self.truth.push((
            span.start,
            TruthEvent::PartitionStarted {
                partition_id,
                sides: sides.to_vec(),
            },
        ));
        self.truth
            .push((span.end, TruthEvent::PartitionEnded { partition_id }));
    }

    pub fn deafen(&mut self, index: usize, span: Range<f64>) {
        let unit = to_unit(index);
        self.truth.extend([
            (span.start, TruthEvent::ReceptionLost { unit }),
            (span.end, TruthEvent::ReceptionRestored { unit }),
        ]);
    }

    pub fn start_rogue(&mut self, index: usize, behavior: &str, time_s: f64) {
        self.truth.push((
            time_s,
            TruthEvent::RogueStarted {
                unit: to_unit(index),
                behavior: behavior.into(),
            },
        ));
    }

    /// Every node makes each update, and every other one shows it after [`LATENCY_S`].
    pub fn play(self) -> Self {
        self.play_with(|_, _, _| Some(LATENCY_S))
    }

    /// `get_latency_s` takes the origin, the observer and the update's time.
    pub fn play_with(
        mut self,
        mut get_latency_s: impl FnMut(usize, usize, f64) -> Option<f64>,
    ) -> Self {
        let node_count = self.feeds.len();
        let mut arrivals = Vec::new();
        for origin in 0..node_count {
            for boot_time_s in self.list_boot_times(origin) {
                self.publish(origin, boot_time_s, create_time_event(0));
                for (index, node) in self.header.nodes.iter().enumerate() {
                    let profile = UnitProfile {
                        unit: to_unit(index),
                        callsign: node.callsign.clone(),
                        kind: UnitKind::Crew,
                    };
                    self.feeds[origin].push((boot_time_s, FeedEvent::Enrolled(profile)));
                }
            }
            let made_times: Vec<f64> = self
                .list_slot_times()
                .filter(|&time_s| self.is_active(origin, time_s))
                .collect();
            for time_s in made_times {
                let update = create_update(self.get_key(origin, time_s), time_s);
                let epoch = GnssEpoch {
                    time_ms: to_unix_ms(time_s),
                    fix: Some(create_fix(origin, time_s)),
                };
                self.truth.push((
                    time_s,
                    TruthEvent::GnssEpoch {
                        unit: to_unit(origin),
                        epoch,
                    },
                ));
                self.publish(origin, time_s, create_made_event(update));
                for observer in 0..node_count {
                    let latency_s = if observer == origin {
                        Some(0.0)
                    } else {
                        get_latency_s(origin, observer, time_s)
                    };
                    arrivals
                        .extend(latency_s.map(|latency_s| (time_s + latency_s, observer, update)));
                }
            }
        }
        arrivals.sort_by(|first, second| first.0.total_cmp(&second.0));
        let mut newest_sequences = BTreeMap::new();
        for (time_s, observer, update) in arrivals {
            if time_s <= self.header.duration_s && self.is_active(observer, time_s) {
                let newest = newest_sequences
                    .entry((observer, update.key.unit))
                    .or_default();
                let SignedUpdate {
                    key,
                    sequence,
                    hash,
                    ..
                } = update;
                let event = if sequence > *newest {
                    FeedEvent::Shown(create_entry(update))
                } else {
                    FeedEvent::Received {
                        key,
                        sequence,
                        hash,
                    }
                };
                *newest = sequence.max(*newest);
                self.publish(observer, time_s, event);
            }
        }
        self
    }

    pub fn publish(&mut self, index: usize, time_s: f64, event: FeedEvent) {
        self.feeds[index].push((time_s, event));
    }

    /// The observer marks `key`, and shows its updates as untrusted from then on.
    pub fn mark(&mut self, observer: usize, key: KeyId, time_s: f64) {
        self.publish(observer, time_s, FeedEvent::KeyMarked(key));
        let mut current_entry = None;
        let boot_time_s = self
            .list_boot_times(observer)
            .into_iter()
            .rfind(|&start_s| start_s <= time_s)
            .unwrap();
        self.edit_entries(observer, key.unit.to_index(), |shown_s, entry| {
            if entry.key == key && shown_s >= time_s {
                entry.trust = Trust::Untrusted;
            } else if shown_s >= boot_time_s && shown_s < time_s {
                current_entry = Some(*entry).filter(|entry| entry.key == key);
            }
        });
        if let Some(entry) = current_entry {
            self.feeds[observer].insert(
                0,
                (
                    time_s,
                    FeedEvent::Shown(PictureEntry {
                        trust: Trust::Untrusted,
                        ..entry
                    }),
                ),
            );
        }
    }

    pub fn edit_entries(
        &mut self,
        observer: usize,
        origin: usize,
        mut edit: impl FnMut(f64, &mut PictureEntry),
    ) {
        for (time_s, event) in &mut self.feeds[observer] {
            if let FeedEvent::Shown(entry) = event
                && entry.key.unit == to_unit(origin)
            {
                edit(*time_s, entry);
            }
        }
    }

    /// Applies `edit` to a copy.
    pub fn with(&self, edit: impl FnOnce(&mut Self)) -> Self {
        let mut run = self.clone();
        edit(&mut run);
        run
    }

    pub fn write(&self, output_directory: &Path) {
        create_record_directory(output_directory).unwrap();
        self.header.write(output_directory).unwrap();
        let mut truth = TruthWriter::create(output_directory, "test").unwrap();
        for (time_s, event) in &self.truth {
            truth.push(to_micros(*time_s), event).unwrap();
        }
        truth.flush().unwrap();
        for (index, feed) in self.feeds.iter().enumerate() {
            let boot_times = self.list_boot_times(index);
            let mut writers: Vec<_> = (0..boot_times.len() as u32)
                .map(|boot| FeedWriter::create(output_directory, to_unit(index), boot).unwrap())
                .collect();
            let mut events: Vec<_> = feed.iter().collect();
            events.sort_by_key(|(time_s, _)| to_micros(*time_s));
            for (time_s, event) in events {
                let time = to_micros(*time_s);
                let boot_index = boot_times
                    .iter()
                    .rposition(|start_s| start_s <= time_s)
                    .unwrap();
                writers[boot_index]
                    .push(
                        time,
                        Monotonic::from_micros((time + CLOCK_OFFSET_MICROS) as u64),
                        event,
                    )
                    .unwrap();
            }
            writers
                .iter_mut()
                .for_each(|writer| writer.flush().unwrap());
        }
    }

    pub fn check(&self) -> Report {
        let directory = tempfile::tempdir().unwrap();
        self.write(directory.path());
        check_record(directory.path()).unwrap()
    }

    #[track_caller]
    pub fn assert_passes(&self) -> Report {
        self.assert_violations(&[])
    }

    /// Asserts the count of violations of every clause.
    #[track_caller]
    pub fn assert_violations(&self, expected: &[(Clause, u64)]) -> Report {
        let report = self.check();
        let actual: BTreeMap<_, _> = report
            .promises
            .values()
            .flat_map(|promise| promise.violations_by_clause.clone())
            .collect();
        assert_eq!(
            actual,
            expected.iter().copied().collect(),
            "{}",
            report.format_verdict()
        );
        let is_tested = report.promises[&Promise::Delivery].checked > 0;
        let expected_status = match (expected, is_tested) {
            ([], true) => 0,
            ([], false) => 3,
            _ => 1,
        };
        assert_eq!(report.get_exit_status(), expected_status);
        report
    }

    pub fn list_slot_times(&self) -> impl Iterator<Item = f64> + use<> {
        (0..(self.header.duration_s / SLOT_S) as usize).map(|index| index as f64 * SLOT_S)
    }

    /// Returns the time since which the node's process has been neither dead nor paused.
    pub fn find_active_since(&self, index: usize, time_s: f64) -> Option<f64> {
        let changes = self
            .truth
            .iter()
            .filter_map(|&(change_s, ref event)| match *event {
                TruthEvent::Started { unit, .. } | TruthEvent::Resumed { unit }
                    if unit == to_unit(index) =>
                {
                    Some((change_s, true))
                }
                TruthEvent::Killed { unit } | TruthEvent::Paused { unit }
                    if unit == to_unit(index) =>
                {
                    Some((change_s, false))
                }
                _ => None,
            });
        let (change_s, is_active) = changes
            .filter(|&(change_s, _)| change_s <= time_s)
            .max_by(|first, second| first.0.total_cmp(&second.0))?;
        is_active.then_some(change_s)
    }

    fn is_active(&self, index: usize, time_s: f64) -> bool {
        self.find_active_since(index, time_s).is_some()
    }

    fn get_key(&self, index: usize, time_s: f64) -> KeyId {
        let rotation = self
            .truth
            .iter()
            .find_map(|&(rotation_s, ref event)| match *event {
                TruthEvent::KeyRotated { new_key }
                    if new_key.unit == to_unit(index) && rotation_s <= time_s =>
                {
                    Some(new_key)
                }
                _ => None,
            });
        rotation.unwrap_or(create_key(index, 0))
    }

    fn list_boot_times(&self, index: usize) -> Vec<f64> {
        let starts = self.truth.iter().filter(|(_, event)| matches!(event, TruthEvent::Started { unit, .. } if *unit == to_unit(index)));
        starts.map(|&(time_s, _)| time_s).collect()
    }
}

/// The update that an ideal node makes under `key` at `time_s`, linked to the one before.
pub fn create_update(key: KeyId, time_s: f64) -> SignedUpdate {
    let sequence = to_slot(time_s);
    let compute_hash = |sequence: Slot| {
        (u128::from(sequence) | u128::from(key.unit.0) << 64 | u128::from(key.epoch) << 80)
            .to_le_bytes()
    };
    let fix = Fix::quantize(to_unix_ms(time_s), &create_fix(key.unit.to_index(), time_s));
    SignedUpdate {
        key,
        sequence,
        hash: compute_hash(sequence),
        report: firemesh_types::Report { fix, has_fix: true },
        previous: Some((sequence - 1, compute_hash(sequence - 1))),
    }
}

pub fn create_made_event(update: SignedUpdate) -> FeedEvent {
    let SignedUpdate {
        key,
        sequence,
        hash,
        report,
        previous,
    } = update;
    FeedEvent::Made {
        key,
        sequence,
        hash,
        report,
        previous,
    }
}

pub fn create_entry(update: SignedUpdate) -> PictureEntry {
    let SignedUpdate {
        key,
        sequence,
        hash,
        report,
        ..
    } = update;
    PictureEntry {
        key,
        sequence,
        hash,
        report,
        trust: Trust::Trusted,
        suspicion: None,
        is_from_before_restart: false,
        age_offset_ms: 0,
    }
}

/// The `Shown` event of the update that `origin` makes at `time_s` under its first key.
pub fn create_shown_event(origin: usize, time_s: f64) -> FeedEvent {
    FeedEvent::Shown(create_entry(create_update(create_key(origin, 0), time_s)))
}

pub fn create_time_event(error_ms: i64) -> FeedEvent {
    FeedEvent::TimeSet(TimeBase {
        offset_micros: error_ms * 1000 - CLOCK_OFFSET_MICROS,
    })
}

pub fn create_jammer(pattern: JammerPattern, loss: f64) -> Jammer {
    Jammer {
        pattern,
        loss,
        start_s: 0.0,
        end_s: None,
        area: None,
    }
}

pub fn create_key(index: usize, epoch: u16) -> KeyId {
    KeyId {
        unit: to_unit(index),
        epoch,
    }
}

pub fn to_unit(index: usize) -> UnitId {
    UnitId(index as u16)
}

pub fn to_slot(time_s: f64) -> Slot {
    to_unix_ms(time_s) as u64 / 500
}

pub fn to_unix_ms(time_s: f64) -> UnixMs {
    to_micros(time_s) / 1000
}

fn to_micros(time_s: f64) -> HarnessMicros {
    START_UNIX_MS * 1000 + (time_s * 1e6).round() as i64
}

/// Lies on the grid of signed values, so that rounding adds no error.
fn create_fix(index: usize, time_s: f64) -> GnssFix {
    GnssFix {
        latitude_deg: 39.9 + 2e-5 * time_s,
        longitude_deg: -121.2 + 1e-3 * index as f64,
        altitude_hae_m: Some(100.0),
        ground_velocity_mps: Some([2.0, 0.0]),
        climb_mps: Some(0.0),
    }
}
