//! Remembers across a restart that the receiver is not on WGS 84, which it may say only every 30 s.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::mpsc;

use crate::essential_thread::spawn_essential_thread;
use crate::storage::ignore_not_found;
use crate::warning::ThrottledWarning;

/// It is empty, so that a full disk has room for it.
const FILE_NAME: &str = "other-datum";

pub(super) struct DatumFlag {
    is_set: bool,
    /// To a thread of its own, because a hung disk must not delay the positions.
    sender: mpsc::Sender<bool>,
}

impl DatumFlag {
    pub fn open(state_directory: &Path) -> io::Result<Self> {
        let is_set = state_directory.join(FILE_NAME).exists();
        let directory = state_directory.to_owned();
        let (sender, receiver) = mpsc::channel();
        spawn_essential_thread("datum", move || {
            let mut warning = ThrottledWarning::default();
            while let Ok(is_set) = receiver.recv() {
                let is_set = receiver.try_iter().last().unwrap_or(is_set);
                if let Err(error) = store_flag(&directory, is_set) {
                    warning.print(format_args!("cannot store the receiver's datum: {error}"));
                }
            }
        })?;
        Ok(Self { is_set, sender })
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    pub fn set_value(&mut self, is_set: bool) {
        if std::mem::replace(&mut self.is_set, is_set) != is_set {
            let _ = self.sender.send(is_set);
        }
    }
}

fn store_flag(directory: &Path, is_set: bool) -> io::Result<()> {
    let path = directory.join(FILE_NAME);
    match is_set {
        true => File::create(path).map(drop)?,
        false => ignore_not_found(fs::remove_file(path))?,
    }
    File::open(directory)?.sync_all()
}
