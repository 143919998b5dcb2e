//! A file's features with their points and lines, for readers that want no burned ground.

use geo::{Coord, LineString};

use super::collector::Collector;
use super::{ImportError, collect_features};

#[derive(Debug)]
pub struct Drawing {
    pub title: Option<String>,
    pub category: Option<String>,
    pub folder: Option<String>,
    pub radius_m: Option<String>,
    pub is_deleted: bool,
    /// Its NWCG attributes mark it as proposed, in review, archived or hidden.
    pub is_unapproved: bool,
    /// CalTopo exports a folder as a feature without a geometry.
    pub is_folder: bool,
    /// Closed. Shells and holes are not told apart.
    pub rings: Vec<LineString>,
    /// One with a single vertex is a point.
    pub paths: Vec<Vec<Coord>>,
}

impl Drawing {
    pub fn has_geometry(&self) -> bool {
        !self.rings.is_empty() || !self.paths.is_empty()
    }
}

/// Also returns the count of geometries that it cannot read, such as KML tracks.
pub fn read_drawings(bytes: &[u8]) -> Result<(Vec<Drawing>, usize), ImportError> {
    let mut collector = Collector::default();
    collector.drawings = Some(Vec::new());
    collect_features(bytes, &mut collector)?;
    let drawings = collector.drawings.unwrap_or_default();
    Ok((drawings, collector.ignored_geometry_count))
}
