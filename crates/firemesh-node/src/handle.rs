//! How the API, the position inputs and the outputs reach the protocol thread.

use std::fmt;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, PoisonError, RwLock};

use firemesh_log::RecordSnapshot;
use firemesh_types::{
    DeviceHealth, GnssEpoch, KeyId, LinkModel, MessageBody, MessageId, MessageRefusal, Monotonic,
};

use crate::messages::MessageBoard;
use crate::shared::NodeState;
use crate::submission::SubmitReceipt;
use crate::zone_ledger::ZoneLedger;

/// A request to the protocol thread.
#[derive(Debug)]
pub enum Command {
    Gnss {
        epoch: GnssEpoch,
        read_at: Monotonic,
    },
    Health(DeviceHealth),
    /// Verifies and spreads the records of a file that the authority wrote. The reply is the
    /// receipt, or the reason for refusal.
    SubmitRecords {
        file: Vec<u8>,
        reply: SyncSender<Result<SubmitReceipt, String>>,
    },
    /// Signs and spreads all of `bodies`, or none. The reply comes once they are on disk.
    SendMessages {
        bodies: Vec<MessageBody>,
        reply: SyncSender<Result<Vec<MessageId>, MessageRefusal>>,
    },
    /// As `SendMessages`, but the reply comes once the node's state shows them.
    SignMessages {
        bodies: Vec<MessageBody>,
        reply: SyncSender<Result<Vec<MessageId>, MessageRefusal>>,
        on_store: StoreCallback,
    },
    /// The reply comes once the node's state shows what the disk held at the start.
    Synchronize {
        reply: SyncSender<()>,
    },
    /// Signs and spreads a message that is not stored. Nobody learns of a refusal.
    SendTransient(MessageBody),
    ExportRecords {
        reply: SyncSender<RecordSnapshot>,
    },
    ExportLinkModel {
        reply: SyncSender<Option<LinkModel>>,
    },
    ExportProof {
        key: KeyId,
        reply: SyncSender<Option<Vec<u8>>>,
    },
}

/// Takes the outcome of the store of signed messages. It runs on the protocol thread, so it must not block.
pub struct StoreCallback(pub Box<dyn FnOnce(Result<(), MessageRefusal>) + Send>);

impl fmt::Debug for StoreCallback {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoreCallback")
    }
}

#[derive(Clone)]
pub struct NodeHandle {
    state: Arc<RwLock<NodeState>>,
    command_sink: Arc<dyn Fn(Command) + Send + Sync>,
    pub(crate) zone_ledger: Arc<ZoneLedger>,
}

impl NodeHandle {
    /// `command_sink` must not block.
    pub fn new(state: NodeState, command_sink: impl Fn(Command) + Send + Sync + 'static) -> Self {
        Self {
            state: Arc::new(RwLock::new(state)),
            command_sink: Arc::new(command_sink),
            zone_ledger: Arc::default(),
        }
    }

    /// `read` must not block, because the protocol thread waits for it.
    pub fn read_state<T>(&self, read: impl FnOnce(&NodeState) -> T) -> T {
        read(&self.state.read().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn update_state(&self, update: impl FnOnce(&mut NodeState)) {
        update(&mut self.state.write().unwrap_or_else(PoisonError::into_inner));
    }

    pub fn get_message_board(&self) -> MessageBoard {
        self.read_state(|state| state.messages.clone())
    }

    /// Blocks until the protocol thread has answered [`Command::SendMessages`].
    pub fn send_messages(
        &self,
        bodies: Vec<MessageBody>,
    ) -> Result<Vec<MessageId>, MessageRefusal> {
        let (reply, receiver) = mpsc::sync_channel(1);
        self.send_command(Command::SendMessages { bodies, reply });
        (receiver.recv()).unwrap_or(Err(MessageRefusal::Unavailable))
    }

    /// Blocks until the node's state shows the signed `bodies`, and so waits for no disk. After a
    /// refusal, `on_store` is dropped without a call.
    pub fn sign_messages(
        &self,
        bodies: Vec<MessageBody>,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<Vec<MessageId>, MessageRefusal> {
        let (reply, receiver) = mpsc::sync_channel(1);
        self.send_command(Command::SignMessages {
            bodies,
            reply,
            on_store: StoreCallback(Box::new(on_store)),
        });
        (receiver.recv()).unwrap_or(Err(MessageRefusal::Unavailable))
    }

    /// Blocks until the protocol thread has answered [`Command::Synchronize`].
    pub fn wait_for_protocol(&self) {
        let (reply, receiver) = mpsc::sync_channel(1);
        self.send_command(Command::Synchronize { reply });
        let _ = receiver.recv();
    }

    pub fn send_command(&self, command: Command) {
        (self.command_sink)(command);
    }
}
