//! How the API, the position inputs and the outputs reach the protocol thread.

use std::sync::mpsc::SyncSender;
use std::sync::{Arc, PoisonError, RwLock};

use firemesh_log::RecordSnapshot;
use firemesh_types::{GnssEpoch, KeyId, Monotonic};

use crate::shared::NodeState;
use crate::submission::SubmitReceipt;

/// A request to the protocol thread.
#[derive(Debug)]
pub enum Command {
    Gnss {
        epoch: GnssEpoch,
        read_at: Monotonic,
    },
    /// Verifies and spreads the records of a file that the authority wrote. The reply is the
    /// receipt, or the reason for refusal.
    SubmitRecords {
        file: Vec<u8>,
        reply: SyncSender<Result<SubmitReceipt, String>>,
    },
    ExportRecords {
        reply: SyncSender<RecordSnapshot>,
    },
    ExportProof {
        key: KeyId,
        reply: SyncSender<Option<Vec<u8>>>,
    },
}

#[derive(Clone)]
pub struct NodeHandle {
    state: Arc<RwLock<NodeState>>,
    command_sink: Arc<dyn Fn(Command) + Send + Sync>,
}

impl NodeHandle {
    /// `command_sink` must not block.
    pub fn new(state: NodeState, command_sink: impl Fn(Command) + Send + Sync + 'static) -> Self {
        Self {
            state: Arc::new(RwLock::new(state)),
            command_sink: Arc::new(command_sink),
        }
    }

    /// `read` must not block, because the protocol thread waits for it.
    pub fn read_state<T>(&self, read: impl FnOnce(&NodeState) -> T) -> T {
        read(&self.state.read().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn update_state(&self, update: impl FnOnce(&mut NodeState)) {
        update(&mut self.state.write().unwrap_or_else(PoisonError::into_inner));
    }

    pub fn send_command(&self, command: Command) {
        (self.command_sink)(command);
    }
}
