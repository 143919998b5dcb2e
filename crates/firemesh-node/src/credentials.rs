//! The unit's identity file and the incident's roster.

mod signing_marker;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, ensure};
use firemesh_log::{DecodeError, Identity, Roster};
use firemesh_types::{KeyId, Monotonic, UnixMs};
use signal_hook::iterator::Signals;

use self::signing_marker::SigningMarker;
use crate::essential_thread::spawn_essential_thread;
use crate::identity_copy::{PreviousIdentityFile, decode_copy, encode_copy};

pub(crate) struct Credentials {
    pub identity: Arc<Identity>,
    identity_file: PathBuf,
    /// Differs from `identity` while that waits for its first slot.
    signing_identity: Arc<Identity>,
    previous_file: PreviousIdentityFile,
    signing_marker: SigningMarker,
    /// True if `previous_file` may hold an identity.
    has_previous_file: bool,
    /// The keys of both identities when this boot last stored them.
    stored_keys: Option<[KeyId; 2]>,
    /// After a failed store, when to repeat it.
    next_store_time: Monotonic,
    /// Precedes them. A copy of the directory must not sign with them, because the original may.
    state_instance_id: Option<[u8; 32]>,
}

const STORE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Any access by other users, and writes by the group.
const UNSAFE_MODE_BITS: u32 = 0o027;

impl Credentials {
    pub fn load(identity_file: &Path) -> anyhow::Result<Self> {
        let identity = Arc::new(read_identity(identity_file)?);
        Ok(Self {
            signing_identity: Arc::clone(&identity),
            identity,
            previous_file: PreviousIdentityFile::new(identity_file),
            signing_marker: SigningMarker::read(identity_file),
            has_previous_file: false,
            stored_keys: None,
            next_store_time: Monotonic::default(),
            state_instance_id: None,
            identity_file: identity_file.to_owned(),
        })
    }

    /// Takes the state directory's copy of the identities. Returns one if the
    /// node must boot with it, because the identity file has been replaced by one that may not sign yet.
    pub fn restore_previous_identity(
        &mut self,
        stored: &[u8],
        state_instance_id: Option<[u8; 32]>,
    ) -> Option<Arc<Identity>> {
        self.state_instance_id = state_instance_id;
        let (stored, previous) = (
            decode_copy(state_instance_id, stored),
            self.previous_file.read_identities(),
        );
        self.has_previous_file = !previous.is_empty();
        let newest = (stored.into_iter().chain(previous))
            .filter(|copy| is_predecessor(copy, &self.identity))
            .max_by_key(|copy| copy.certificate.key)?;
        self.signing_identity = Arc::new(newest);
        self.write_previous_file();
        Some(Arc::clone(&self.signing_identity))
    }

    /// Takes the key of an own update.
    pub fn observe_signing_key(&mut self, key: KeyId) {
        if key == self.identity.certificate.key {
            self.signing_identity = Arc::clone(&self.identity);
            if std::mem::take(&mut self.has_previous_file) {
                self.previous_file.start_erase();
            }
        }
        (self.signing_marker).start_write(&self.signing_identity.certificate);
    }

    /// Returns whether an earlier boot has signed with the key in use.
    pub fn has_signed(&self) -> bool {
        (self.signing_marker).has_signed(&self.signing_identity.certificate)
    }

    /// Returns whether the node holds no key that its neighbours accept at `time_ms`.
    pub fn has_only_scheduled_key(&self, time_ms: UnixMs) -> bool {
        let identity = &self.signing_identity;
        identity.certificate.replacement_slot > identity.incident.to_slot(time_ms) + 1
    }

    /// Returns the identities if the state directory lacks them. A node without GNSS never signs,
    /// and needs them too.
    pub fn take_identity_to_store(&mut self, now: Monotonic) -> Option<Vec<u8>> {
        let state_instance_id = self.state_instance_id?;
        let keys =
            [&self.signing_identity, &self.identity].map(|identity| identity.certificate.key);
        (now >= self.next_store_time && self.stored_keys.replace(keys) != Some(keys))
            .then(|| encode_copy(state_instance_id, &self.list_identities()))
    }

    pub fn handle_failed_store(&mut self, now: Monotonic) {
        (self.stored_keys, self.next_store_time) = (None, now + STORE_RETRY_INTERVAL);
    }

    fn list_identities(&self) -> Vec<Arc<Identity>> {
        let mut identities = vec![
            Arc::clone(&self.signing_identity),
            Arc::clone(&self.identity),
        ];
        identities.dedup_by_key(|identity| identity.certificate.key);
        identities
    }

    fn write_previous_file(&mut self) {
        self.has_previous_file = true;
        self.previous_file.start_write(self.list_identities());
    }

    /// A roster names its own authority, so it counts only if that is the identity's.
    pub fn load_roster(&self, roster_file: &Path) -> anyhow::Result<Roster> {
        let roster = decode_file(roster_file, Roster::decode)?;
        ensure!(
            roster.incident == self.identity.incident,
            "{} and {} are from different authorities",
            roster_file.display(),
            self.identity_file.display()
        );
        Ok(roster)
    }

    /// Reads the identity file after each of `signals`, on a thread that may wait for the disk.
    pub fn start_reader(
        &self,
        mut signals: Signals,
        deliver: impl Fn(anyhow::Result<Arc<Identity>>) + Send + 'static,
    ) -> io::Result<()> {
        let path = self.identity_file.clone();
        spawn_essential_thread("identity", move || {
            for _ in &mut signals {
                deliver(read_identity(&path).map(Arc::new));
            }
        })
    }

    /// Takes the identity file's new contents, and returns them if they replace the current keys.
    pub fn reload_identity(&mut self, identity: Arc<Identity>) -> anyhow::Result<Arc<Identity>> {
        let (current_key, key) = (self.identity.certificate.key, identity.certificate.key);
        let path = self.identity_file.display();
        ensure!(
            identity.incident == self.identity.incident && key.unit == current_key.unit,
            "{path} is for another unit or incident"
        );
        ensure!(
            key.epoch > current_key.epoch,
            "{path} has key epoch {}, and the node already uses epoch {}",
            key.epoch,
            current_key.epoch
        );
        let replaced = std::mem::replace(&mut self.identity, identity);
        if is_predecessor(&replaced, &self.identity) {
            self.signing_identity = replaced;
        }
        if self.identity.certificate.first_slot > 0 {
            self.write_previous_file();
        }
        Ok(Arc::clone(&self.identity))
    }
}

/// Returns whether `earlier` may have to sign until the first slot of `later`. Its own first slot has
/// then passed, because the authority schedules no rotation behind a pending one.
fn is_predecessor(earlier: &Identity, later: &Identity) -> bool {
    let (first, second) = (&earlier.certificate, &later.certificate);
    earlier.incident == later.incident
        && first.key.unit == second.key.unit
        && first.key < second.key
        && first.first_slot < second.first_slot
}

/// Refuses a file of secret keys that other users can read or replace.
pub fn check_secret_file_mode(path: &Path) -> anyhow::Result<()> {
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mode = metadata.permissions().mode() & 0o777;
    ensure!(
        mode & UNSAFE_MODE_BITS == 0,
        "{} has mode {mode:04o}, so other users can read or replace its secret keys; set mode 0600",
        path.display()
    );
    Ok(())
}

/// Requires that both are of one incident.
pub fn read_identity_and_roster(
    identity_file: &Path,
    roster_file: &Path,
) -> anyhow::Result<(Arc<Identity>, Roster)> {
    let credentials = Credentials::load(identity_file)?;
    let roster = credentials.load_roster(roster_file)?;
    Ok((credentials.identity, roster))
}

fn read_identity(path: &Path) -> anyhow::Result<Identity> {
    check_secret_file_mode(path)?;
    decode_file(path, Identity::decode)
}

fn decode_file<T>(path: &Path, decode: fn(&[u8]) -> Result<T, DecodeError>) -> anyhow::Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode(&bytes).with_context(|| path.display().to_string())
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
    use firemesh_types::UnitKind;

    use super::*;

    #[test]
    fn waiting_identity_outlasts_the_file_of_a_later_rotation() {
        for (first_slot, expected_epoch) in [(200, 1), (50, 0)] {
            let mut authority = Authority::new(&[1; 32], 500);
            let first = authority.enroll("Alpha", UnitKind::Crew, &[2; 32]).unwrap();
            let unit = first.certificate.key.unit;
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("identity.key");
            let install_identity = |identity: Identity| {
                fs::write(&path, identity.encode()).unwrap();
                fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
            };
            install_identity(first);
            let mut credentials = Credentials::load(&path).unwrap();
            credentials.restore_previous_identity(&[], Some([3; 32]));
            install_identity(authority.rotate(unit, 100, &[4; 32]).unwrap());
            let identity = Arc::new(read_identity(&path).unwrap());
            credentials.reload_identity(identity).unwrap();
            let stored = credentials
                .take_identity_to_store(Monotonic::default())
                .unwrap();

            install_identity(authority.rotate(unit, first_slot, &[5; 32]).unwrap());
            let mut credentials = Credentials::load(&path).unwrap();
            let previous = credentials.restore_previous_identity(&stored, Some([3; 32]));
            assert_eq!(previous.unwrap().certificate.key.epoch, expected_epoch);
        }
    }

    /// A limit of the rotations that 0.3.0 has scheduled.
    #[test]
    #[should_panic(expected = "the unread identity is lost")]
    fn identity_that_no_node_has_read_outlasts_the_file_of_a_later_rotation() {
        let mut authority = Authority::new(&[1; 32], 500);
        let first = authority.enroll("Alpha", UnitKind::Crew, &[2; 32]).unwrap();
        let unit = first.certificate.key.unit;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("identity.key");
        fs::write(&path, first.encode()).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        let mut credentials = Credentials::load(&path).unwrap();
        credentials.restore_previous_identity(&[], Some([3; 32]));
        let stored = credentials.take_identity_to_store(Monotonic::default());
        for (first_slot, seed) in [(100, 4), (200, 5)] {
            let identity = authority.rotate(unit, first_slot, &[seed; 32]).unwrap();
            fs::write(&path, identity.encode()).unwrap();
        }
        let mut credentials = Credentials::load(&path).unwrap();
        let previous = credentials.restore_previous_identity(&stored.unwrap(), Some([3; 32]));
        let epoch = previous.map(|identity| identity.certificate.key.epoch);
        assert_eq!(epoch, Some(1), "the unread identity is lost");
    }

    /// A limit of the rotations that 0.3.0 has scheduled.
    #[test]
    #[should_panic(expected = "the moved key signs again")]
    fn identity_that_was_moved_away_is_not_restored() {
        let mut authority = Authority::new(&[1; 32], 500);
        let first = authority.enroll("Alpha", UnitKind::Crew, &[2; 32]).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("identity.key");
        let load_identity = |identity: &Identity| {
            fs::write(&path, identity.encode()).unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
            Credentials::load(&path).unwrap()
        };
        let mut credentials = load_identity(&first);
        credentials.restore_previous_identity(&[], Some([3; 32]));
        let stored = credentials.take_identity_to_store(Monotonic::default());
        fs::rename(&path, directory.path().join("spare.key")).unwrap();
        let second = authority.rotate(first.certificate.key.unit, 100, &[4; 32]);
        let mut credentials = load_identity(&second.unwrap());
        let previous = credentials.restore_previous_identity(&stored.unwrap(), Some([3; 32]));
        assert!(previous.is_none(), "the moved key signs again");
    }

    #[test]
    fn failed_store_of_the_identity_is_repeated() {
        let identity = Authority::new(&[1; 32], 500).enroll("Alpha", UnitKind::Crew, &[2; 32]);
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, identity.unwrap().encode()).unwrap();
        let mut credentials = Credentials::load(file.path()).unwrap();
        credentials.restore_previous_identity(&[], Some([3; 32]));
        let now = Monotonic::default();
        let bytes = credentials.take_identity_to_store(now);
        assert!(bytes.is_some());
        credentials.handle_failed_store(now);
        let results = [0, 1, 2]
            .map(|count| credentials.take_identity_to_store(now + STORE_RETRY_INTERVAL * count));
        assert_eq!(results, [None, bytes, None]);
    }
}
