//! Fire perimeters as agencies publish them: GeoJSON, KML and KMZ.

mod attributes;
mod crossings;
mod datum;
mod geojson;
mod kml;
mod outline;
mod replacement;
mod selection;
mod union;

use firemesh_types::{Perimeter, UnixMs};
use geo::orient::Direction;
use geo::{
    BooleanOps, BoundingRect, Coord, GeodesicArea, Intersects, LineString, MultiPolygon, Orient,
    Polygon, unary_union,
};

pub use self::replacement::{ReplacementError, check_replacement};
pub use self::selection::{CandidateList, Selection};

/// Upper bound of a file, and of the KML inside a KMZ.
pub const MAX_FILE_BYTES: usize = 256 << 20;
/// Upper bound of the selected features.
pub const MAX_VERTEX_COUNT: usize = 500_000;
/// Upper bound of the crossings within each selected feature, summed.
const MAX_CROSSING_COUNT: usize = 500_000;

const SQUARE_METRES_PER_ACRE: f64 = 4_046.856_422_4;

/// The selected polygon features of a file.
#[derive(Debug, Default)]
pub struct PerimeterFile {
    pub features: Vec<Feature>,
    /// Points and lines, which enclose nothing.
    pub ignored_geometry_count: usize,
    /// Areas of an infrared product that the sensor could not see.
    pub obscured_area_count: usize,
}

#[derive(Debug, Default)]
pub struct Feature {
    pub name: Option<String>,
    /// The fire's IRWIN identifier and its unique fire identifier, where given.
    pub identifiers: Vec<String>,
    /// The heat layer of an infrared product.
    pub layer_name: Option<String>,
    /// It is in a heat layer other than the perimeter, and has no label that names a fire.
    pub is_heat_detail: bool,
    /// Its label is that of ground which an infrared sensor could not see.
    pub is_obscured: bool,
    /// A category that does not mean burned ground, such as a flight restriction.
    pub category: Option<String>,
    pub mapped_time_ms: Option<UnixMs>,
    /// A mapping time that is neither Unix milliseconds nor a time with an offset.
    pub unreadable_time: Option<String>,
    /// Closed, with x as longitude. Shells and holes are not told apart, because published files
    /// list detached burns as holes and islands as shells.
    pub rings: Vec<LineString>,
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
    #[error("the download is incomplete: the server set exceededTransferLimit")]
    IncompleteDownload,
    #[error(
        "the download is incomplete: numberMatched, totalFeatures or a link to another page shows \
         more features; download it with a higher limit, or remove those members if you have \
         selected the features yourself"
    )]
    PagedDownload,
    #[error("invalid KML")]
    Xml(#[from] roxmltree::Error),
    #[error("line {line}: coordinate {tuple:?} is not longitude,latitude[,altitude]")]
    KmlCoordinate { line: u32, tuple: String },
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
        "the only shape's label suggests an area that the sensor could not see; \
         if it is burned ground, select it with --fire:{0}"
    )]
    PossiblyObscured(CandidateList),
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
        if bytes.len() > MAX_FILE_BYTES {
            return Err(ImportError::FileTooLarge);
        }
        let mut file = if bytes.starts_with(b"PK") {
            kml::parse_archive(bytes)?
        } else {
            let text = decode_text(bytes);
            match text.trim_start().chars().next() {
                Some('{') => geojson::parse(&text)?,
                Some('<') => kml::parse(&text)?,
                _ => return Err(ImportError::UnknownFormat),
            }
        };
        for feature in &mut file.features {
            feature.rings.retain(|ring| !ring.0.is_empty());
            feature.rings.iter_mut().for_each(LineString::close);
        }
        // A product's heat layers may hold only points.
        file.obscured_area_count = attributes::remove_obscured_areas(&mut file.features);
        file.features.retain(|feature| !feature.rings.is_empty());
        file.features = selection::select_features(file.features, selection)?;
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
            .map(|feature| {
                let rings = feature.rings.iter();
                MultiPolygon::from_iter(rings.map(|ring| Polygon::new(ring.clone(), Vec::new())))
                    .union(&MultiPolygon::empty())
            })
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
        let mut remaining_count = MAX_CROSSING_COUNT;
        for feature in &self.features {
            let count = crossings::count_crossings(&feature.rings, remaining_count + 1);
            remaining_count =
                (remaining_count.checked_sub(count)).ok_or(ImportError::TooManyCrossings)?;
        }
        Ok(())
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

/// Decodes UTF-8, or the encoding that a byte-order mark names.
fn decode_text(bytes: &[u8]) -> std::borrow::Cow<'_, str> {
    encoding_rs::UTF_8.decode(bytes).0
}
