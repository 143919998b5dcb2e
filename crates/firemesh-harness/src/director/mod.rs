//! The sans-I/O director of a run. The simulator and the process launcher both drive it.
//!
//! It owns the channel, motion, GNSS epochs, the script and the ground truth. A driver
//!
//! 1. calls [`Director::new`] and carries out the first commands, which start the fleet;
//! 2. calls [`Director::begin`] when every node is up, which is time 0;
//! 3. passes on the nodes' outputs, calls [`Director::advance`] by
//!    [`Director::get_next_step_time`], and drains the commands and the ground truth;
//! 4. calls [`Director::finish`] at [`Director::get_end_time`], and drains the ground truth again.

mod air;
mod command;
mod datagrams;
mod events;
mod frame_record;
mod outages;
mod rogues;
mod setup;
mod state;
mod users;

use std::time::Duration;

use firemesh_channel::Position;
use firemesh_check::record::{HarnessMicros, TruthEvent};
use firemesh_types::{GnssEpoch, UnitId, UnixMs};

pub use command::*;

pub use self::state::Director;
use self::state::{ProcessState, Step, to_unit};
use crate::fleet::Fleet;
use crate::motion::draw_gnss_error;
use crate::scenario::DiskMode;

/// How far east and north of its true position a thief claims to be.
const THIEF_OFFSET_M: f64 = 300.0;
const ROUTINE_PERIOD: Duration = Duration::from_secs(1);

impl Director {
    /// Sets time 0. Outputs that arrive earlier are passed on with time 0.
    pub fn begin(&mut self, start_unix_ms: UnixMs) {
        self.start_unix_ms = start_unix_ms;
        let first_epoch_ms = (-start_unix_ms).rem_euclid(self.scenario.get_slot_ms().into());
        self.record_roles();
        self.schedule_script();
        self.schedule_step(
            Duration::from_millis(first_epoch_ms as u64),
            Step::GnssEpoch,
        );
        self.schedule_step(ROUTINE_PERIOD, Step::Routine);
    }

    /// Runs the channel and the script up to and including `now`.
    pub fn advance(&mut self, now: Duration) {
        while let Some(entry) = self.script.first_entry()
            && *entry.key() <= now
        {
            let (time, steps) = entry.remove_entry();
            self.advance_channel(time);
            for step in steps {
                self.run_step(step);
            }
        }
        self.advance_channel(now);
        self.release_datagrams();
    }

    /// Advances to `now`, then handles an output of the process on `radio`.
    pub fn handle_output(&mut self, now: Duration, radio: usize, output: NodeOutput) {
        self.advance(now);
        match output {
            NodeOutput::Transmit { frame, frame_type } => {
                self.transmit_honest_frame(radio, frame, frame_type)
            }
            NodeOutput::LoadHopKey(key) => {
                self.channel.load_hop_key(radio, key);
                self.record_for_node(radio, |unit| TruthEvent::RadioKeyed {
                    unit,
                    key: (&key).into(),
                });
            }
            NodeOutput::Harness(message) => self.handle_rogue_message(radio, &message),
        }
    }

    /// Returns when the next GNSS epoch or scripted step is due, or else the end of the run.
    pub fn get_next_step_time(&self) -> Duration {
        let end = self.get_end_time();
        self.script.keys().next().map_or(end, |&time| time.min(end))
    }

    pub fn get_end_time(&self) -> Duration {
        Duration::from_secs_f64(self.scenario.duration_s)
    }

    /// Records the last airtime, and every scripted rogue or event that never took effect.
    pub fn finish(&mut self) {
        self.record_airtime();
        self.record_rogue_counts();
        self.report_unused_steps();
        self.report_ineffective_rogues();
    }

    pub fn drain_commands(&mut self) -> impl Iterator<Item = Command> {
        self.commands.drain(..)
    }

    /// Call this only after [`Director::begin`].
    pub fn drain_truth(&mut self) -> impl Iterator<Item = (HarnessMicros, TruthEvent)> {
        let start_micros = self.start_unix_ms * 1000;
        (self.truth.drain(..))
            .map(move |(time, event)| (start_micros + time.as_micros() as i64, event))
    }

    pub fn get_fleet(&self) -> &Fleet {
        &self.fleet
    }

    /// Counts the nodes, the thieves that the script can start, and the second radios.
    pub fn get_radio_count(&self) -> usize {
        self.radios.len()
    }

    /// Returns the node of a second radio.
    pub fn get_host(&self, radio: usize) -> Option<usize> {
        self.radios.get(radio)?.host
    }

    fn list_own_radios(&self, node: usize) -> Vec<usize> {
        Vec::from_iter([node].into_iter().chain(self.radios[node].second_radio))
    }

    /// True if the node is selected as a rogue. A `busiest` rogue is selected only when it starts.
    pub fn is_rogue(&self, radio: usize) -> bool {
        self.rogues.contains_key(&radio)
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::GnssEpoch => self.run_gnss_epoch(),
            Step::DeliverEpoch { radio, epoch } => self.deliver_epoch(radio, epoch),
            Step::Routine => {
                self.record_airtime();
                self.record_relay_count();
                self.record_rogue_counts();
                self.send_situations();
                self.schedule_step(self.now + ROUTINE_PERIOD, Step::Routine);
            }
            Step::StartNode(node) => self.start_node(node, DiskMode::Empty),
            Step::AcknowledgeOrder {
                node,
                boot_count,
                order,
            } => self.acknowledge_order(node, boot_count, order),
            Step::StartRogues(entry_index) => self.start_rogues(entry_index),
            Step::EndRogues(entry_index) => self.end_rogues(entry_index),
            Step::SnapshotDisks(event_index) => self.snapshot_disks(event_index),
            Step::StartEvent(event_index) => self.start_event(event_index),
            Step::EndEvent { event_index, nodes } => self.end_event(event_index, nodes),
        }
    }

    fn run_gnss_epoch(&mut self) {
        for track in &mut self.tracks {
            track.advance(self.now.as_secs_f64());
        }
        self.update_positions();
        for radio in 0..self.radios.len() {
            let mut error_m = draw_gnss_error(self.scenario.gnss_noise_m, &mut self.gnss_rng);
            let state = &self.radios[radio];
            let has_fix = self.is_switched_on(radio) && state.gnss_loss_count == 0;
            let Some(source_delay) = state.source_delay.filter(|_| has_fix) else {
                continue;
            };
            if state.victim.is_some() {
                error_m[0] += THIEF_OFFSET_M;
                error_m[1] += THIEF_OFFSET_M;
            }
            let track = &self.tracks[state.victim.unwrap_or(radio)];
            let epoch = GnssEpoch {
                time_ms: self.get_unix_ms(),
                fix: Some(track.measure_fix(self.scenario.origin_deg, error_m)),
            };
            if source_delay.is_zero() {
                self.deliver_epoch(radio, epoch);
            } else {
                self.schedule_step(self.now + source_delay, Step::DeliverEpoch { radio, epoch });
            }
        }
        let slot = Duration::from_millis(self.scenario.get_slot_ms().into());
        self.schedule_step(self.now + slot, Step::GnssEpoch);
    }

    fn deliver_epoch(&mut self, radio: usize, epoch: GnssEpoch) {
        if self.is_switched_on(radio) {
            self.send_command(radio, NodeCommand::Gnss(epoch));
            self.record_for_node(radio, |unit| TruthEvent::GnssEpoch { unit, epoch });
        }
    }

    /// The channel gets the positions at the record's precision, so that both agree on ranges.
    fn update_positions(&mut self) {
        let recorded: Vec<[f32; 2]> = (self.tracks.iter())
            .map(|track| track.get_position().map(|axis_m| axis_m as f32))
            .collect();
        let positions: Vec<Position> = (self.radios.iter().enumerate())
            .map(|(radio, state)| recorded.get(state.victim.or(state.host).unwrap_or(radio)))
            .map(|position| position.map_or([f64::INFINITY; 2], |axes| axes.map(f64::from)))
            .collect();
        self.channel.set_positions(&positions);
        self.record_truth(TruthEvent::Positions(recorded));
    }

    fn get_unix_ms(&self) -> UnixMs {
        self.start_unix_ms + self.now.as_millis() as i64
    }

    fn get_node_count(&self) -> usize {
        self.tracks.len()
    }

    fn is_switched_on(&self, radio: usize) -> bool {
        matches!(
            self.radios[radio].process,
            ProcessState::Running | ProcessState::Paused
        )
    }

    fn is_honest(&self, radio: usize) -> bool {
        radio < self.get_node_count() && !self.is_rogue(radio) && !self.radios[radio].is_revoked
    }

    fn schedule_step(&mut self, time: Duration, step: Step) {
        self.script.entry(time).or_default().push(step);
    }

    fn send_command(&mut self, radio: usize, command: NodeCommand) {
        self.commands.push(Command::Node { radio, command });
    }

    fn record_truth(&mut self, event: TruthEvent) {
        self.truth.push((self.now, event));
    }

    /// Records nothing for a thief's radio.
    fn record_for_node(&mut self, radio: usize, create_event: impl FnOnce(UnitId) -> TruthEvent) {
        if radio < self.get_node_count() {
            self.record_truth(create_event(to_unit(radio)));
        }
    }
}
