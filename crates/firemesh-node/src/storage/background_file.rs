//! A small file of the state directory, for a thread that must not wait for the disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use super::ignore_not_found;
use crate::essential_thread::spawn_essential_thread;
use crate::warning::ThrottledWarning;

/// The latitude and the longitude of the current flight's takeoff, as text.
pub(crate) const TAKEOFF_FILE_NAME: &str = "takeoff";
/// The id of each unit that has run without a fix, in 16 bits, little-endian.
pub(crate) const UNITS_WITHOUT_FIX_FILE_NAME: &str = "units-without-fix";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The default stores nothing.
#[derive(Default)]
pub(crate) struct BackgroundFile {
    contents: Vec<u8>,
    sender: Option<mpsc::Sender<Vec<u8>>>,
}

impl BackgroundFile {
    /// A missing or unreadable file is empty.
    pub fn open(directory: &Path, name: &'static str) -> io::Result<Self> {
        let (directory, (sender, receiver)) = (directory.to_owned(), mpsc::channel::<Vec<u8>>());
        let contents = fs::read(directory.join(name)).unwrap_or_default();
        spawn_essential_thread(name, move || {
            let mut warning = ThrottledWarning::default();
            while let Ok(mut contents) = receiver.recv() {
                loop {
                    contents = receiver.try_iter().last().unwrap_or(contents);
                    let Err(error) = store_contents(&directory, name, &contents) else {
                        break;
                    };
                    warning.print(format_args!("cannot store {name}: {error}"));
                    thread::sleep(RETRY_INTERVAL);
                }
            }
        })?;
        Ok(Self {
            contents,
            sender: Some(sender),
        })
    }

    pub fn get_contents(&self) -> &[u8] {
        &self.contents
    }

    /// Empty `contents` remove the file.
    pub fn set_contents(&mut self, contents: Vec<u8>) {
        if contents != self.contents {
            self.contents.clone_from(&contents);
            if let Some(sender) = &self.sender {
                let _ = sender.send(contents);
            }
        }
    }
}

fn store_contents(directory: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let path = directory.join(name);
    if contents.is_empty() {
        ignore_not_found(fs::remove_file(path))?;
    } else {
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(contents)?;
        file.sync_data()?;
        fs::rename(temporary_path, path)?;
    }
    File::open(directory)?.sync_all()
}
