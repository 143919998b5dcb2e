//! The directories of one machine's nodes, and the disk faults that a scenario applies to them.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use firemesh_node::radio::stand_in::StandInConfig;
use tempfile::NamedTempFile;

use super::api_port::ApiPort;
use crate::director::StartCommand;
use crate::run::messages::HubSetup;
use crate::run::synced_image::get_image_directory;
use crate::scenario::DiskMode;

/// `nodes/`, with the roster and a numbered directory for each radio. It is locked while held.
pub struct NodeDirectories {
    path: PathBuf,
    lock: File,
}

/// Marks the directory as the harness's own, and holds the identifier of the run that it is for.
const MARKER_FILE_NAME: &str = "firemesh-run-id";
const ROSTER_FILE_NAME: &str = "roster.bin";

impl NodeDirectories {
    /// Refuses a `parent/nodes` that another run is using or that no run created.
    pub fn lock(parent: &Path) -> anyhow::Result<Self> {
        let path = parent.join("nodes");
        let lock = lock_directory(&path)?;
        ensure!(
            path.join(MARKER_FILE_NAME).exists() || fs::read_dir(&path)?.next().is_none(),
            "{} holds files that firemesh did not write; choose another directory",
            path.display()
        );
        Ok(Self { path, lock })
    }

    /// Returns the run whose nodes' state the directory holds.
    pub fn read_run_id(&self) -> Option<u64> {
        fs::read_to_string(self.path.join(MARKER_FILE_NAME))
            .ok()?
            .parse()
            .ok()
    }

    /// Removes the nodes of any other run, and writes the roster.
    pub(super) fn prepare_run(&self, setup: &HubSetup) -> io::Result<()> {
        if self.read_run_id() != Some(setup.run_id) {
            for entry in fs::read_dir(&self.path)? {
                let entry = entry?;
                if entry
                    .file_name()
                    .to_str()
                    .is_some_and(|name| name.parse::<usize>().is_ok())
                {
                    fs::remove_dir_all(entry.path())?;
                }
            }
            let mut marker = File::create(self.path.join(MARKER_FILE_NAME))?;
            write!(marker, "{}", setup.run_id)?;
            marker.sync_all()?;
            self.lock.sync_all()?;
        }
        fs::write(self.path.join(ROSTER_FILE_NAME), &setup.roster)
    }

    pub(super) fn get_node_directory(&self, radio: usize) -> NodeDirectory {
        NodeDirectory {
            path: self.path.join(radio.to_string()),
        }
    }
}

/// Creates `path` if needed. No other run can use it until the result is dropped.
pub fn lock_directory(path: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    let directory = File::open(path)?;
    match directory.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another run is using {}", path.display()),
        result => Ok(result.map(|()| directory)?),
    }
}

pub(super) struct NodeDirectory {
    path: PathBuf,
}

impl NodeDirectory {
    /// Creates the directory.
    pub fn reserve_api_port(&self) -> io::Result<ApiPort> {
        fs::create_dir_all(&self.path)?;
        ApiPort::reserve(&self.path.join("api-port"))
    }

    /// Writes the identity and the configuration, and returns the configuration's path.
    pub fn provision_node(
        &self,
        setup: &HubSetup,
        start: &StartCommand,
        api_port: &ApiPort,
        backhaul: Option<toml::Table>,
    ) -> anyhow::Result<PathBuf> {
        self.write_identity(&start.identity)?;
        let stand_in = toml::Table::try_from(StandInConfig {
            wall_clock_offset_ms: start.wall_clock_offset_ms,
            tracks_synced_writes: setup.tracks_synced_writes,
            profile: setup.profile,
            is_absent: !start.has_radio,
        })?;
        let (protocol, roster_file) = (
            setup.protocol_name.clone(),
            format!("../{ROSTER_FILE_NAME}"),
        );
        let api_address = api_port.address.to_string();
        let second_radio = start.second_radio.as_ref().map(|second| {
            let (net, stand_in) = (second.net.clone().unwrap_or_default(), stand_in.clone());
            toml::toml! {
                second_radio = { net = net, stand_in = stand_in }
            }
        });
        let mut config = toml::toml! {
            protocol = protocol
            roster_file = roster_file
            api = { listen = api_address }
            radio = { stand_in = stand_in }
        };
        config.extend(second_radio.into_iter().flatten());
        config.extend(backhaul.map(|table| ("backhaul".to_owned(), table.into())));
        // A user's tables, such as outputs for a TAK client, apply from the node's next start.
        let extra_path = self.path.join("extra.toml");
        if extra_path.try_exists()? {
            let extra = fs::read_to_string(&extra_path)?.parse::<toml::Table>();
            config.extend(extra.with_context(|| extra_path.display().to_string())?);
        }
        let path = self.path.join("node.toml");
        fs::write(&path, config.to_string())?;
        Ok(path)
    }

    /// The file has mode 0600, and a running node never reads half of it.
    pub fn write_identity(&self, identity: &[u8]) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.path)?;
        file.write_all(identity)?;
        file.persist(self.path.join("identity.key"))?;
        Ok(())
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.path.join("node.log")
    }

    /// Copies the state of a running node, as a backup would.
    pub fn snapshot_disk(&self, event_index: usize) -> io::Result<()> {
        replace_directory(
            &self.get_snapshot_path(event_index),
            Some(&self.get_state_path()),
        )
    }

    /// The node's process must have exited.
    pub fn apply_disk_mode(&self, disk: DiskMode, event_index: usize) -> io::Result<()> {
        let state_path = self.get_state_path();
        let image_path = get_image_directory(&state_path);
        let source = match disk {
            DiskMode::Intact => return Ok(()),
            DiskMode::PowerLoss => return replace_directory(&state_path, Some(&image_path)),
            DiskMode::Old => Some(self.get_snapshot_path(event_index)),
            DiskMode::Empty => None,
        };
        replace_directory(&state_path, source.as_deref())?;
        if image_path.exists() {
            replace_directory(&image_path, source.as_deref())?;
        }
        Ok(())
    }

    fn get_state_path(&self) -> PathBuf {
        self.path.join("state")
    }

    fn get_snapshot_path(&self, event_index: usize) -> PathBuf {
        self.path
            .join(format!("state.before-event-{}", event_index + 1))
    }
}

/// Makes `target` a copy of `source`, or removes it if there is no such directory.
fn replace_directory(target: &Path, source: Option<&Path>) -> io::Result<()> {
    ignore_not_found(fs::remove_dir_all(target))?;
    let Some(source) = source.filter(|source| source.exists()) else {
        return Ok(());
    };
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        // A running node may rename or remove a file meanwhile.
        ignore_not_found(fs::copy(entry.path(), target.join(entry.file_name())).map(drop))?;
    }
    Ok(())
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_disk_mode_leaves_the_expected_contents() {
        let cases = [
            (DiskMode::Intact, Some("cached")),
            (DiskMode::PowerLoss, Some("synced")),
            (DiskMode::Old, Some("old")),
            (DiskMode::Empty, None),
        ];
        for (disk, expected) in cases {
            let directory = tempfile::tempdir().unwrap();
            let node = NodeDirectory {
                path: directory.path().into(),
            };
            let state_path = node.get_state_path();
            let write_file = |directory: &Path, text| {
                fs::create_dir_all(directory).unwrap();
                fs::write(directory.join("records"), text).unwrap();
            };
            write_file(&state_path, "old");
            node.snapshot_disk(3).unwrap();
            write_file(&get_image_directory(&state_path), "synced");
            write_file(&state_path, "cached");
            node.apply_disk_mode(disk, 3).unwrap();
            let found = fs::read_to_string(state_path.join("records")).ok();
            assert_eq!(found.as_deref(), expected, "{disk:?}");
        }
    }
}
