//! An authority's directory: one secret file, changed atomically under a lock.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use firemesh_log::Authority;
use firemesh_node::credentials::check_secret_file_mode;

use super::pending_output::PendingOutput;

pub struct AuthorityDirectory {
    pub authority: Authority,
    path: PathBuf,
    /// With links resolved, so that a change replaces a link's target and not the link.
    pub(super) key_file: PathBuf,
    /// The exclusive lock, without which two commands could issue one unit id.
    _lock: File,
}

const AUTHORITY_FILE_NAME: &str = "authority.key";
pub(super) const SECRET_MODE: u32 = 0o600;

impl AuthorityDirectory {
    /// Refuses a directory that already holds an authority.
    pub fn create(path: &Path, authority: Authority) -> anyhow::Result<Self> {
        let describe_error = || format!("cannot create an authority in {}", path.display());
        create_private_directory(path).with_context(describe_error)?;
        let directory = lock_directory(path).with_context(describe_error)?;
        let file = path.join(AUTHORITY_FILE_NAME);
        let is_absent = fs::symlink_metadata(&file).is_err();
        ensure!(is_absent, "{} already exists", file.display());
        let created = Self {
            authority,
            path: path.to_owned(),
            key_file: path.canonicalize()?.join(AUTHORITY_FILE_NAME),
            _lock: directory,
        };
        remove_unsaved_copy(&created.key_file)?;
        created.save_authority()?;
        File::open(path.join(".."))?.sync_all()?;
        Ok(created)
    }

    /// Waits for any other command that has the directory open.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = path.join(AUTHORITY_FILE_NAME);
        let describe_error = || format!("cannot read {}", file.display());
        let key_file = file.canonicalize().with_context(describe_error)?;
        let directory =
            lock_directory(&key_file.with_file_name("")).with_context(describe_error)?;
        check_secret_file_mode(&file)?;
        let bytes = fs::read(&key_file).with_context(describe_error)?;
        let authority = Authority::decode(&bytes).with_context(describe_error)?;
        remove_unsaved_copy(&key_file)?;
        PendingOutput::recover(&key_file, &bytes)?;
        Ok(Self {
            authority,
            path: path.to_owned(),
            key_file,
            _lock: directory,
        })
    }

    /// Returns whether `path`, which need not exist, is inside this directory.
    pub(super) fn contains_path(&self, path: &Path) -> io::Result<bool> {
        let path = std::path::absolute(path)?;
        let own_path = self.path.canonicalize()?;
        let existing_path = path.ancestors().find_map(|path| path.canonicalize().ok());
        Ok(existing_path.is_some_and(|path| path.starts_with(own_path)))
    }

    /// Returns `issued/NUMBER`, with a number above any that is there. Secret keys go to a sibling
    /// of the directory instead, so that its backups do not hold them.
    pub(super) fn choose_output_directory(&self, has_secrets: bool) -> anyhow::Result<PathBuf> {
        let parent = if has_secrets {
            let mut name = self.path.canonicalize()?.into_os_string();
            name.push("-units");
            name.into()
        } else {
            self.path.join("issued")
        };
        let entries = create_private_directory(&parent)
            .and_then(|()| fs::read_dir(&parent))
            .with_context(|| format!("cannot create {}", parent.display()))?;
        let last_number = entries
            .filter_map(|entry| entry.ok()?.path().file_stem()?.to_str()?.parse().ok())
            .max()
            .unwrap_or(0_u32);
        Ok(parent.join((u64::from(last_number) + 1).to_string()))
    }

    /// For a change that issues no file.
    pub(super) fn save_authority(&self) -> anyhow::Result<()> {
        self.replace_file(&self.authority.encode())?;
        Ok(sync_parent(&self.key_file)?)
    }

    /// Replaces the file atomically. The change is durable once its directory is synced.
    pub(super) fn replace_file(&self, bytes: &[u8]) -> anyhow::Result<()> {
        let unsaved_file = get_unsaved_file(&self.key_file);
        write_file(&unsaved_file, bytes, SECRET_MODE)
            .and_then(|()| fs::rename(&unsaved_file, &self.key_file))
            .inspect_err(|_| drop(remove_unsaved_copy(&self.key_file)))
            .with_context(|| format!("cannot write {}", self.key_file.display()))
    }
}

/// The name is fixed, so that the next command finds a copy of the secret that a crash left.
fn get_unsaved_file(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("uncommitted")
}

fn remove_unsaved_copy(key_file: &Path) -> anyhow::Result<()> {
    let path = get_unsaved_file(key_file);
    if path.try_exists()? {
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

pub(super) fn write_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let mut options = File::options();
    let mut file = options.write(true).create_new(true).mode(mode).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// Makes the creation, renaming or removal of the absolute `path` durable.
pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name(""))?.sync_all()
}

/// Creates `path` and its missing parents with mode 0700. An existing directory is no error.
pub(super) fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn lock_directory(path: &Path) -> io::Result<File> {
    let directory = File::open(path)?;
    directory.lock()?;
    Ok(directory)
}
