//! The unit's identity file and the incident's roster.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use firemesh_log::{DecodeError, Identity, Roster};
use firemesh_types::KeyId;

pub(crate) struct Credentials {
    pub identity: Arc<Identity>,
    identity_file: PathBuf,
    /// The key of the identity in the state directory.
    stored_key: Option<KeyId>,
    /// Precedes that identity. A copy of the directory must not sign with it, because the original may.
    state_instance_id: Option<[u8; 32]>,
}

/// Any access by other users, and writes by the group.
const UNSAFE_MODE_BITS: u32 = 0o027;

impl Credentials {
    pub fn load(identity_file: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            identity: Arc::new(read_identity(identity_file)?),
            stored_key: None,
            state_instance_id: None,
            identity_file: identity_file.to_owned(),
        })
    }

    /// Takes the state directory's copy of the identity that signed last. Returns it if the node must
    /// boot with it, because the identity file has been replaced by one that may not sign yet.
    pub fn restore_previous_identity(
        &mut self,
        stored: &[u8],
        state_instance_id: Option<[u8; 32]>,
    ) -> Option<Arc<Identity>> {
        self.state_instance_id = state_instance_id;
        let stored = Identity::decode(stored.strip_prefix(&state_instance_id?)?)
            .ok()
            .filter(|stored| stored.incident == self.identity.incident)?;
        let (key, certificate) = (stored.certificate.key, &self.identity.certificate);
        self.stored_key = Some(key);
        (key.unit == certificate.key.unit && key < certificate.key && certificate.first_slot > 0)
            .then(|| Arc::new(stored))
    }

    /// Takes the key of an own update. Returns its identity if the state directory lacks it.
    pub fn take_identity_to_store(&mut self, key: KeyId) -> Option<Vec<u8>> {
        let state_instance_id = self.state_instance_id?;
        (key == self.identity.certificate.key && self.stored_key.replace(key) != Some(key))
            .then(|| [&state_instance_id[..], &self.identity.encode()].concat())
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

    /// Reads the identity file again, and returns its keys if they replace the current ones.
    pub fn reload_identity(&mut self) -> anyhow::Result<Arc<Identity>> {
        let identity = read_identity(&self.identity_file)?;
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
        self.identity = Arc::new(identity);
        Ok(Arc::clone(&self.identity))
    }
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

fn read_identity(path: &Path) -> anyhow::Result<Identity> {
    check_secret_file_mode(path)?;
    decode_file(path, Identity::decode)
}

fn decode_file<T>(path: &Path, decode: fn(&[u8]) -> Result<T, DecodeError>) -> anyhow::Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode(&bytes).with_context(|| path.display().to_string())
}
