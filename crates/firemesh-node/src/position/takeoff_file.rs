//! Keeps the takeoff point across a restart in flight, because a landing is judged by its distance.

use std::io;
use std::path::Path;

use crate::storage::{BackgroundFile, TAKEOFF_FILE_NAME};

#[derive(Default)]
pub(crate) struct TakeoffFile(BackgroundFile);

impl TakeoffFile {
    pub fn open(state_directory: &Path) -> io::Result<Self> {
        BackgroundFile::open(state_directory, TAKEOFF_FILE_NAME).map(Self)
    }

    pub(super) fn read_position_deg(&self) -> Option<[f64; 2]> {
        serde_json::from_slice(self.0.get_contents()).ok()
    }

    pub(super) fn set_position_deg(&mut self, position_deg: Option<[f64; 2]>) {
        let text = position_deg.map(|position_deg| format!("{position_deg:?}\n"));
        self.0.set_contents(text.unwrap_or_default().into_bytes());
    }
}
