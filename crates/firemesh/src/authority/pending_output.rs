//! Keeps a command's output and `authority.key` consistent across a crash.
//!
//! Output that the saved authority does not know must never be used, because the authority would
//! issue its unit ids and epochs again. An operator cannot tell whether it does, so a command names
//! its output in an intent file first, and the next command completes or removes that output.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

use super::directory::{SECRET_MODE, sync_parent, write_file};

pub(super) struct PendingOutput {
    intent_file: PathBuf,
    /// Of the authority file that knows this output.
    authority_hash: blake3::Hash,
    output_directory: PathBuf,
}

impl PendingOutput {
    pub fn new(key_file: &Path, authority_bytes: &[u8], output_directory: PathBuf) -> Self {
        Self {
            intent_file: get_intent_file(key_file),
            authority_hash: blake3::hash(authority_bytes),
            output_directory,
        }
    }

    /// Completes or removes the output of an interrupted command, if there was one.
    pub fn recover(key_file: &Path, authority_bytes: &[u8]) -> anyhow::Result<()> {
        let intent_file = get_intent_file(key_file);
        if !intent_file.try_exists()? {
            return Ok(());
        }
        let intent = fs::read(&intent_file)?;
        // Nothing is staged before the intent file is complete.
        let Some((hash, path)) = intent.split_first_chunk() else {
            return Ok(fs::remove_file(intent_file)?);
        };
        let pending = Self {
            intent_file,
            authority_hash: blake3::Hash::from_bytes(*hash),
            output_directory: OsStr::from_bytes(path).into(),
        };
        let name = pending.output_directory.display();
        let (result, outcome) = match pending.authority_hash == blake3::hash(authority_bytes) {
            true => (pending.commit(), "took effect, and its output is complete"),
            false => (pending.abort(), "changed nothing; repeat it"),
        };
        result.with_context(|| format!("cannot recover the interrupted command for {name}"))?;
        // The recovery has happened, whether or not this can be printed.
        let _ = writeln!(
            io::stderr(),
            "The interrupted command for {name} {outcome}."
        );
        Ok(())
    }

    pub fn get_staging_directory(&self) -> PathBuf {
        self.output_directory.with_added_extension("uncommitted")
    }

    /// Must precede the creation of the staging directory.
    pub fn write_intent(&self) -> io::Result<()> {
        let path = self.output_directory.as_os_str().as_bytes();
        let intent = [self.authority_hash.as_bytes(), path].concat();
        write_file(&self.intent_file, &intent, SECRET_MODE)?;
        sync_parent(&self.intent_file)
    }

    /// Must follow the replacement of the authority file.
    pub fn commit(&self) -> io::Result<()> {
        sync_parent(&self.intent_file)?;
        self.resolve_staging_directory(|path| fs::rename(path, &self.output_directory))
    }

    pub fn abort(&self) -> io::Result<()> {
        self.resolve_staging_directory(|path| fs::remove_dir_all(path))
    }

    fn resolve_staging_directory(
        &self,
        resolve: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let staging_directory = self.get_staging_directory();
        if staging_directory.try_exists()? {
            resolve(&staging_directory)?;
            sync_parent(&staging_directory)?;
        }
        fs::remove_file(&self.intent_file)
    }
}

fn get_intent_file(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("pending")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_keeps_staged_output_only_if_the_authority_was_saved() {
        for (saved_bytes, is_kept) in [(b"new", true), (b"old", false)] {
            let directory = tempfile::tempdir().unwrap();
            let [key_file, output] = ["key", "output"].map(|name| directory.path().join(name));
            let pending = PendingOutput::new(&key_file, b"new", output.clone());
            pending.write_intent().unwrap();
            fs::create_dir(pending.get_staging_directory()).unwrap();

            PendingOutput::recover(&key_file, saved_bytes).unwrap();
            assert_eq!(output.exists(), is_kept);
            let entry_count = fs::read_dir(directory.path()).unwrap().count();
            assert_eq!(entry_count, usize::from(is_kept));
        }
    }
}
