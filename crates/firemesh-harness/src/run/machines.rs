//! The machines of a run: which radios each hosts, and whether it is in reach.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use firemesh_check::record::HarnessMicros;
use firemesh_node::radio::stand_in::wire::{ToNode, append_message};

use super::clock::MachineClock;
use super::hub::Hub;
use super::messages::{Batch, Tick, Transmission};
use super::remote::{Peer, SILENCE_TIMEOUT_MICROS};
use crate::director::{Command, NodeCommand};
use crate::scenario::DiskMode;

/// Machine 0 is this one.
pub struct Machines {
    hub: Hub,
    clock: MachineClock,
    /// Indexed by node.
    machine_indexes: Vec<usize>,
    /// The node of each second radio.
    hosts: BTreeMap<usize, usize>,
    /// Machine `n` is at index `n - 1`.
    remotes: Vec<Remote>,
    joining_peers: Option<Receiver<Peer>>,
}

/// A change in a machine's reachability.
#[derive(Clone, Copy, Debug, strum::Display)]
pub enum Transition {
    /// It has not answered `since` then, and its processes may still exist.
    #[strum(to_string = "does not answer, so its nodes count as paused")]
    Silent { since: HarnessMicros },
    /// Its processes have been gone `since` then.
    #[strum(to_string = "has lost its processes, so its nodes count as killed")]
    Lost {
        since: HarnessMicros,
        disk: DiskMode,
    },
    #[strum(to_string = "is in reach")]
    Present,
}

#[derive(Default)]
struct Remote {
    peer: Option<Peer>,
    /// `None` while the machine is out of reach.
    present_since: Option<HarnessMicros>,
    last_send_time: HarnessMicros,
}

/// A machine is in reach again once it answers this quickly.
const PRESENCE_DELAY_MICROS: i64 = 200_000;
/// The interval between the empty batches for a silent machine.
const PROBE_INTERVAL_MICROS: i64 = 50_000;
/// The round trips that a new link needs for a tight clock offset.
const MIN_ECHO_COUNT: u64 = 8;
/// Reports from before a machine's last answer may still have been in its queues.
const REPORT_DELAY_MICROS: i64 = 250_000;
/// The arbiter, the links and the record cost machine 0 about as much as one node in this many.
const NODES_PER_OVERHEAD_NODE: usize = 20;
const FINISH_TIMEOUT: Duration = Duration::from_secs(30);

impl Machines {
    pub fn new(
        hub: Hub,
        clock: MachineClock,
        node_count: usize,
        machine_count: usize,
        joining_peers: Option<Receiver<Peer>>,
    ) -> Self {
        let remotes = (1..machine_count).map(|_| Remote::default()).collect();
        Self {
            hub,
            clock,
            machine_indexes: assign_machines(node_count, machine_count),
            hosts: BTreeMap::new(),
            remotes,
            joining_peers,
        }
    }

    /// Thieves are on machine 0.
    pub fn get_machine_index(&self, radio: usize) -> usize {
        let node = *self.hosts.get(&radio).unwrap_or(&radio);
        self.machine_indexes.get(node).copied().unwrap_or(0)
    }

    pub fn list_nodes(&self, machine_index: usize) -> Vec<usize> {
        (0..self.machine_indexes.len())
            .filter(|&node| self.machine_indexes[node] == machine_index)
            .collect()
    }

    /// Returns true if the machine has been in reach from `time` until now.
    pub fn is_present_since(&self, machine_index: usize, time: HarnessMicros) -> bool {
        machine_index == 0
            || self.remotes[machine_index - 1]
                .present_since
                .is_some_and(|since| since <= time)
    }

    pub fn count_absent_machines(&self) -> usize {
        self.remotes
            .iter()
            .filter(|remote| remote.present_since.is_none())
            .count()
    }

    /// Returns the largest error of a present machine's clock offset.
    pub fn get_clock_error_bound_micros(&self) -> Option<u64> {
        self.list_present_peers()
            .map(|peer| peer.status.get().clock_error_bound_micros)
            .max()
    }

    /// Returns each change since the previous call, with the machine's index.
    pub fn poll_transitions(&mut self, now: HarnessMicros) -> Vec<(usize, Transition)> {
        let mut transitions = Vec::new();
        for peer in self.joining_peers.iter().flat_map(Receiver::try_iter) {
            let machine_index = peer.machine_index;
            let remote = &mut self.remotes[machine_index - 1];
            let disk = if peer.has_state {
                DiskMode::PowerLoss
            } else {
                DiskMode::Empty
            };
            // A closed link has been reported, but only the new one tells whether the disk survived.
            if remote.peer.is_some() || remote.last_send_time > 0 && disk == DiskMode::Empty {
                transitions.push((machine_index, remote.close_link(now, disk)));
            }
            remote.peer = Some(peer);
        }
        for (machine_index, remote) in (1..).zip(&mut self.remotes) {
            transitions.extend(
                remote
                    .poll_transition(now)
                    .map(|transition| (machine_index, transition)),
            );
        }
        transitions
    }

    /// Sends each machine its share of the commands of the tick that was due at `due_time`.
    pub fn send_commands(
        &mut self,
        due_time: HarnessMicros,
        commands: impl Iterator<Item = Command>,
    ) -> std::io::Result<()> {
        let mut transmissions = Vec::new();
        let mut node_commands = vec![Vec::new(); self.remotes.len() + 1];
        for command in commands {
            match command {
                Command::Node { radio, command } => {
                    if let NodeCommand::Start(start) = &command {
                        (self.hosts).extend(
                            start
                                .second_radio
                                .iter()
                                .map(|second| (second.radio, radio)),
                        );
                    }
                    node_commands[self.get_machine_index(radio)].push((radio, command))
                }
                Command::Deliver {
                    receivers,
                    frames,
                    dwell_index,
                } => {
                    let mut messages = Vec::new();
                    if let Some(dwell_index) = dwell_index {
                        append_message(&mut messages, &ToNode::Dwell(dwell_index));
                    }
                    frames
                        .iter()
                        .for_each(|frame| append_message(&mut messages, &ToNode::Frame(frame)));
                    transmissions.push(Transmission {
                        receivers,
                        frame_count: frames.len() as u64,
                        messages,
                    });
                }
            }
        }
        let transmissions = Arc::new(transmissions);
        let build_batch = |clock: MachineClock, commands| Batch {
            tick: Tick {
                harness_time: due_time,
                machine_time: clock.to_machine_time(due_time),
            },
            commands,
            transmissions: Arc::clone(&transmissions),
        };
        let send_time = self.clock.read_time();
        for (remote, commands) in self.remotes.iter_mut().zip(node_commands.drain(1..)) {
            let Some(peer) = &remote.peer else { continue };
            let mut batch = build_batch(peer.status.get().clock, commands);
            if remote.present_since.is_none() {
                batch.transmissions = Arc::default();
                batch
                    .commands
                    .retain(|(_, command)| !matches!(command, NodeCommand::Gnss(_)));
                if batch.commands.is_empty()
                    && send_time - remote.last_send_time < PROBE_INTERVAL_MICROS
                {
                    continue;
                }
            }
            remote.last_send_time = send_time;
            peer.send_batch(send_time, batch);
        }
        self.hub
            .dispatch_batch(build_batch(self.clock, node_commands.remove(0)))
    }

    /// Kills every node and waits for the last reports. Returns false if some did not arrive.
    pub fn finish(self) -> bool {
        self.remotes
            .iter()
            .flat_map(|remote| &remote.peer)
            .for_each(Peer::request_finish);
        let statuses: Vec<_> = self
            .list_present_peers()
            .map(|peer| peer.status.clone())
            .collect();
        drop(self.hub);
        let deadline = Instant::now() + FINISH_TIMEOUT;
        while statuses.iter().any(|status| !status.get().is_closed) {
            if Instant::now() > deadline {
                return false;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        true
    }

    fn list_present_peers(&self) -> impl Iterator<Item = &Peer> {
        self.remotes
            .iter()
            .filter(|remote| remote.present_since.is_some())
            .flat_map(|remote| &remote.peer)
    }
}

impl Remote {
    fn poll_transition(&mut self, now: HarnessMicros) -> Option<Transition> {
        let status = self.peer.as_ref()?.status.get();
        if status.is_closed {
            return Some(self.close_link(now, DiskMode::PowerLoss));
        }
        if self.present_since.is_none() {
            let is_present = status.echo_count >= MIN_ECHO_COUNT
                && now - status.last_echo_time < PRESENCE_DELAY_MICROS;
            self.present_since = is_present.then_some(now);
            return is_present.then_some(Transition::Present);
        }
        // Measured against the last batch, so that a stall of this machine blames no other.
        (self.last_send_time - status.last_echo_time > SILENCE_TIMEOUT_MICROS).then(|| {
            self.present_since = None;
            Transition::Silent {
                since: status.last_echo_time - REPORT_DELAY_MICROS,
            }
        })
    }

    fn close_link(&mut self, now: HarnessMicros, disk: DiskMode) -> Transition {
        self.present_since = None;
        let last_echo_time = self
            .peer
            .take()
            .map_or(now, |peer| peer.status.get().last_echo_time);
        Transition::Lost {
            since: last_echo_time - REPORT_DELAY_MICROS,
            disk,
        }
    }
}

/// Deals the nodes in turn, so that each machine has a share of every group. Machine 0 skips its
/// last turns, to make up for its other work.
fn assign_machines(node_count: usize, machine_count: usize) -> Vec<usize> {
    let overhead = node_count / NODES_PER_OVERHEAD_NODE;
    let first_machine_share = (node_count + overhead)
        .div_ceil(machine_count)
        .saturating_sub(overhead);
    let rounds = (0..).flat_map(|round| usize::from(round >= first_machine_share)..machine_count);
    rounds.take(node_count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_machine_gets_fewer_nodes_than_the_others() {
        let count_nodes = |node_count, machine_count| {
            let mut counts = vec![0; machine_count];
            assign_machines(node_count, machine_count)
                .into_iter()
                .for_each(|index| counts[index] += 1);
            counts
        };
        assert_eq!(count_nodes(600, 1), [600]);
        assert_eq!(count_nodes(600, 6), [75, 105, 105, 105, 105, 105]);
        assert_eq!(count_nodes(2, 3), [1, 1, 0]);
        assert_eq!(count_nodes(600, 31)[..2], [0, 20]);
    }
}
