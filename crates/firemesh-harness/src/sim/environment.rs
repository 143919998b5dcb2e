//! What all nodes of a run share.

use std::path::PathBuf;
use std::sync::Arc;

use firemesh_log::{Roster, VerdictCache};
use firemesh_types::{DeviceHealth, RadioProfile, UnixMs};

use super::disk::SpillFile;
use crate::rogue::ProtocolFactory;

pub(super) struct Environment {
    pub factory: ProtocolFactory,
    pub roster: Arc<Roster>,
    pub radio: RadioProfile,
    pub node_count: usize,
    /// What each node is told of its device, with each epoch.
    pub device_health: Option<DeviceHealth>,
    pub start_unix_ms: UnixMs,
    pub output_directory: PathBuf,
    pub verdicts: VerdictCache,
    pub spill: SpillFile,
}
