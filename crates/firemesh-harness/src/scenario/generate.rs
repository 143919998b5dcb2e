//! Random scenarios, for finding what hand-written ones miss.
//!
//! Every fault is drawn independently, so faults overlap. The load stays inside the promises:
//! at most about ten hops, and at most two flooders that use airtime.

use std::ops::RangeInclusive;

use firemesh_channel::Position;
use firemesh_check::record::NodeKind;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use super::{
    Action, BehaviorKind, ChannelSection, DiskMode, Enrolment, Event, Group, Jammer, Junk, Layout,
    Pattern, RadioKind, Rogue, Scenario, Selection,
};
use crate::seed::derive_rng;

const DURATION_S: f64 = 70.0;
/// Faults start within this interval, which leaves time for the longest deadline after them.
const FAULT_START_S: std::ops::Range<f64> = 12.0..45.0;
/// Time for a rogue to send both of its conflicting updates.
const CONFLICT_DURATION_S: f64 = 2.0;
/// The fleet for which the default bit rate is meant.
const FULL_FLEET_NODE_COUNT: usize = 600;
const SIDE_NAMES: [&str; 2] = ["west", "east"];
/// A change of this list changes the scenario of every seed.
const ACTIONS: [Action; 7] = [
    Action::Kill,
    Action::Pause,
    Action::Partition,
    Action::ClockStep,
    Action::GnssLoss,
    Action::RotateKey,
    Action::Revoke,
];

impl Scenario {
    /// Returns 20 to 150 nodes. Every third seed has at least 100, and a bit rate that gives each
    /// node the share that it would have in the full fleet.
    pub fn generate(seed: u64) -> Self {
        if !seed.is_multiple_of(3) {
            return Self::generate_with_size(seed, 20..=140);
        }
        let mut scenario = Self::generate_with_size(seed, 100..=140);
        let bitrate_per_node_bps = scenario.channel.bitrate_bps / FULL_FLEET_NODE_COUNT as u32;
        scenario.channel.bitrate_bps = bitrate_per_node_bps * scenario.get_node_count() as u32;
        scenario
    }

    /// Returns 300 to 600 nodes at the default bit rate.
    pub fn generate_large(seed: u64) -> Self {
        Self::generate_with_size(seed, 300..=FULL_FLEET_NODE_COUNT - 10)
    }

    /// Puts a generated scenario on IP radios with ordinary delays. It may add deaf nodes and up to
    /// three viewers, and turn drones into repeaters or aircraft.
    pub fn add_field_devices(self) -> Self {
        let mut generator = Generator {
            rng: derive_rng(self.seed, "field devices", 0),
            scenario: self,
        };
        generator.scenario.name += "-devices";
        generator.add_delays();
        for _ in 0..generator.rng.random_range(0..=2) {
            generator.add_deafness();
        }
        generator.remove_impossible_events();
        generator.add_kinds();
        generator.add_far_deadline();
        generator.scenario
    }

    /// Up to 10 more nodes than `node_counts` may join later.
    fn generate_with_size(seed: u64, node_counts: RangeInclusive<usize>) -> Self {
        let mut generator = Generator {
            rng: derive_rng(seed, "scenario", 0),
            scenario: Self {
                name: format!("random-{seed}"),
                seed,
                duration_s: DURATION_S,
                ..Self::default()
            },
        };
        generator.add_groups(node_counts);
        generator.add_loss();
        for _ in 0..generator.rng.random_range(0..=5) {
            generator.add_event();
        }
        for _ in 0..generator.rng.random_range(0..=3) {
            generator.add_rogue();
        }
        generator.remove_impossible_events();
        generator.scenario
    }
}

struct Generator {
    rng: ChaCha8Rng,
    scenario: Scenario,
}

impl Generator {
    fn add_groups(&mut self, node_counts: RangeInclusive<usize>) {
        let node_count: usize = self.rng.random_range(node_counts);
        let drone_share = self.choose(&[0.0, 0.1, 0.3, 0.3, 0.6]);
        let drone_count = (node_count as f64 * drone_share / 2.0) as usize;
        let crew_count = node_count.div_ceil(2) - drone_count;
        // Half of the fleet's extent: small enough for most of the fleet to be connected.
        let max_extent_m = if drone_count == 0 {
            250.0 * crew_count as f64
        } else {
            2500.0 * drone_count as f64
        };
        let extent_m = max_extent_m.min(if drone_count == 0 { 6000.0 } else { 14_000.0 })
            * self.rng.random_range(0.3..1.0);
        let shape_index = self.rng.random_range(0..4);
        for (side_name, direction) in SIDE_NAMES.into_iter().zip([-1.0, 1.0]) {
            for (kind, kind_name, count) in [
                (NodeKind::Crew, "crews", crew_count),
                (NodeKind::Drone, "drones", drone_count),
            ] {
                if count > 0 {
                    let layout =
                        create_layout(shape_index, (direction * extent_m).round(), drone_count > 0);
                    let group =
                        self.create_group(format!("{side_name}-{kind_name}"), kind, count, layout);
                    self.scenario.groups.push(group);
                }
            }
        }
        if self.rng.random_bool(0.3) {
            let host = self.scenario.groups[0].clone();
            let count = self.rng.random_range(1..=10);
            let mut group =
                self.create_group("reinforcements".into(), host.kind, count, host.layout);
            group.start_s = self.draw_start_s();
            group.enrolled = self.choose(&[Enrolment::Roster, Enrolment::Late]);
            self.scenario.groups.push(group);
        }
    }

    fn create_group(
        &mut self,
        name: String,
        kind: NodeKind,
        count: usize,
        layout: Layout,
    ) -> Group {
        let (speed_mps, roam_m) = match kind.has_air_ranges() {
            false => self.choose(&[(0.0, 0.0), (1.5, 100.0), (12.0, 300.0)]),
            true => self.choose(&[(18.0, 750.0), (30.0, 2000.0)]),
        };
        Group {
            name,
            kind,
            count,
            layout,
            speed_mps,
            roam_m,
            altitude_m: None,
            start_s: 0.0,
            start_spread_s: 0.0,
            enrolled: Enrolment::Roster,
            source_delay_ms: [0.0; 2],
            role: None,
            nets: None,
            backhaul: None,
        }
    }

    fn add_loss(&mut self) {
        let (jamming_loss, fading_loss) = self.choose(&[
            (0.0, 0.0),
            (0.4, 0.0),
            (0.4, 0.0),
            (0.0, 0.4),
            (0.2, 0.25),
            (0.3, 0.1),
        ]);
        self.scenario.channel.fading_loss = fading_loss;
        self.scenario.channel.spatial_reuse = self.rng.random_bool(0.1);
        if jamming_loss > 0.0 {
            let pattern = self.choose(&[
                Pattern::Random,
                Pattern::Random,
                Pattern::Sweep,
                Pattern::Burst,
            ]);
            let period_ms =
                (pattern == Pattern::Burst).then(|| self.choose(&[100.0, 500.0, 1000.0, 1200.0]));
            self.scenario.jammers.push(Jammer {
                pattern,
                loss: Some(jamming_loss),
                period_ms,
                ..Jammer::default()
            });
        }
        if self.rng.random_bool(0.2) {
            let start_s = self.draw_start_s();
            let jammer = Jammer {
                pattern: self.choose(Pattern::VARIANTS),
                loss: Some(self.choose(&[0.5, 0.9, 1.0])),
                period_ms: None,
                start_s,
                end_s: Some(start_s + self.draw_duration_s()),
                center_m: Some([self.rng.random_range(-3..=3) as f64 * 1000.0, 0.0]),
                radius_m: Some(self.choose(&[500.0, 1500.0])),
            };
            self.scenario.jammers.push(jammer);
        }
    }

    fn add_event(&mut self) {
        let action = if self.rng.random_bool(0.25) {
            Action::Kill
        } else {
            self.choose(&ACTIONS)
        };
        let mut event = Event {
            at_s: self.draw_start_s(),
            action,
            duration_s: Some(self.draw_duration_s()),
            ..Event::default()
        };
        if action == Action::Partition {
            let names = self.scenario.groups.iter().map(|group| group.name.clone());
            event.sides = Some(vec![
                names
                    .filter(|name| name.starts_with(SIDE_NAMES[1]))
                    .collect(),
            ]);
        } else {
            let group = self.draw_group();
            event.count = Some(self.rng.random_range(1..=(group.count / 4).max(1)));
            event.group = Some(group.name);
            event.select = Some(self.choose(&[Selection::Random, Selection::Busiest]));
        }
        match action {
            Action::Kill if self.rng.random_bool(0.2) => event.duration_s = None,
            Action::Kill => event.disk = Some(self.choose(DiskMode::VARIANTS)),
            Action::ClockStep => {
                event.offset_ms = Some(self.choose(&[-3_600_000, -2000, 2000, 3_600_000]))
            }
            Action::RotateKey | Action::Revoke => {
                event.duration_s = None;
                event.count = event.count.map(|count| count.min(3));
            }
            Action::Pause
            | Action::Partition
            | Action::GnssLoss
            | Action::Deafen
            | Action::BackhaulOutage
            | Action::Emergency
            | Action::Order => {}
        }
        self.scenario.events.push(event);
    }

    fn add_rogue(&mut self) {
        let group = self.draw_group();
        let count = self.rng.random_range(1..=2);
        let entries = self
            .scenario
            .rogues
            .iter()
            .filter(|rogue| rogue.group == group.name);
        if 2 * (entries.map(|rogue| rogue.count).sum::<usize>() + count) > group.count {
            return;
        }
        let start_s = self.draw_start_s();
        let mut rogue = Rogue {
            group: group.name,
            count,
            select: self.choose(&[Selection::Random, Selection::Busiest]),
            behavior: self.choose(&BehaviorKind::VARIANTS[..=BehaviorKind::Leech as usize]),
            start_s,
            end_s: self.rng.random_bool(0.3).then_some(start_s + 15.0),
            ..Rogue::default()
        };
        match rogue.behavior {
            BehaviorKind::Flood => {
                let is_air_free = self
                    .scenario
                    .rogues
                    .iter()
                    .all(|other| other.airtime != Some(true));
                rogue.junk = Some(self.choose(Junk::VARIANTS));
                rogue.airtime = Some(is_air_free && self.rng.random_bool(0.4));
                rogue.rate_hz = Some(self.choose(&[2000.0, 20_000.0]));
            }
            BehaviorKind::Equivocate => rogue.audience = self.rng.random_bool(0.4).then_some(1),
            BehaviorKind::Censor => rogue.fraction = Some(self.choose(&[0.1, 0.5])),
            _ => {}
        }
        if matches!(
            rogue.behavior,
            BehaviorKind::Equivocate | BehaviorKind::Fork
        ) && rogue.select == Selection::Random
        {
            // A revocation takes this rogue first, and a revoked unit makes no more updates.
            rogue.start_s = (self.scenario.events.iter())
                .filter(|event| {
                    event.action == Action::Revoke && event.group.as_ref() == Some(&rogue.group)
                })
                .map(|event| event.at_s - CONFLICT_DURATION_S)
                .fold(start_s, f64::min);
        }
        self.scenario.rogues.push(rogue);
    }

    /// The longest batch interval, with ten hops, leaves two thirds of the deadline.
    fn add_delays(&mut self) {
        self.scenario.channel = ChannelSection {
            radio: RadioKind::Ip,
            frame_overhead_bytes: self.choose(&[None, Some(135)]),
            latency_ms: self.choose(&[[0.0, 0.0], [2.0, 10.0], [10.0, 42.0], [50.0, 50.0]]),
            batch_interval_ms: self.choose(&[0.0, 0.0, 20.0, 102.4]),
            ..self.scenario.channel
        };
        for index in 0..self.scenario.groups.len() {
            self.scenario.groups[index].source_delay_ms =
                self.choose(&[[0.0, 0.0], [20.0, 150.0], [50.0, 450.0]]);
        }
    }

    fn add_deafness(&mut self) {
        let group = self.draw_group();
        let (at_s, duration_s) = match self.rng.random_bool(0.3) {
            true => (0.0, DURATION_S),
            false => (self.draw_start_s(), self.draw_duration_s()),
        };
        self.scenario.events.push(Event {
            at_s,
            action: Action::Deafen,
            count: Some(self.rng.random_range(1..=(group.count / 10).max(1))),
            group: Some(group.name),
            duration_s: Some(duration_s),
            ..Event::default()
        });
    }

    fn add_kinds(&mut self) {
        for index in 0..self.scenario.groups.len() {
            let kind = self.choose(&[NodeKind::Drone, NodeKind::Repeater, NodeKind::Aircraft]);
            let group = &mut self.scenario.groups[index];
            if group.kind == NodeKind::Drone {
                group.kind = kind;
            }
            if group.kind == NodeKind::Repeater {
                group.speed_mps = 0.0;
            }
        }
        if self.rng.random_bool(0.3) {
            let (count, layout) = (self.rng.random_range(1..=3), self.scenario.groups[0].layout);
            let group = self.create_group("viewers".into(), NodeKind::Viewer, count, layout);
            self.scenario.groups.push(group);
        }
    }

    /// Only the full fleet's load, carried by crews alone, cannot fit the channel.
    fn add_far_deadline(&mut self) {
        let scenario = &mut self.scenario;
        if scenario.channel.bitrate_bps < ChannelSection::default().bitrate_bps
            && !(scenario.groups.iter()).any(|group| group.kind.has_air_ranges())
        {
            (scenario.near_m, scenario.far_deadline_s) = (Some(1500.0), Some(15.0));
        }
    }

    /// Removes each event whose whole group is revoked, killed or paused at its time.
    fn remove_impossible_events(&mut self) {
        let events = self.scenario.events.clone();
        let is_possible = |event: &Event| {
            let is_in_effect = |earlier: &&Event| {
                let is_down = matches!(earlier.action, Action::Kill | Action::Pause)
                    && (earlier.duration_s)
                        .is_none_or(|duration_s| event.at_s < earlier.at_s + duration_s);
                earlier.group == event.group
                    && earlier.at_s < event.at_s
                    && (earlier.action == Action::Revoke
                        || is_down && event.action != Action::Revoke)
            };
            let taken_count: usize = (events.iter().filter(is_in_effect))
                .filter_map(|earlier| earlier.count)
                .sum();
            (self.scenario.groups.iter())
                .all(|group| Some(&group.name) != event.group.as_ref() || taken_count < group.count)
        };
        self.scenario.events = events
            .iter()
            .filter(|event| is_possible(event))
            .cloned()
            .collect();
    }

    /// Returns a group that is there from the start.
    fn draw_group(&mut self) -> Group {
        let group_count = self
            .scenario
            .groups
            .iter()
            .filter(|group| group.start_s == 0.0)
            .count();
        self.scenario.groups[self.rng.random_range(0..group_count)].clone()
    }

    fn draw_start_s(&mut self) -> f64 {
        (self.rng.random_range(FAULT_START_S) * 10.0).round() / 10.0
    }

    fn draw_duration_s(&mut self) -> f64 {
        self.choose(&[0.3, 1.0, 2.0, 5.0, 10.0, 15.0])
    }

    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options
            .choose(&mut self.rng)
            .expect("every list of options is a non-empty constant")
    }
}

/// Returns the layout of one side, which reaches from the origin to `east_m`.
fn create_layout(shape_index: usize, east_m: f64, has_drones: bool) -> Layout {
    let center_m: Position = [east_m / 2.0, 0.0];
    let length_m = east_m.abs();
    // Without drones, only a narrow fleet is connected.
    let width_m = if has_drones {
        length_m
    } else {
        length_m.min(1000.0)
    };
    match shape_index {
        0 => Layout::Line {
            from_m: [0.0, 0.0],
            to_m: [east_m, 0.0],
        },
        1 => Layout::Rectangle {
            center_m,
            size_m: [length_m, width_m],
        },
        2 => Layout::Ellipse {
            center_m,
            radii_m: [length_m / 2.0, width_m / 2.0],
            width_m: 400.0,
        },
        _ => Layout::Disc {
            center_m: [center_m[0].clamp(-width_m, width_m) * 0.8, 0.0],
            radius_m: (width_m / 2.0).min(2000.0),
        },
    }
}
