//! The perimeter file that `inspect perimeter` and `authority perimeter` both read.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use firemesh_interop::perimeter::{MAX_FILE_BYTES, PerimeterFile, Selection, SimplifiedPerimeter};
use jiff::Timestamp;

use crate::io::read_file_prefix;

const MAX_NAME_LENGTH: usize = 80;

#[derive(Args)]
pub struct PerimeterInput {
    /// GeoJSON, KML or KMZ.
    pub file: PathBuf,
    /// The fire to read from a file with several: its name, its identifier, or the '#NUMBER' that
    /// the refusal lists. Repeat it to merge fires.
    #[arg(long, value_name = "FIRE")]
    fire: Vec<String>,
    /// Merge every fire of the file.
    #[arg(long, conflicts_with = "fire")]
    all_fires: bool,
    /// The name to show [default: the features' names, or else the file's].
    #[arg(long)]
    name: Option<String>,
    /// When the fire was mapped, in RFC 3339 [default: what the file says].
    #[arg(long, value_name = "TIME")]
    mapped_at: Option<Timestamp>,
}

impl PerimeterInput {
    /// Returns the file, and the outline of it that the authority would sign now.
    pub fn load(&self) -> anyhow::Result<(PerimeterFile, SimplifiedPerimeter)> {
        self.read_and_simplify()
            .with_context(|| self.file.display().to_string())
    }

    fn read_and_simplify(&self) -> anyhow::Result<(PerimeterFile, SimplifiedPerimeter)> {
        let selection = match &self.fire[..] {
            [] if self.all_fires => Selection::All,
            [] => Selection::Only,
            selectors => Selection::Listed(selectors),
        };
        let bytes = read_file_prefix(&self.file, MAX_FILE_BYTES)?;
        let file = PerimeterFile::parse_selection(&bytes, selection)?;
        if file.obscured_area_count > 0 {
            let (path, count) = (self.file.display(), file.obscured_area_count);
            eprintln!("warning: {path}: areas that the sensor could not see are ignored ({count})");
        }
        for shape in &file.omitted_shapes {
            eprintln!("warning: {}: left out {shape}", self.file.display());
        }
        if file.ignored_geometry_count > 0 {
            let (path, count) = (self.file.display(), file.ignored_geometry_count);
            eprintln!("warning: {path}: points and lines are ignored ({count})");
        }
        if let (Some(time), None) = (file.find_unreadable_time(), self.mapped_at) {
            let path = self.file.display();
            eprintln!("warning: {path}: mapping time {time:?} is not RFC 3339; give --mapped-at");
        }
        let mapped_time_ms =
            (self.mapped_at.map(Timestamp::as_millisecond)).or(file.get_mapped_time_ms());
        let now_ms = Timestamp::now().as_millisecond();
        ensure!(
            mapped_time_ms.is_none_or(|time_ms| (0..=now_ms).contains(&time_ms)),
            "the mapping time is not between 1970 and now; check the clock or give --mapped-at"
        );
        let simplified = file.simplify_outward(&self.choose_name(&file), mapped_time_ms, now_ms)?;
        Ok((file, simplified))
    }

    fn choose_name(&self, file: &PerimeterFile) -> String {
        let mut name = (self.name.clone()).unwrap_or_else(|| file.list_names().join(", "));
        if name.is_empty() {
            name = self
                .file
                .file_stem()
                .unwrap_or_default()
                .to_string_lossy()
                .into();
        }
        let characters = name.chars().filter(|character| !character.is_control());
        characters.take(MAX_NAME_LENGTH).collect()
    }
}
