//! Builds the director's initial state, its script and the record's header from a scenario.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_channel::{Area, Channel, Elevation, JamPattern, JammerConfig, Medium, ReceiveQueue};
use firemesh_check::record::{self, Header, Mode, TruthEvent};
use firemesh_types::HopKey;
use rand::Rng;

use super::datagrams::DatagramNetwork;
use super::state::{AirtimeLedger, Director, ProcessState, RadioState, Step, to_unit};
use crate::fleet::Fleet;
use crate::layout::{create_tracks, draw_blocked_links};
use crate::scenario::{Action, DiskMode, Enrolment, Pattern, RadioKind, Scenario};
use crate::seed::{derive_rng, derive_seed};

/// The age of the copy that [`DiskMode::Old`] restores.
const OLD_DISK_AGE: Duration = Duration::from_secs(20);

impl Director {
    /// Enrols the fleet, and queues the commands that start the nodes that are there at time 0.
    pub fn new(scenario: Scenario) -> anyhow::Result<Self> {
        let fleet = Fleet::enroll(&scenario)?;
        let mut radios = create_radios(&scenario);
        add_second_radios(&scenario, &mut radios);
        let tracks = create_tracks(&scenario);
        let mut channel = Channel::new(
            scenario.channel.to_config(),
            (0..scenario.jammers.len())
                .map(|index| create_jammer(&scenario, index, fleet.initial_hop_key))
                .collect(),
            radios
                .iter()
                .map(|radio| scenario.groups[radio.group_index].get_elevation())
                .collect(),
            derive_seed(scenario.seed, "channel", 0),
        );
        channel.set_nets(Vec::from_iter(radios.iter().map(
            |radio| match radio.host {
                None => scenario.find_net_index(radio.group_index),
                Some(_) => scenario.find_second_net_index(radio.group_index),
            },
        )));
        let [min_latency, max_latency] = scenario.channel.latency_ms.map(convert_milliseconds);
        let receive_queue = ReceiveQueue::new(
            min_latency..=max_latency,
            convert_milliseconds(scenario.channel.batch_interval_ms),
            derive_seed(scenario.seed, "latency", 0),
        );
        let mut director = Self {
            fleet,
            channel,
            receive_queue,
            datagrams: DatagramNetwork::new(&scenario),
            airtime: AirtimeLedger::default(),
            radios,
            tracks,
            rogues: BTreeMap::new(),
            partitions: BTreeMap::new(),
            script: BTreeMap::new(),
            gnss_rng: derive_rng(scenario.seed, "gnss", 0),
            start_unix_ms: 0,
            now: Duration::ZERO,
            commands: Vec::new(),
            truth: Vec::new(),
            scenario,
        };
        director.block_links();
        director.update_positions();
        director.select_random_rogues();
        for node in 0..director.get_node_count() {
            if director.draw_start_s(node) == 0.0 {
                director.start_node(node, DiskMode::Empty);
            }
        }
        for jammer_index in 0..director.scenario.jammers.len() {
            if director.scenario.jammers[jammer_index].pattern == Pattern::Keyed {
                let key = (&director.fleet.initial_hop_key).into();
                director.record_truth(TruthEvent::JammerKeyed {
                    jammer_index: jammer_index as u32,
                    key,
                });
            }
        }
        Ok(director)
    }

    /// Hands channel access to the medium that `create_medium` returns for the scenario and the
    /// radios' elevations. Call this before any output is handled.
    pub fn attach_medium<M: Medium + 'static>(
        &mut self,
        create_medium: impl FnOnce(&Scenario, &[Elevation]) -> anyhow::Result<M>,
    ) -> anyhow::Result<()> {
        let medium = create_medium(&self.scenario, self.channel.get_elevations())?;
        self.channel.attach_medium(Box::new(medium));
        self.update_positions();
        Ok(())
    }

    /// Fails once the attached medium has failed.
    pub fn check_medium(&self) -> anyhow::Result<()> {
        match self.channel.get_medium_error() {
            Some(error) => anyhow::bail!("the medium failed at {:?}: {error}", self.now),
            None => Ok(()),
        }
    }

    /// Call this only after [`Director::begin`].
    pub fn build_header(&self, mode: Mode, protocol: String) -> Header {
        let scenario = &self.scenario;
        Header {
            scenario: scenario.name.clone(),
            mode,
            protocol,
            seed: scenario.seed,
            start_unix_ms: self.start_unix_ms,
            duration_s: scenario.duration_s,
            warmup_s: scenario.warmup_s,
            informational: scenario.informational.clone(),
            slot_length_ms: scenario.get_slot_ms(),
            clock_skew_ms: scenario.clock_skew_ms,
            range_ground_ground_m: scenario.channel.range_ground_ground_m,
            range_air_ground_m: scenario.channel.range_air_ground_m,
            range_air_air_m: scenario.channel.range_air_air_m,
            fading_loss: scenario.channel.fading_loss,
            channel: Some(record::Channel {
                bitrate_bps: scenario.channel.bitrate_bps,
                frame_overhead_bytes: scenario.channel.get_frame_overhead_bytes(),
                is_ip_radio: scenario.channel.radio == RadioKind::Ip,
                blocked_link_fraction: scenario.channel.blocked_link_fraction,
                latency_ms: scenario.channel.latency_ms,
                batch_interval_ms: scenario.channel.batch_interval_ms,
            }),
            far_pairs: scenario.get_far_pairs(),
            jammers: (0..scenario.jammers.len())
                .map(|index| describe_jammer(scenario, index))
                .collect(),
            nodes: (self.fleet.members.iter())
                .map(|member| record::Node {
                    callsign: member.callsign.clone(),
                    group: scenario.groups[member.group_index].name.clone(),
                    kind: scenario.groups[member.group_index].kind,
                    is_enrolled_late: scenario.groups[member.group_index].enrolled
                        == Enrolment::Late,
                    source_delay_ms: scenario.groups[member.group_index].source_delay_ms,
                    net_index: scenario.find_net_index(member.group_index),
                    second_net_index: scenario.find_second_net_index(member.group_index),
                    backhaul: scenario.groups[member.group_index].backhaul,
                })
                .collect(),
        }
    }

    pub(super) fn schedule_script(&mut self) {
        let mut steps = Vec::new();
        for node in 0..self.get_node_count() {
            let start_s = self.draw_start_s(node);
            if start_s > 0.0 {
                steps.push((start_s, Step::StartNode(node)));
            }
        }
        for (index, rogue) in self.scenario.rogues.iter().enumerate() {
            steps.push((rogue.start_s, Step::StartRogues(index)));
            steps.extend(rogue.end_s.map(|end_s| (end_s, Step::EndRogues(index))));
        }
        for (index, event) in self.scenario.events.iter().enumerate() {
            let snapshot_s = event.at_s - OLD_DISK_AGE.as_secs_f64();
            if event.disk == Some(DiskMode::Old) && snapshot_s > 0.0 {
                steps.push((snapshot_s, Step::SnapshotDisks(index)));
            }
            steps.push((event.at_s, Step::StartEvent(index)));
        }
        for (time_s, step) in steps {
            self.schedule_step(Duration::from_secs_f64(time_s), step);
        }
    }

    /// Returns the same time in every call.
    fn draw_start_s(&self, node: usize) -> f64 {
        let group = &self.scenario.groups[self.radios[node].group_index];
        let share: f64 = derive_rng(self.scenario.seed, "start spread", node).random();
        group.start_s + share * group.start_spread_s
    }

    fn block_links(&mut self) {
        let radio_count = self.radios.partition_point(|radio| radio.host.is_none());
        for (radio, others) in draw_blocked_links(&self.scenario, radio_count).enumerate() {
            for &other in &others {
                for first in self.list_own_radios(radio) {
                    for second in self.list_own_radios(other) {
                        self.channel.block_link(first, second);
                    }
                }
            }
            self.record_for_node(radio, |unit| TruthEvent::LinksBlocked {
                unit,
                others: others.into_iter().map(to_unit).collect(),
            });
        }
    }
}

/// Returns a radio for each node, then one for each key that the script can rotate.
fn create_radios(scenario: &Scenario) -> Vec<RadioState> {
    let nodes = scenario.groups.iter().map(|group| group.count).enumerate();
    let thieves = (scenario.events.iter())
        .filter(|event| event.action == Action::RotateKey)
        .filter_map(|event| {
            let group_index = scenario.find_group_index(event.group.as_ref()?)?;
            Some((
                group_index,
                event.count.unwrap_or(scenario.groups[group_index].count),
            ))
        });
    let mut rng = derive_rng(scenario.seed, "clock skew", 0);
    let skew_ms = scenario.clock_skew_ms as i64;
    (nodes.chain(thieves))
        .flat_map(|(group_index, count)| std::iter::repeat_n(group_index, count))
        .enumerate()
        .map(|(radio, group_index)| RadioState {
            group_index,
            process: ProcessState::NotStarted,
            running_since: Duration::ZERO,
            outage: None,
            boot_count: 0,
            wall_clock_offset_ms: rng.random_range(-skew_ms..=skew_ms),
            gnss_loss_count: 0,
            deafen_count: 0,
            backhaul_outage_count: 0,
            source_delay: draw_source_delay(scenario, group_index, radio),
            is_revoked: false,
            has_taken_revocation: false,
            victim: None,
            second_radio: None,
            host: None,
        })
        .collect()
}

fn add_second_radios(scenario: &Scenario, radios: &mut Vec<RadioState>) {
    for node in 0..scenario.get_node_count() {
        if scenario
            .find_second_net_index(radios[node].group_index)
            .is_some()
        {
            radios.push(RadioState {
                host: Some(node),
                ..radios[node].clone()
            });
            radios[node].second_radio = Some(radios.len() - 1);
        }
    }
}

/// Delays are whole milliseconds above the minimum, so that nodes share the script's steps.
fn draw_source_delay(scenario: &Scenario, group_index: usize, radio: usize) -> Option<Duration> {
    let group = &scenario.groups[group_index];
    let [min_ms, max_ms] = group.source_delay_ms;
    let mut rng = derive_rng(scenario.seed, "source delay", radio);
    let delay_ms = min_ms + f64::from(rng.random_range(0..=(max_ms - min_ms) as u32));
    (group.kind.has_position_source()).then(|| convert_milliseconds(delay_ms))
}

fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::from_secs_f64(milliseconds / 1000.0)
}

fn create_jammer(scenario: &Scenario, index: usize, initial_hop_key: HopKey) -> JammerConfig {
    let jammer = describe_jammer(scenario, index);
    let loss = jammer.loss;
    JammerConfig {
        pattern: match jammer.pattern {
            record::JammerPattern::Random => JamPattern::Random { loss },
            record::JammerPattern::Sweep => JamPattern::Sweep { loss },
            record::JammerPattern::Burst {
                period_ms,
                first_burst_s,
            } => JamPattern::Burst {
                loss,
                period: Duration::from_secs_f64(period_ms / 1000.0),
                phase: Duration::from_secs_f64(first_burst_s),
            },
            record::JammerPattern::Keyed => JamPattern::Keyed(initial_hop_key),
        },
        active: Duration::from_secs_f64(jammer.start_s)
            ..jammer.end_s.map_or(Duration::MAX, Duration::from_secs_f64),
        area: jammer.area.map(|area| Area {
            center_m: area.center_m,
            radius_m: area.radius_m,
        }),
    }
}

fn describe_jammer(scenario: &Scenario, index: usize) -> record::Jammer {
    let jammer = &scenario.jammers[index];
    let period_ms = jammer.get_period_ms();
    let phase: f64 = derive_rng(scenario.seed, "burst phase", index).random();
    let (pattern, loss) = match jammer.pattern {
        Pattern::Random => (record::JammerPattern::Random, jammer.loss),
        Pattern::Sweep => (record::JammerPattern::Sweep, jammer.loss),
        Pattern::Burst => {
            let first_burst_s = phase * period_ms / 1000.0;
            (
                record::JammerPattern::Burst {
                    period_ms,
                    first_burst_s,
                },
                jammer.loss,
            )
        }
        Pattern::Keyed => (record::JammerPattern::Keyed, None),
    };
    record::Jammer {
        pattern,
        loss: loss.unwrap_or(1.0),
        start_s: jammer.start_s,
        end_s: jammer.end_s,
        area: (jammer.center_m.zip(jammer.radius_m))
            .map(|(center_m, radius_m)| record::JammerArea { center_m, radius_m }),
    }
}
