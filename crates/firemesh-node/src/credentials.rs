//! The unit's identity file and the incident's roster.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use firemesh_log::{DecodeError, Identity, Roster};

pub(crate) struct Credentials {
    pub identity: Arc<Identity>,
    identity_file: PathBuf,
}

impl Credentials {
    pub fn load(identity_file: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            identity: Arc::new(decode_file(identity_file, Identity::decode)?),
            identity_file: identity_file.to_owned(),
        })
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
    pub fn reload_identity(&mut self) -> anyhow::Result<Option<Arc<Identity>>> {
        let identity = decode_file(&self.identity_file, Identity::decode)?;
        let (current_key, key) = (self.identity.certificate.key, identity.certificate.key);
        let path = self.identity_file.display();
        ensure!(
            identity.incident == self.identity.incident && key.unit == current_key.unit,
            "{path} is for another unit or incident"
        );
        ensure!(
            key.epoch >= current_key.epoch,
            "{path} has key epoch {}, and the node already uses epoch {}",
            key.epoch,
            current_key.epoch
        );
        Ok((key != current_key).then(|| {
            self.identity = Arc::new(identity);
            Arc::clone(&self.identity)
        }))
    }
}

fn decode_file<T>(path: &Path, decode: fn(&[u8]) -> Result<T, DecodeError>) -> anyhow::Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode(&bytes).with_context(|| path.display().to_string())
}
