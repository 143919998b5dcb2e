//! `nodes.json`, which tells clients where each node of a live run is.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: usize,
    pub callsign: String,
    pub group: String,
    /// `None` while the node has no process.
    pub pid: Option<u32>,
    /// On the loopback interface of the node's machine. It changes when the node restarts.
    pub api_url: Option<String>,
    pub rogue: bool,
    pub machine: usize,
}

const FILE_NAME: &str = "nodes.json";

/// Removes the list of an earlier run, and refuses to replace any other file of that name.
pub(super) fn remove_node_list(output_directory: &Path) -> anyhow::Result<()> {
    let path = output_directory.join(FILE_NAME);
    if path.exists() {
        let entries = serde_json::from_slice::<Vec<NodeEntry>>(&fs::read(&path)?);
        ensure!(
            entries.is_ok_and(|entries| !entries.is_empty()),
            "{} was not written by firemesh; choose another output directory",
            path.display()
        );
        fs::remove_file(path)?;
    }
    Ok(())
}

/// A reader never sees half of the list.
pub(super) fn write_node_list(
    output_directory: &Path,
    entries: &[NodeEntry],
) -> anyhow::Result<()> {
    let path = output_directory.join(FILE_NAME);
    let write_file = || {
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o644);
        let file = tempfile::Builder::new()
            .permissions(permissions)
            .tempfile_in(output_directory)?;
        fs::write(&file, serde_json::to_vec_pretty(entries)?)?;
        anyhow::Ok(file.persist(&path)?)
    };
    write_file()
        .map(drop)
        .with_context(|| format!("cannot write {}", path.display()))
}
