//! What all nodes of a run share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use firemesh_log::{Roster, VerdictCache};
use firemesh_types::{RadioProfile, UnixMs};

use super::disk::SpillFile;
use crate::rogue::ProtocolFactory;

pub(super) struct Environment {
    pub factory: ProtocolFactory,
    pub roster: Arc<Roster>,
    pub radio: RadioProfile,
    pub node_count: usize,
    /// For each node with a backhaul, whether it has a radio too.
    pub backhaul_nodes: BTreeMap<usize, bool>,
    pub start_unix_ms: UnixMs,
    pub output_directory: PathBuf,
    pub verdicts: VerdictCache,
    pub spill: SpillFile,
}
