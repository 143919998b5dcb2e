//! The zones of a GeoJSON, KML or KMZ file.

use firemesh_types::{ZoneKind, ZoneShape};
use geo::coordinate_position::{CoordPos, coord_pos_relative_to_ring};
use geo::{BoundingRect, Coord, Intersects, Line, LineString};

use super::{ShapeError, ZoneGeometry, recognize_zone_kind, shorten_name};
use crate::perimeter::ImportError;
use crate::perimeter::drawing::{Drawing, read_drawings};

/// The quotas of all kinds together.
const MAX_ZONE_COUNT: usize = 320;

#[derive(Clone, Copy, Debug, Default)]
pub struct ZoneSelection<'a> {
    /// The kind of every selected shape. Without it, only shapes whose label names one are read.
    pub kind: Option<ZoneKind>,
    /// If there are any, only the shapes with one of these titles, folders or categories are read.
    pub labels: &'a [String],
    /// For the points that have none.
    pub radius_m: Option<f64>,
}

#[derive(Debug, Default)]
pub struct ZoneFile {
    /// The kind, the name and the shape of each.
    pub zones: Vec<(ZoneKind, String, ZoneShape)>,
    /// The labels of the selected shapes that are no zones.
    pub omitted_shapes: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ZoneFileError {
    #[error(transparent)]
    Import(#[from] ImportError),
    #[error("the shape {0}")]
    Shape(String, #[source] ShapeError),
    #[error("the shape {0} is labelled as something else; name the shapes to read with --select")]
    OtherKind(String),
    #[error(
        "the shape {0} is also labelled as a hazard; correct its labels, or --select its title and give --kind"
    )]
    ConflictingLabels(String),
    #[error("no shape has the title, folder or category {0:?}")]
    UnknownLabel(String),
    #[error(
        "no point, line or polygon has a category, title or folder that starts with a kind of \
         zone, such as \"Safety zone\"; give --kind"
    )]
    NoZone,
    #[error("the file has over {MAX_ZONE_COUNT} zones; select some with --select")]
    TooManyZones,
}

impl ZoneFile {
    pub fn parse(bytes: &[u8], selection: ZoneSelection) -> Result<Self, ZoneFileError> {
        let (mut drawings, unreadable_count) = read_drawings(bytes)?;
        let is_unknown = |label: &&String| !drawings.iter().any(|item| has_label(item, label));
        if let Some(label) = selection.labels.iter().find(is_unknown) {
            return Err(ZoneFileError::UnknownLabel(label.clone()));
        }
        if !selection.labels.is_empty() {
            drawings.retain(|item| selection.labels.iter().any(|label| has_label(item, label)));
        }
        let mut file = Self::default();
        for drawing in &drawings {
            if !drawing.has_geometry() {
                (file.omitted_shapes).push(format!(
                    "{}, which has no coordinates",
                    describe_labels(drawing)
                ));
                continue;
            }
            match select_kind(drawing, selection)? {
                Some(kind) => file.add_drawing(drawing, kind, selection.radius_m)?,
                None => file.omitted_shapes.push(describe_labels(drawing)),
            }
        }
        if unreadable_count > 0 {
            (file.omitted_shapes).push(format!("{unreadable_count} KML tracks or models"));
        }
        match file.zones.is_empty() {
            true => Err(ZoneFileError::NoZone),
            false => Ok(file),
        }
    }

    /// Each part of `drawing` becomes a zone.
    fn add_drawing(
        &mut self,
        drawing: &Drawing,
        kind: ZoneKind,
        default_radius_m: Option<f64>,
    ) -> Result<(), ZoneFileError> {
        if self.zones.len() + drawing.rings.len() + drawing.paths.len() > MAX_ZONE_COUNT {
            return Err(ZoneFileError::TooManyZones);
        }
        let radius_m = (drawing.radius_m.as_ref()).map(|text| text.parse().unwrap_or(f64::NAN));
        let polygons = drawing.rings.iter().filter_map(|ring| {
            // Two rings that enclose each other are one outline, and neither is a hole.
            let mut others = (drawing.rings.iter())
                .filter(|other| !(is_enclosed(other, ring) && is_enclosed(ring, other)));
            let holes = others.clone().filter(|other| overlaps(other, ring));
            let rings = [ring].into_iter().chain(holes.take(1));
            let rings = Vec::from_iter(rings.map(|ring| to_positions(&ring.0)));
            (!others.any(|other| is_enclosed(ring, other)))
                .then_some((ZoneGeometry::Polygon(rings), None))
        });
        // Editors add a point to a polygon as the position of its label.
        // The centre of a concave area may be outside it, and must not become a zone.
        let is_label = |point: &Coord| {
            let is_only_point = drawing.paths.iter().filter(|path| path.len() == 1).count() == 1;
            drawing
                .rings
                .iter()
                .any(|ring| match kind == ZoneKind::SpotFire && !is_only_point {
                    true => coord_pos_relative_to_ring(*point, ring) != CoordPos::Outside,
                    false => ring
                        .bounding_rect()
                        .is_some_and(|bounds| bounds.intersects(point)),
                })
        };
        let paths = (drawing.paths.iter())
            .filter(|path| !matches!(&path[..], [point] if is_label(point)))
            .map(|path| match &path[..] {
                [point] => (
                    ZoneGeometry::Point(vec![point.x, point.y]),
                    radius_m.or(default_radius_m),
                ),
                // Editors export a drawn circle as a closed line.
                [first, .., last] if first == last && kind != ZoneKind::EscapeRoute => {
                    (ZoneGeometry::Polygon(vec![to_positions(path)]), None)
                }
                _ => (ZoneGeometry::LineString(to_positions(path)), None),
            });
        let name = shorten_name(drawing.title.as_deref().unwrap_or_default());
        for (geometry, radius_m) in polygons.chain(paths) {
            let shape = (geometry.to_shape(kind, radius_m))
                .map_err(|error| ZoneFileError::Shape(describe_labels(drawing), error))?;
            self.zones.push((kind, name.clone(), shape));
        }
        Ok(())
    }
}

/// A category is definite, so a title counts only without one.
fn select_kind(
    drawing: &Drawing,
    selection: ZoneSelection,
) -> Result<Option<ZoneKind>, ZoneFileError> {
    let folder = drawing.folder.clone().filter(|folder| !is_list(folder));
    let kinds = Vec::from_iter(
        [&drawing.category, &drawing.title, &folder]
            .into_iter()
            .filter_map(|label| recognize_zone_kind(label.as_deref()?)),
    );
    let labelled_kind = match &drawing.category {
        Some(category) => recognize_zone_kind(category),
        None => kinds.first().copied(),
    };
    let is_conflicting = labelled_kind.is_some_and(|kind| !kind.is_hazard())
        && kinds.iter().any(|kind| kind.is_hazard());
    let is_unlabelled = drawing.category.is_none() || !selection.labels.is_empty();
    let is_named = (selection.labels.iter()).any(|label| {
        drawing
            .title
            .as_deref()
            .is_some_and(|title| is_same_label(title, label))
    });
    // A hazard counts before its review.
    let is_withheld = |kind: ZoneKind| drawing.is_unapproved && !kind.is_hazard() && !is_named;
    match (selection.kind, labelled_kind) {
        _ if drawing.is_deleted || labelled_kind.or(selection.kind).is_some_and(is_withheld) => {
            Ok(None)
        }
        (Some(kind), _)
            if is_conflicting && kinds.contains(&kind) && (is_named || kind.is_hazard()) =>
        {
            Ok(Some(kind))
        }
        _ if is_conflicting => Err(ZoneFileError::ConflictingLabels(describe_labels(drawing))),
        (None, kind) => Ok(kind),
        (Some(kind), None) if is_unlabelled => Ok(Some(kind)),
        (kind, _) if kind == labelled_kind => Ok(kind),
        _ => Err(ZoneFileError::OtherKind(describe_labels(drawing))),
    }
}

fn iter_labels(drawing: &Drawing) -> impl Iterator<Item = &str> {
    [&drawing.title, &drawing.folder, &drawing.category]
        .into_iter()
        .filter_map(Option::as_deref)
}

fn has_label(drawing: &Drawing, expected: &str) -> bool {
    iter_labels(drawing).any(|label| is_same_label(label, expected))
}

fn is_same_label(label: &str, expected: &str) -> bool {
    label.to_lowercase() == expected.trim().to_lowercase()
}

/// A folder such as "Safety Zones & Hazards" does not say which of them a shape is.
fn is_list(folder: &str) -> bool {
    folder.contains(['&', '+', '/', ',', ';'])
        || (folder.split(|character: char| !character.is_alphabetic())).any(|word| {
            ["and", "or"]
                .iter()
                .any(|conjunction| word.eq_ignore_ascii_case(conjunction))
        })
}

fn describe_labels(drawing: &Drawing) -> String {
    let labels = Vec::from_iter(iter_labels(drawing).map(|label| format!("{label:?}")));
    match labels.is_empty() {
        true => "without a label".to_owned(),
        false => labels.join(" "),
    }
}

fn is_enclosed(inner: &LineString, outer: &LineString) -> bool {
    inner == outer || locate_samples(inner, outer).all(|position| position != CoordPos::Outside)
}

/// A hole that was drawn by hand can cross its shell.
fn overlaps(inner: &LineString, outer: &LineString) -> bool {
    locate_samples(inner, outer).any(|position| position == CoordPos::Inside)
}

/// Locates the starts and the middles of some edges of `inner`. A ring in a notch of `outer` has
/// all its vertices on that. Rounding can move the middle of a shared edge, so that is left out.
fn locate_samples(inner: &LineString, outer: &LineString) -> impl Iterator<Item = CoordPos> {
    let is_shared = |edge: Line| {
        (outer.lines()).any(|other| other == edge || other == Line::new(edge.end, edge.start))
    };
    let bounds = outer.bounding_rect();
    let is_near = move |sample: Coord| bounds.is_some_and(|bounds| bounds.intersects(&sample));
    let edges = inner.lines().step_by(inner.0.len().div_ceil(128));
    edges
        .flat_map(move |edge| {
            let middle = Some((edge.start + edge.end) / 2.0)
                .filter(|middle| !is_near(*middle) || !is_shared(edge));
            [edge.start].into_iter().chain(middle)
        })
        .map(move |sample| match is_near(sample) {
            true => coord_pos_relative_to_ring(sample, outer),
            false => CoordPos::Outside,
        })
}

fn to_positions(vertices: &[Coord]) -> Vec<Vec<f64>> {
    Vec::from_iter(vertices.iter().map(|vertex| vec![vertex.x, vertex.y]))
}
