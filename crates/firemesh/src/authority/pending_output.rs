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
        let is_saved = pending.authority_hash == blake3::hash(authority_bytes);
        let outcome = pending.resolve_interruption(is_saved);
        let name = pending.output_directory.display();
        // The recovery has happened, whether or not this can be printed.
        let _ = writeln!(
            io::stderr(),
            "The interrupted command for {name} {outcome}."
        );
        if pending.intent_file.try_exists()? {
            fs::remove_file(pending.intent_file)?;
        }
        Ok(())
    }

    /// Output that is out of reach must not block a revocation, so the operator is told what is left.
    fn resolve_interruption(&self, is_saved: bool) -> String {
        let staging_directory = self.get_staging_directory();
        let staging_name = staging_directory.display();
        if !is_saved {
            return match self.abort() {
                Ok(()) => "changed nothing; repeat it".to_owned(),
                Err(_) => format!("changed nothing; delete {staging_name} and repeat it"),
            };
        }
        match self.commit().is_ok() && self.output_directory.exists() {
            true => "took effect, and its output is complete".to_owned(),
            false => format!(
                "took effect, but its output cannot be reached; it is in {staging_name}, which you may rename and use"
            ),
        }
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
    fn output_on_an_absent_disk_is_not_called_complete() {
        let directory = tempfile::tempdir().unwrap();
        let [key_file, output] = ["key", "usb/output"].map(|name| directory.path().join(name));
        let pending = PendingOutput::new(&key_file, b"new", output);
        pending.write_intent().unwrap();
        let outcome = pending.resolve_interruption(true);
        assert!(outcome.contains("usb/output.uncommitted"), "{outcome}");
    }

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
