//! Fire perimeters as agencies publish them: GeoJSON, KML and KMZ.

mod attributes;
mod collector;
mod crossings;
mod datum;
pub(crate) mod drawing;
mod geojson;
mod kml;
mod kmz;
mod labels;
pub(crate) mod outline;
mod replacement;
mod selection;
mod union;

use firemesh_types::{Perimeter, UnixMs};
use geo::orient::Direction;
use geo::{
    BooleanOps, BoundingRect, Coord, GeodesicArea, Intersects, LineString, MultiPolygon, Orient,
    Polygon, Rect, unary_union,
};
use unicode_normalization::UnicodeNormalization;

use self::collector::Collector;
use self::crossings::{MAX_CROSSING_COUNT, check_crossings};
pub use self::replacement::{ReplacementError, check_replacement};
pub use self::selection::{CandidateList, Selection};

/// Upper bound of a file, and of the KML inside a KMZ.
pub const MAX_FILE_BYTES: usize = 256 << 20;
/// Upper bound of the selected features.
pub const MAX_VERTEX_COUNT: usize = 500_000;

const SQUARE_METRES_PER_ACRE: f64 = 4_046.856_422_4;

/// The selected polygon features of a file.
#[derive(Debug, Default)]
pub struct PerimeterFile {
    pub features: Vec<Feature>,
    /// Points and lines, which enclose nothing.
    pub ignored_geometry_count: usize,
    /// Areas of an infrared product that the sensor could not see.
    pub obscured_area_count: usize,
    /// Describes the shapes that [`Selection::All`] has left out for their category.
    pub omitted_shapes: Vec<String>,
}

#[derive(Debug, Default)]
pub struct Feature {
    /// The fire's name, or else the shape's title or its folder's.
    pub name: Option<String>,
    pub title: Option<String>,
    /// The fire's IRWIN identifier and its unique fire identifier, where given.
    pub identifiers: Vec<String>,
    /// The heat layer of an infrared product.
    pub layer_name: Option<String>,
    /// It is in a heat layer other than the perimeter, and has no label that names a fire.
    pub is_heat_detail: bool,
    /// Its label is that of ground which an infrared sensor could not see.
    pub is_obscured: bool,
    /// The NWCG feature category.
    pub category: Option<String>,
    pub exclusion: Option<Exclusion>,
    pub mapped_time_ms: Option<UnixMs>,
    /// A mapping time that is neither Unix milliseconds nor a time with an offset.
    pub unreadable_time: Option<String>,
    /// Closed, with x as longitude. Shells and holes are not told apart, because published files
    /// list detached burns as holes and islands as shells.
    pub rings: Vec<LineString>,
}

/// Why a shape does not count as burned ground.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Exclusion {
    /// The only cause that no selection overrides.
    #[error("category {0:?} is not burned ground")]
    Category(String),
    #[error("{0:?} suggests no burned ground")]
    Label(String),
    #[error("{0:?} suggests an area that the sensor could not see")]
    Obscured(String),
    #[error("DeleteThis is set")]
    Deleted,
}

/// The burned ground of a file, without its unburned islands.
#[derive(Debug)]
pub struct BurnedArea(MultiPolygon);

/// A perimeter that fits the signed payload.
#[derive(Debug)]
pub struct SimplifiedPerimeter {
    pub perimeter: Perimeter,
    pub payload: Vec<u8>,
    /// The outline lies at most this far outside the mapped one, apart from what it encloses.
    pub max_growth_m: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("the file is over the limit of {} MiB", MAX_FILE_BYTES >> 20)]
    FileTooLarge,
    #[error("the file has over {0} {1}; export only the fire")]
    OverLimit(usize, &'static str),
    #[error("the selected fire has {0} vertices, over the limit of {MAX_VERTEX_COUNT}")]
    TooManyVertices(usize),
    #[error(
        "rings within one feature cross each other over {MAX_CROSSING_COUNT} times; \
         dissolve them, or make each polygon a feature, as with `ogr2ogr -explodecollections`"
    )]
    TooManyCrossings,
    #[error("expected GeoJSON, KML or KMZ")]
    UnknownFormat,
    #[error("invalid GeoJSON")]
    GeoJson(#[from] serde_json::Error),
    #[error("invalid GeoJSON in feature {0}")]
    InvalidFeature(usize, #[source] serde_json::Error),
    #[error("the download is incomplete: the server set exceededTransferLimit")]
    IncompleteDownload,
    #[error(
        "the download is incomplete: numberMatched, totalFeatures or a link to another page shows \
         more features; download it with a higher limit, or remove those members if you have \
         selected the features yourself"
    )]
    PagedDownload,
    #[error("invalid KML in line {0}: {1}")]
    InvalidKml(usize, String),
    #[error(transparent)]
    Xml(#[from] quick_xml::Error),
    #[error("{0}")]
    KmlStructure(&'static str),
    #[error("coordinate {0:?} is not longitude,latitude[,altitude]")]
    KmlCoordinate(String),
    #[error(
        "the KML has a NetworkLink to {0:?}, so part of its content is elsewhere; \
         download the linked file"
    )]
    NetworkLink(String),
    #[error("the archive holds another archive, {0:?}; extract that file and read it")]
    NestedArchive(String),
    #[error("invalid KMZ")]
    Zip(#[from] zip::result::ZipError),
    #[error("the archive holds no .kml file; convert a shapefile to GeoJSON first")]
    NoKmlInArchive,
    #[error("the file holds no polygon")]
    NoPolygon,
    #[error(
        "coordinate {0},{1} is not longitude,latitude in degrees; \
         reproject the file to WGS84 (EPSG:4326) with longitude first"
    )]
    NotDegrees(f64, f64),
    #[error(
        "the file's crs is {0:?}, whose datum or projection is not WGS84; \
         reproject it, as with `ogr2ogr -t_srs EPSG:4326 NEW.geojson OLD.geojson`"
    )]
    OtherDatum(String),
    #[error("a ring spans over 180 degrees of longitude; split it at the antimeridian")]
    CrossesAntimeridian,
    #[error(
        "the file holds several fires or kinds of shape; select with --fire, which may repeat:{0}"
    )]
    SeveralFires(CandidateList),
    #[error(
        "refusing shapes that may be no fire; if one is burned ground, select it with \
         --fire '#NUMBER':{0}"
    )]
    DoubtfulShapes(CandidateList),
    #[error("refusing shapes that are no fire:{0}")]
    NoFire(CandidateList),
    #[error("no fire has the name or identifier {0:?}; the file holds:{1}")]
    UnknownFire(String, CandidateList),
    #[error("{0:?} matches several; give --fire an identifier or a '#NUMBER':{1}")]
    AmbiguousFire(String, CandidateList),
    #[error("the perimeter does not fit the signed payload even when grown by {0:.0} m")]
    TooComplex(f64),
}

impl PerimeterFile {
    /// Reads a file that holds one fire.
    pub fn parse(bytes: &[u8]) -> Result<Self, ImportError> {
        Self::parse_selection(bytes, Selection::Only)
    }

    /// Tells the format from the content. Limits and coordinates are checked in the selection only.
    pub fn parse_selection(bytes: &[u8], selection: Selection) -> Result<Self, ImportError> {
        let mut collector = Collector::default();
        collect_features(bytes, &mut collector)?;
        let mut file = collector.into_file();
        (file.features, file.omitted_shapes) =
            selection::select_features(file.features, selection)?;
        file.validate()?;
        Ok(file)
    }

    pub fn find_unreadable_time(&self) -> Option<&str> {
        (self.features.iter()).find_map(|feature| feature.unreadable_time.as_deref())
    }

    /// Returns the distinct feature names, sorted.
    pub fn list_names(&self) -> Vec<String> {
        let names = self
            .features
            .iter()
            .filter_map(|feature| feature.name.clone());
        Vec::from_iter(std::collections::BTreeSet::from_iter(names))
    }

    /// Returns the oldest feature's mapping time, or `None` if any feature has none.
    pub fn get_mapped_time_ms(&self) -> Option<UnixMs> {
        (self.features.iter().map(|feature| feature.mapped_time_ms)).min()?
    }

    pub fn count_vertices(&self) -> usize {
        self.iterate_rings().map(|ring| ring.0.len()).sum()
    }

    /// Applies the even-odd rule to each feature's rings, and unites the features.
    pub fn compute_burned_area(&self) -> BurnedArea {
        let mut areas: Vec<_> = (self.features.iter())
            .map(|feature| feature.compute_burned_area().0)
            .filter(|area| !area.0.is_empty())
            .collect();
        BurnedArea(union::unite_shapes(
            &mut areas,
            |area| area.0[0].exterior()[0],
            &|batch| unary_union(batch),
            std::convert::identity,
        ))
    }

    /// Returns the finest outline that encloses every ring and fits the signed payload.
    pub fn simplify_outward(
        &self,
        name: &str,
        mapped_time_ms: Option<UnixMs>,
        signed_time_ms: UnixMs,
    ) -> Result<SimplifiedPerimeter, ImportError> {
        let perimeter = Perimeter {
            name: name.to_owned(),
            mapped_time_ms,
            signed_time_ms,
            polygons: Vec::new(),
        };
        outline::fit_outline(&Vec::from_iter(self.iterate_rings()), perimeter)
    }

    fn iterate_rings(&self) -> impl Iterator<Item = &LineString> {
        self.features.iter().flat_map(|feature| &feature.rings)
    }

    fn validate(&self) -> Result<(), ImportError> {
        match self.count_vertices() {
            0 => return Err(ImportError::NoPolygon),
            1..=MAX_VERTEX_COUNT => {}
            vertex_count => return Err(ImportError::TooManyVertices(vertex_count)),
        }
        let is_degrees = |vertex: &Coord| vertex.x.abs() <= 180.0 && vertex.y.abs() <= 90.0;
        for ring in self.iterate_rings() {
            if let Some(vertex) = ring.coords().find(|vertex| !is_degrees(vertex)) {
                return Err(ImportError::NotDegrees(vertex.x, vertex.y));
            }
            if ring
                .bounding_rect()
                .is_some_and(|bounds| bounds.width() > 180.0)
            {
                return Err(ImportError::CrossesAntimeridian);
            }
        }
        check_crossings(&self.features)
    }
}

impl Feature {
    /// Applies the even-odd rule to the rings.
    pub fn compute_burned_area(&self) -> BurnedArea {
        let polygons = (self.rings.iter()).map(|ring| Polygon::new(ring.clone(), Vec::new()));
        BurnedArea(MultiPolygon::from_iter(polygons).union(&MultiPolygon::empty()))
    }

    /// Returns its labels, area and position in one line.
    pub fn describe_shape(&self) -> String {
        let acres = self.compute_burned_area().compute_acres();
        let position = self.compute_bounds().map(describe_position);
        let (labels, position) = (self.describe_labels(), position.unwrap_or_default());
        format!("{labels} {position}, {acres:.1} acres")
    }

    fn describe_labels(&self) -> String {
        let mut labels = Vec::new();
        let options = [&self.name, &self.title, &self.layer_name, &self.category];
        for label in options.into_iter().flatten().chain(&self.identifiers) {
            let words = Vec::from_iter(label.split_whitespace());
            let label = format!("{:?}", String::from_iter(words.join(" ").nfc()));
            if !labels.contains(&label) {
                labels.push(label);
            }
        }
        match labels.is_empty() {
            true => "unnamed".to_owned(),
            false => labels.join(" "),
        }
    }

    fn compute_bounds(&self) -> Option<Rect> {
        (self.rings.iter().filter_map(BoundingRect::bounding_rect)).reduce(unite_bounds)
    }
}

impl BurnedArea {
    /// Returns the area on the WGS84 ellipsoid.
    pub fn compute_acres(&self) -> f64 {
        self.0.orient(Direction::Default).geodesic_area_signed() / SQUARE_METRES_PER_ACRE
    }

    pub fn contains_point(&self, latitude_deg: f64, longitude_deg: f64) -> bool {
        self.0
            .intersects(&Coord::from([longitude_deg, latitude_deg]))
    }
}

impl SimplifiedPerimeter {
    pub fn contains_point(&self, latitude_deg: f64, longitude_deg: f64) -> bool {
        self.perimeter.polygons.iter().any(|vertices| {
            let ring = vertices.iter().map(|vertex| vertex.to_degrees()).collect();
            Polygon::new(ring, Vec::new()).intersects(&Coord::from([longitude_deg, latitude_deg]))
        })
    }
}

fn collect_features(bytes: &[u8], collector: &mut Collector) -> Result<(), ImportError> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(ImportError::FileTooLarge);
    }
    if bytes.starts_with(b"PK") {
        return kmz::parse(bytes, collector);
    }
    let text = decode_text(bytes);
    match text.trim_start().chars().next() {
        Some('{') => geojson::parse(&text, collector),
        Some('<') => kml::parse(&text, collector, &|_| false),
        _ => Err(ImportError::UnknownFormat),
    }
}

fn unite_bounds(first: Rect, second: Rect) -> Rect {
    let (mins, maxes) = ([first.min(), second.min()], [first.max(), second.max()]);
    Rect::new(
        (mins[0].x.min(mins[1].x), mins[0].y.min(mins[1].y)),
        (maxes[0].x.max(maxes[1].x), maxes[0].y.max(maxes[1].y)),
    )
}

fn describe_position(bounds: Rect) -> String {
    let (longitude_deg, latitude_deg) = bounds.center().x_y();
    format!("at {latitude_deg:.3},{longitude_deg:.3}")
}

/// Decodes UTF-8, or the encoding that a byte-order mark names.
fn decode_text(bytes: &[u8]) -> std::borrow::Cow<'_, str> {
    encoding_rs::UTF_8.decode(bytes).0
}
