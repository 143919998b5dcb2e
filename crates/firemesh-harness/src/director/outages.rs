//! Outages that the script did not order, such as the loss of a machine that hosts nodes.

use std::time::Duration;

use firemesh_check::record::TruthEvent;

use super::NodeCommand;
use super::state::{Director, ProcessState, to_unit};
use crate::scenario::DiskMode;

impl Director {
    /// Records that `node` has been out of reach `since` then, and counts it as paused.
    pub fn suspend_node(&mut self, since: Duration, node: usize) {
        let state = &mut self.radios[node];
        let outage = state.outage.get_or_insert_default();
        if state.process == ProcessState::Running {
            outage.is_resume_pending = true;
            state.process = ProcessState::Paused;
            self.truth.push((
                since.max(state.running_since),
                TruthEvent::Paused {
                    unit: to_unit(node),
                },
            ));
        }
    }

    /// Records that the process of `node` has been gone `since` then. It will restart on `disk`.
    pub fn lose_node(&mut self, since: Duration, node: usize, disk: DiskMode) {
        let was_switched_on = self.is_switched_on(node);
        let state = &mut self.radios[node];
        let outage = state.outage.get_or_insert_default();
        if was_switched_on || outage.pending_start.is_some() && disk == DiskMode::Empty {
            outage.pending_start = Some(disk);
        }
        if was_switched_on {
            let time = match state.process {
                ProcessState::Running => since.max(state.running_since),
                _ => self.now,
            };
            state.process = ProcessState::Killed;
            self.switch_off_radio(node);
            self.truth.push((
                time,
                TruthEvent::Killed {
                    unit: to_unit(node),
                },
            ));
        }
    }

    /// Ends the outage of `node`, if it has one.
    pub fn restore_node(&mut self, node: usize) {
        let outage = self.radios[node].outage.take().unwrap_or_default();
        match outage.pending_start {
            Some(disk) => self.start_node(node, disk),
            None if outage.is_resume_pending => self.resume_node(node),
            None => {}
        }
    }

    /// Reports a frame that `node` sent during its outage as sent, without putting it on the channel.
    pub fn discard_frame(&mut self, node: usize) {
        self.report_departure(node, false);
    }

    /// Returns the boot index of the process on `radio`, unless the radio is switched off.
    pub fn get_boot_index(&self, radio: usize) -> Option<u32> {
        let radio = self.get_host(radio).unwrap_or(radio);
        let state = self.radios.get(radio)?;
        self.is_switched_on(radio).then(|| state.boot_count - 1)
    }

    /// Returns whether the node's process runs, and no outage has cut its backhaul.
    pub fn has_backhaul_access(&self, node: usize) -> bool {
        let state = &self.radios[node];
        state.process == ProcessState::Running && state.backhaul_outage_count == 0
    }

    pub(super) fn resume_node(&mut self, node: usize) {
        let state = &mut self.radios[node];
        if let Some(outage) = &mut state.outage {
            outage.is_resume_pending = true;
        } else if state.process == ProcessState::Paused {
            (state.process, state.running_since) = (ProcessState::Running, self.now);
            self.send_command(node, NodeCommand::Resume);
            self.record_truth(TruthEvent::Resumed {
                unit: to_unit(node),
            });
        }
    }
}
