//! Keeps the state of different incidents apart, on a device that is reused with its directory.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use firemesh_log::Roster;
use firemesh_proto::StateFile;

use super::alert_losses::ALERT_LOSSES_FILE_NAME;
use super::archive::PREFIX as ARCHIVE_PREFIX;
use super::background_file::{TAKEOFF_FILE_NAME, UNITS_WITHOUT_FIX_FILE_NAME};
use super::counter::{COUNTER_FILE_NAME, CounterFile};
use super::directory::{HISTORY_PREFIX, VERSION_FILE_NAME, format_file_name};
use super::disk::{Disk, ignore_not_found, list_files};
use super::reserve::release_reserve;
use super::retired_units::RETIRED_UNITS_FILE_NAME;
use crate::warning::print_warning;
use crate::zone_ledger::ZONE_LEDGER_FILE_NAME;

/// Holds the authority's public key and its hash.
const INCIDENT_FILE_NAME: &str = "incident";
const SUBDIRECTORY_PREFIX: &str = "incident-";
const SUBDIRECTORY_ID_BYTES: usize = 8;
/// For the files of another incident in a directory that does not name it.
const UNKNOWN_SUBDIRECTORY_NAME: &str = "incident-unknown";

/// Returns whether a directory's contents are of the roster's incident, if it has any.
pub type VerifyContents = fn(&Path, &Roster) -> Option<bool>;

/// Moves another incident's files to a subdirectory, and brings back any of this one. Returns
/// whether a file moved. Each step can be repeated after a crash.
pub(super) fn select_incident(
    disk: &Disk,
    roster: &Roster,
    verify_contents: VerifyContents,
    counter: &mut CounterFile,
) -> io::Result<bool> {
    let key = &roster.incident.authority_public_key;
    let stored_key = read_authority_key(&disk.path);
    let contents = [*key, blake3::hash(key).into()].concat();
    let unknown_subdirectory = disk.path.join(UNKNOWN_SUBDIRECTORY_NAME);
    let other_subdirectory = match stored_key {
        Some(stored_key) => (stored_key != *key).then(|| get_subdirectory(&disk.path, &stored_key)),
        None => (verify_contents(&disk.path, roster) == Some(false))
            .then(|| unknown_subdirectory.clone()),
    };
    let own_subdirectory = get_subdirectory(&disk.path, key);
    let counter_path = disk.path.join(COUNTER_FILE_NAME);
    let mut has_moved = false;
    if let Some(subdirectory) = other_subdirectory {
        // On a full disk, the new incident's files need the space.
        release_reserve(disk)?;
        (DirBuilder::new().recursive(true).mode(0o700)).create(&subdirectory)?;
        let is_returning = own_subdirectory.exists()
            || verify_contents(&unknown_subdirectory, roster) == Some(true);
        // Without its copy, that incident returns as on an empty disk.
        if !subdirectory.join(COUNTER_FILE_NAME).exists() {
            let _ = fs::copy(&counter_path, subdirectory.join(COUNTER_FILE_NAME))
                .and_then(|_| File::open(subdirectory.join(COUNTER_FILE_NAME))?.sync_all());
        }
        // Under another slot length its slots may lie decades ahead. The file stays, because a full
        // disk may have no room for another.
        if !is_returning {
            let _ = counter.store(&[]);
        }
        move_files(&disk.path, &subdirectory)?;
        has_moved = true;
        ignore_not_found(fs::remove_file(disk.path.join(INCIDENT_FILE_NAME)))?;
        disk.sync_directory()?;
        let path = subdirectory.display();
        print_warning(format_args!(
            "the state of another incident has moved to {path}"
        ));
    }
    if stored_key != Some(*key) {
        // A full or read-only disk must not stop the node, and the next start tries again.
        let _ = disk.replace_file(INCIDENT_FILE_NAME, &contents);
    }
    if !own_subdirectory.exists() && verify_contents(&unknown_subdirectory, roster) == Some(true) {
        fs::rename(unknown_subdirectory, &own_subdirectory)?;
    }
    if own_subdirectory.exists() {
        let renaming = fs::rename(own_subdirectory.join(COUNTER_FILE_NAME), counter_path);
        has_moved |= ignore_not_found(renaming.map(|()| true))?;
        has_moved |= move_files(&own_subdirectory, &disk.path)?;
        // It stays if the user has put a file there.
        let _ = fs::remove_dir(own_subdirectory);
    }
    Ok(has_moved)
}

/// Returns the authority of the incident whose files `state_directory` holds, if that is known.
pub(crate) fn read_authority_key(state_directory: &Path) -> Option<[u8; 32]> {
    let bytes = fs::read(state_directory.join(INCIDENT_FILE_NAME)).ok()?;
    (bytes.split_first_chunk()).and_then(|(key, hash)| (blake3::hash(key) == *hash).then_some(*key))
}

/// Returns whether `directory` has the name that a node gives to the files of another authority.
pub(crate) fn is_set_aside_for_another(directory: &Path, authority_public_key: &[u8; 32]) -> bool {
    let name = directory.file_name().and_then(|name| name.to_str());
    let id = name.and_then(|name| hex::decode(name.strip_prefix(SUBDIRECTORY_PREFIX)?).ok());
    id.is_some_and(|id| id.len() == SUBDIRECTORY_ID_BYTES && !authority_public_key.starts_with(&id))
}

/// Returns whether `directory` has any file that a node writes.
pub(crate) fn has_state_file(directory: &Path) -> io::Result<bool> {
    let is_state_file = |name: &str| name == VERSION_FILE_NAME || is_incident_file(name);
    Ok(!list_files(directory, |name| is_state_file(name).then_some(()))?.is_empty())
}

fn get_subdirectory(state_directory: &Path, authority_public_key: &[u8; 32]) -> PathBuf {
    state_directory.join(format!(
        "{SUBDIRECTORY_PREFIX}{}",
        hex::encode(&authority_public_key[..SUBDIRECTORY_ID_BYTES])
    ))
}

fn move_files(from: &Path, to: &Path) -> io::Result<bool> {
    let names = list_files(from, |name| is_incident_file(name).then(|| name.to_owned()))?;
    for name in &names {
        fs::rename(from.join(name), to.join(name))?;
    }
    for directory in [to, from] {
        File::open(directory)?.sync_all()?;
    }
    Ok(!names.is_empty())
}

/// Any other file may be the user's, because the state directory may hold `node.toml` too.
fn is_incident_file(name: &str) -> bool {
    let files = [
        StateFile::Records,
        StateFile::Messages,
        StateFile::Heads,
        StateFile::Identity,
        StateFile::Picture,
    ];
    files.into_iter().any(|file| format_file_name(file) == name)
        || [
            RETIRED_UNITS_FILE_NAME,
            ALERT_LOSSES_FILE_NAME,
            TAKEOFF_FILE_NAME,
            UNITS_WITHOUT_FIX_FILE_NAME,
            ZONE_LEDGER_FILE_NAME,
        ]
        .contains(&name)
        || [HISTORY_PREFIX, ARCHIVE_PREFIX]
            .iter()
            .any(|prefix| name.starts_with(prefix))
}
