//! An authority's directory: one secret file, changed atomically under a lock.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use firemesh_log::Authority;
use firemesh_node::credentials::check_secret_file_mode;
use tempfile::NamedTempFile;

pub struct AuthorityDirectory {
    pub authority: Authority,
    path: PathBuf,
    /// Holds the exclusive lock, without which two commands could issue one unit id.
    directory: File,
}

const AUTHORITY_FILE_NAME: &str = "authority.key";

impl AuthorityDirectory {
    /// Refuses a directory that already holds an authority.
    pub fn create(path: &Path, authority: Authority) -> anyhow::Result<Self> {
        let describe_error = || format!("cannot create an authority in {}", path.display());
        create_private_directory(path).with_context(describe_error)?;
        let directory = lock_directory(path).with_context(describe_error)?;
        let file = path.join(AUTHORITY_FILE_NAME);
        ensure!(!file.try_exists()?, "{} already exists", file.display());
        let created = Self {
            authority,
            path: path.to_owned(),
            directory,
        };
        created.replace_file()?;
        created.sync_directory()?;
        File::open(path.join(".."))?.sync_all()?;
        Ok(created)
    }

    /// Waits for any other command that has the directory open.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = path.join(AUTHORITY_FILE_NAME);
        let describe_error = || format!("cannot read {}", file.display());
        let directory = lock_directory(path).with_context(describe_error)?;
        check_secret_file_mode(&file)?;
        let bytes = fs::read(&file).with_context(describe_error)?;
        Ok(Self {
            authority: Authority::decode(&bytes).with_context(describe_error)?,
            path: path.to_owned(),
            directory,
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

    /// Replaces the file atomically. The change is durable after `sync_directory`.
    pub(super) fn replace_file(&self) -> anyhow::Result<()> {
        let path = self.path.join(AUTHORITY_FILE_NAME);
        let replace = || -> io::Result<()> {
            // The file's mode is 0600.
            let mut file = NamedTempFile::new_in(&self.path)?;
            file.write_all(&self.authority.encode())?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            Ok(())
        };
        replace().with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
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
