//! Copies of the identities in use and in waiting, because a scheduled rotation replaces their file.
//!
//! A copy starts with an id that no copy of its file shares, because two devices must not sign with it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use firemesh_log::Identity;

use crate::storage::{ignore_not_found, read_file_instance_id};
use crate::warning::print_warning;

pub(crate) fn encode_copy(instance_id: [u8; 32], identities: &[Arc<Identity>]) -> Vec<u8> {
    let files = Vec::from_iter(identities.iter().map(|identity| identity.encode()));
    postcard::to_stdvec(&(instance_id, files)).expect("byte strings serialize to a Vec")
}

pub(crate) fn decode_copy(instance_id: Option<[u8; 32]>, bytes: &[u8]) -> Vec<Identity> {
    match postcard::from_bytes::<([u8; 32], Vec<Vec<u8>>)>(bytes) {
        Ok((id, files)) if Some(id) == instance_id => {
            Vec::from_iter(files.iter().filter_map(|file| Identity::decode(file).ok()))
        }
        _ => Vec::new(),
    }
}

/// The copy beside the identity file, which outlasts the state directory. It is changed in place,
/// because the packaged service may write this file and not its directory.
pub(crate) struct PreviousIdentityFile(PathBuf);

impl PreviousIdentityFile {
    pub fn new(identity_file: &Path) -> Self {
        Self(identity_file.with_added_extension("previous"))
    }

    pub fn read_identities(&self) -> Vec<Identity> {
        decode_copy(
            read_file_instance_id(&self.0),
            &fs::read(&self.0).unwrap_or_default(),
        )
    }

    pub fn start_write(&self, identities: Vec<Arc<Identity>>) {
        self.start_change(move |path| {
            let mut options = File::options();
            let mut file =
                (options.write(true).create(true).truncate(false).mode(0o600)).open(path)?;
            let instance_id = read_file_instance_id(path).ok_or(io::ErrorKind::NotFound)?;
            let bytes = encode_copy(instance_id, &identities);
            file.write_all(&bytes)?;
            file.set_len(bytes.len() as u64)?;
            file.sync_all()
        });
    }

    pub fn start_erase(&self) {
        self.start_change(|path| {
            ignore_not_found(fs::remove_file(path)).or_else(|_| fs::write(path, []))
        });
    }

    /// A hung disk must not stall the protocol thread.
    fn start_change(&self, change: impl FnOnce(&Path) -> io::Result<()> + Send + 'static) {
        let path = self.0.clone();
        thread::spawn(move || {
            if let Err(error) = change(&path) {
                print_warning(format_args!("cannot write {}: {error}", path.display()));
            }
        });
    }
}
