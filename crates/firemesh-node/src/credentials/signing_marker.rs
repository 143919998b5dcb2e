//! A file beside the identity that names the key with which the device has signed. It outlasts the
//! state directory, and so tells a lost counter from a first start.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;

use firemesh_log::Certificate;

use crate::warning::print_warning;

pub(super) struct SigningMarker {
    path: PathBuf,
    /// The fingerprint in the file, or in the last write.
    fingerprint: Option<u64>,
}

impl SigningMarker {
    pub fn read(identity_file: &Path) -> Self {
        let path = identity_file.with_added_extension("used");
        let text = fs::read_to_string(&path).unwrap_or_default();
        let fingerprint = u64::from_str_radix(text.trim(), 16).ok();
        Self { path, fingerprint }
    }

    pub fn has_signed(&self, certificate: &Certificate) -> bool {
        self.fingerprint == Some(certificate.get_fingerprint())
    }

    /// It writes in place, because the packaged service may write this file and not its directory.
    /// A hung disk must not stall the protocol thread.
    pub fn start_write(&mut self, certificate: &Certificate) {
        let fingerprint = certificate.get_fingerprint();
        if self.fingerprint.replace(fingerprint) == Some(fingerprint) {
            return;
        }
        let path = self.path.clone();
        thread::spawn(move || {
            if let Err(error) = write_fingerprint(&path, fingerprint) {
                print_warning(format_args!("cannot write {}: {error}", path.display()));
            }
        });
    }
}

fn write_fingerprint(path: &Path, fingerprint: u64) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(format!("{fingerprint:016x}\n").as_bytes())?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
    use firemesh_types::UnitKind;

    use super::*;

    #[test]
    fn marker_names_only_the_key_that_has_signed() {
        let directory = tempfile::tempdir().unwrap();
        let identity_file = directory.path().join("identity.key");
        let mut authority = Authority::new(&[1; 32], 500);
        let [own, other] = [("Own", 2), ("Other", 3)].map(|(callsign, seed)| {
            (authority
                .enroll(callsign, UnitKind::Crew, &[seed; 32])
                .unwrap())
            .certificate
        });
        let marker = SigningMarker::read(&identity_file);
        assert!(!marker.has_signed(&own));
        write_fingerprint(&marker.path, own.get_fingerprint()).unwrap();
        let marker = SigningMarker::read(&identity_file);
        assert!(marker.has_signed(&own) && !marker.has_signed(&other));
    }
}
