//! Keeps a record invalid until its run has reached the scenario's end.

use std::path::{Path, PathBuf};
use std::{fs, io};

use firemesh_check::record::{HarnessMicros, TruthEvent, TruthWriter};

/// A part of the ground truth that says that the run was interrupted. It is written first, so that
/// it is there even if the launcher is killed.
pub struct InterruptionMarker {
    path: PathBuf,
}

impl InterruptionMarker {
    pub fn create(output_directory: &Path, now: HarnessMicros) -> io::Result<Self> {
        let mut part = TruthWriter::create(output_directory, PART_NAME)?;
        let cause = "the run was interrupted before the scenario's end";
        part.push(now, &TruthEvent::HarnessFailure(cause.into()))?;
        part.flush()?;
        Ok(Self {
            path: TruthWriter::get_path(output_directory, PART_NAME),
        })
    }

    pub fn remove(self) -> io::Result<()> {
        fs::remove_file(self.path)
    }
}

const PART_NAME: &str = "interruption";
