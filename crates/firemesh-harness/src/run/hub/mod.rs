//! One machine's share of a run: its node processes, their sockets and their disks.

mod api_port;
mod directories;
mod relay;
mod served_entry;
mod shard;
mod sink;
mod spot_check;
mod supervisor;
mod user_client;

use std::collections::BTreeMap;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

use firemesh_node::clock::read_monotonic_clock;
use firemesh_node::radio::stand_in::wire::{ToNode, append_message};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::directories::{NodeDirectories, lock_directory};
use self::relay::Relay;
use self::shard::{Shard, ShardBatch, SocketCommand};
pub use self::sink::ReportSink;
use self::spot_check::SpotChecker;
use self::supervisor::{NodeLinks, ProcessCommand, Supervisor};
use self::user_client::UserClient;
use super::messages::{Batch, HubSetup};
use crate::director::NodeCommand;

/// Dropping it kills the nodes, and returns once all their reports are in the sink.
pub struct Hub {
    // The fields are dropped in this order, which is the order in which reports flow.
    supervisor: Supervisor,
    shards: Vec<Shard>,
    relay: Relay,
    _spot_checker: SpotChecker,
    user_client: UserClient,
    /// Each radio's shard. Radios are dealt to the shards as they start.
    shard_indexes: BTreeMap<usize, usize>,
    /// By node.
    second_radios: BTreeMap<usize, usize>,
}

/// A shard needs about a millisecond for each tick's writes on a machine that is fully loaded.
const CORES_PER_SHARD: usize = 4;

impl Hub {
    /// `executable` is this program, which each node runs.
    pub fn start(
        setup: HubSetup,
        executable: &Path,
        directories: NodeDirectories,
        report: ReportSink,
    ) -> anyhow::Result<Self> {
        // Each node needs a descriptor, and the usual soft limit is 1024.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        )?;
        let (spot_checker, report) = SpotChecker::start(setup.slot_ms, report)?;
        let user_client = UserClient::default();
        let report = user_client.observe_reports(report);
        let shard_count = std::thread::available_parallelism()?
            .get()
            .div_ceil(CORES_PER_SHARD);
        Ok(Self {
            supervisor: Supervisor::start(setup, executable, directories, Arc::clone(&report))?,
            shards: (0..shard_count)
                .map(|_| Shard::start(Arc::clone(&report)))
                .collect::<Result<_, _>>()?,
            relay: Relay::new(report),
            _spot_checker: spot_checker,
            user_client,
            shard_indexes: BTreeMap::new(),
            second_radios: BTreeMap::new(),
        })
    }

    /// Hands `batch` to the hub's threads without waiting for them.
    pub fn dispatch_batch(&mut self, batch: Batch) -> std::io::Result<()> {
        let mut socket_commands: Vec<Vec<_>> = self.shards.iter().map(|_| Vec::new()).collect();
        let mut process_commands = Vec::new();
        for (radio, command) in batch.commands {
            let (mut second_command, mut second_socket) = (None, None);
            if let NodeCommand::Start(start) = &command
                && let Some(second) = &start.second_radio
            {
                self.second_radios.insert(radio, second.radio);
                let (socket, node_socket) = UnixStream::pair()?;
                let attach = SocketCommand::Attach {
                    boot_index: start.boot_index,
                    socket,
                    is_ready: true,
                };
                (second_command, second_socket) = (Some(attach), Some(node_socket));
            } else if matches!(command, NodeCommand::Pause | NodeCommand::Resume) {
                second_command = Some(SocketCommand::SetPaused(matches!(
                    command,
                    NodeCommand::Pause
                )));
            }
            let second_command = self.second_radios.get(&radio).copied().zip(second_command);
            let (socket_command, process_command) = split_command(
                &self.user_client,
                &mut self.relay,
                radio,
                command,
                second_socket,
            )?;
            for (radio, command) in (socket_command.map(|command| (radio, command)))
                .into_iter()
                .chain(second_command)
            {
                let next_index = self.shard_indexes.len() % self.shards.len();
                let shard_index = *self.shard_indexes.entry(radio).or_insert(next_index);
                socket_commands[shard_index].push((radio, command));
            }
            process_commands.extend(process_command.map(|command| (radio, command)));
        }
        if !process_commands.is_empty() {
            self.supervisor.send_commands(process_commands);
        }
        for (shard, commands) in self.shards.iter().zip(socket_commands) {
            shard.send_batch(ShardBatch {
                tick: batch.tick,
                transmissions: Arc::clone(&batch.transmissions),
                commands,
            });
        }
        Ok(())
    }
}

fn split_command(
    user_client: &UserClient,
    relay: &mut Relay,
    radio: usize,
    command: NodeCommand,
    second_socket: Option<UnixStream>,
) -> std::io::Result<(Option<SocketCommand>, Option<ProcessCommand>)> {
    let send = |message: ToNode<'_>| {
        let is_perishable = matches!(message, ToNode::Gnss { .. });
        let mut bytes = Vec::new();
        append_message(&mut bytes, &message);
        (
            Some(SocketCommand::Send {
                message: bytes,
                is_perishable,
            }),
            None,
        )
    };
    Ok(match command {
        NodeCommand::Start(start) => {
            let (socket, node_socket) = UnixStream::pair()?;
            let attach = SocketCommand::Attach {
                boot_index: start.boot_index,
                socket,
                is_ready: false,
            };
            let backhaul = (start.backhaul.as_ref()).map(|setup| relay.attach_node(radio, setup));
            (
                Some(attach),
                Some(ProcessCommand::Start(
                    start,
                    NodeLinks {
                        socket: node_socket,
                        second_socket,
                        backhaul: backhaul.transpose()?,
                    },
                )),
            )
        }
        NodeCommand::SnapshotDisk { event_index } => {
            (None, Some(ProcessCommand::SnapshotDisk { event_index }))
        }
        NodeCommand::Kill { disk, event_index } => {
            (None, Some(ProcessCommand::Kill { disk, event_index }))
        }
        NodeCommand::Pause => (
            Some(SocketCommand::SetPaused(true)),
            Some(ProcessCommand::Pause),
        ),
        NodeCommand::Resume => (
            Some(SocketCommand::SetPaused(false)),
            Some(ProcessCommand::Resume),
        ),
        NodeCommand::Identity(identity) => (None, Some(ProcessCommand::ReplaceIdentity(identity))),
        NodeCommand::SetWallClockOffset { offset_ms } => {
            send(ToNode::WallClockOffset { offset_ms })
        }
        NodeCommand::FramesSent(frame_count) => send(ToNode::FramesSent(frame_count)),
        NodeCommand::Dwell(dwell_index) => send(ToNode::Dwell(dwell_index)),
        NodeCommand::Gnss(epoch) => send(ToNode::Gnss {
            epoch,
            read_at: read_monotonic_clock(),
        }),
        NodeCommand::SendMessage(body) => {
            user_client.send_message(radio, body)?;
            (None, None)
        }
        NodeCommand::Datagram(datagram) => {
            relay.deliver_datagram(&datagram)?;
            (None, None)
        }
        NodeCommand::Record(record) => send(ToNode::Record(&record)),
        NodeCommand::Harness(message) => send(ToNode::Harness(&message)),
    })
}
