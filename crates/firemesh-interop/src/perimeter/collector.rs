//! Gathers a file's features as a reader finds them, within the limits that bound its memory.

use geo::{Coord, LineString};

use super::attributes::Attributes;
use super::drawing::Drawing;
use super::{Feature, ImportError, PerimeterFile};

/// Of the whole file. 256 MiB of published coordinates are about 10 million vertices.
const MAX_FILE_VERTEX_COUNT: usize = 16_000_000;
/// Of the whole file, with the points and lines.
const MAX_FEATURE_COUNT: usize = 250_000;
const MAX_RING_COUNT: usize = 2_000_000;

#[derive(Default)]
pub(super) struct Collector {
    pub ignored_geometry_count: usize,
    /// If it is set, it takes each feature in place of `features`, with its points and lines.
    pub drawings: Option<Vec<Drawing>>,
    features: Vec<Feature>,
    /// The points and lines of the feature that is being read.
    paths: Vec<Vec<Coord>>,
    /// Of the feature and of the ring that are being read.
    rings: Vec<LineString>,
    vertices: Vec<Coord>,
    /// An infrared product's heat layers may hold only points.
    has_heat_layer: bool,
    feature_count: usize,
    ring_count: usize,
    vertex_count: usize,
}

impl Collector {
    pub fn add_vertex(&mut self, vertex: Coord) -> Result<(), ImportError> {
        increment_count(&mut self.vertex_count, MAX_FILE_VERTEX_COUNT, "vertices")?;
        self.vertices.push(vertex);
        Ok(())
    }

    pub fn finish_ring(&mut self) -> Result<(), ImportError> {
        increment_count(&mut self.ring_count, MAX_RING_COUNT, "rings")?;
        if !self.vertices.is_empty() {
            let mut ring = LineString::new(std::mem::take(&mut self.vertices));
            ring.close();
            ring.0.shrink_to_fit();
            self.rings.push(ring);
        }
        Ok(())
    }

    pub fn finish_path(&mut self) -> Result<(), ImportError> {
        increment_count(&mut self.ring_count, MAX_RING_COUNT, "points and lines")?;
        if !self.vertices.is_empty() {
            self.paths.push(std::mem::take(&mut self.vertices));
        }
        Ok(())
    }

    pub fn finish_feature(&mut self, attributes: &Attributes) -> Result<(), ImportError> {
        increment_count(&mut self.feature_count, MAX_FEATURE_COUNT, "features")?;
        if let Some(drawings) = &mut self.drawings {
            let (rings, paths) = (self.rings.split_off(0), self.paths.split_off(0));
            let drawing = attributes.to_drawing(rings, paths);
            drawings.extend(
                Some(drawing).filter(|drawing| drawing.has_geometry() || !drawing.is_folder),
            );
            return Ok(());
        }
        let feature = attributes.to_feature(std::mem::take(&mut self.rings));
        self.has_heat_layer |= feature.layer_name.is_some();
        if !feature.rings.is_empty() {
            self.features.push(feature);
        }
        Ok(())
    }

    /// Leaves out the obscured areas of an infrared product.
    pub fn into_file(mut self) -> PerimeterFile {
        let is_obscured = |feature: &mut Feature| self.has_heat_layer && feature.is_obscured;
        PerimeterFile {
            obscured_area_count: self.features.extract_if(.., is_obscured).count(),
            features: self.features,
            ignored_geometry_count: self.ignored_geometry_count,
            omitted_shapes: Vec::new(),
        }
    }
}

fn increment_count(
    count: &mut usize,
    max_count: usize,
    items: &'static str,
) -> Result<(), ImportError> {
    *count += 1;
    match *count <= max_count {
        true => Ok(()),
        false => Err(ImportError::OverLimit(max_count, items)),
    }
}
