//! GeoJSON. It is read one item at a time, because a tree takes up to 80 times the memory of its text.

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt;

use geo::Coord;
use serde::de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

use super::ImportError;
use super::attributes::{Attributes, CONTAINER_KEY, FOLDER_KEY};
use super::collector::Collector;
use super::datum::check_datum;

/// Of a member that is read as a tree, such as `crs` and `links`.
const MAX_MEMBER_BYTES: usize = 1 << 20;
const MAX_COLLECTION_DEPTH: usize = 8;
const MAX_FOLDER_COUNT: usize = 100_000;

/// A feature collection, a feature or a geometry, with its members as text.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Object<'a> {
    r#type: ObjectType,
    #[serde(borrow)]
    features: Option<&'a RawValue>,
    geometry: Option<&'a RawValue>,
    geometries: Option<&'a RawValue>,
    coordinates: Option<&'a RawValue>,
    properties: Option<&'a RawValue>,
    id: Option<&'a RawValue>,
    name: Option<&'a RawValue>,
    crs: Option<&'a RawValue>,
    links: Option<&'a RawValue>,
    number_matched: Option<&'a RawValue>,
    total_features: Option<&'a RawValue>,
    exceeded_transfer_limit: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum ObjectType {
    FeatureCollection,
    Feature,
    GeometryCollection,
    Polygon,
    MultiPolygon,
    Point,
    MultiPoint,
    LineString,
    MultiLineString,
}

pub fn parse(text: &str, collector: &mut Collector) -> Result<(), ImportError> {
    // This checks the syntax of the whole text. The position of a later error is within a member.
    read_root(&serde_json::from_str(text)?, text, collector).map_err(|error| match error {
        ImportError::GeoJson(source) => ImportError::GeoJson(remove_position(&source)),
        error => error,
    })
}

fn remove_position(error: &serde_json::Error) -> serde_json::Error {
    let message = error.to_string();
    de::Error::custom(
        message
            .rsplit_once(" at line ")
            .map_or(&*message, |(cause, _)| cause),
    )
}

fn read_root(root: &Object, text: &str, collector: &mut Collector) -> Result<(), ImportError> {
    // ArcGIS sets the flag on the collection or in its `properties`.
    if root.exceeded_transfer_limit == Some(true)
        || read_properties(root)?.find_value(&["exceededTransferLimit"]) == Some("true")
    {
        return Err(ImportError::IncompleteDownload);
    }
    if root.r#type != ObjectType::FeatureCollection {
        return read_feature(root, &read_properties(root)?, collector);
    }
    check_datum(&parse_member(root.crs)?)?;
    let features = require_member(root.features, "features")?;
    let folder_titles = match text.contains("\"folderId\"") {
        true => read_folder_titles(features)?,
        false => HashMap::new(),
    };
    let collection_name = parse_member(root.name)?;
    let mut feature_count = 0;
    visit_items(features, |feature: Object| {
        feature_count += 1;
        let mut attributes = read_properties(&feature)?;
        let folder_id = attributes.find_value(&["folderId"]);
        if let Some(title) = folder_id.and_then(|id| folder_titles.get(id)) {
            attributes.insert(FOLDER_KEY, title)?;
        }
        attributes.insert(CONTAINER_KEY, collection_name.as_str().unwrap_or_default())?;
        read_feature(&feature, &attributes, collector).map_err(|error| match error {
            ImportError::GeoJson(source) => {
                ImportError::InvalidFeature(feature_count, remove_position(&source))
            }
            error => error,
        })
    })?;
    match has_other_pages(root, feature_count as u64)? {
        true => Err(ImportError::PagedDownload),
        false => Ok(()),
    }
}

/// CalTopo exports a folder as a feature, whose id is in the `folderId` of its shapes.
fn read_folder_titles(features: &RawValue) -> Result<HashMap<String, String>, ImportError> {
    let mut titles = HashMap::new();
    visit_items(features, |feature: Object| {
        let attributes = read_properties(&feature)?;
        if attributes.find_value(&["class"]) == Some("Folder")
            && let Value::String(id) = parse_member(feature.id)?
        {
            titles.extend((attributes.find_value(&["title"])).map(|title| (id, title.to_owned())));
        }
        match titles.len() <= MAX_FOLDER_COUNT {
            true => Ok(()),
            false => Err(ImportError::OverLimit(MAX_FOLDER_COUNT, "folders")),
        }
    })?;
    Ok(titles)
}

/// Reads the paging of OGC API Features and WFS. A count outweighs the links, because some servers
/// link to a next page that is empty.
fn has_other_pages(collection: &Object, feature_count: u64) -> Result<bool, ImportError> {
    let counts = [
        parse_member(collection.number_matched)?,
        parse_member(collection.total_features)?,
    ];
    let counts = counts.map(|count| count.as_u64().or_else(|| count.as_str()?.parse().ok()));
    // A count below `feature_count` is not the total.
    if let Some(total_count) = counts.into_iter().flatten().max()
        && total_count >= feature_count
    {
        return Ok(total_count > feature_count);
    }
    let links = parse_member(collection.links)?;
    Ok((links.as_array().into_iter().flatten())
        .any(|link| matches!(link["rel"].as_str(), Some("next" | "prev" | "previous"))))
}

/// Takes a bare geometry too.
fn read_feature(
    feature: &Object,
    attributes: &Attributes,
    collector: &mut Collector,
) -> Result<(), ImportError> {
    check_datum(&parse_member(feature.crs)?)?;
    if feature.r#type != ObjectType::Feature {
        read_geometry(feature, 0, collector)?;
    } else if let Some(geometry) = feature.geometry {
        read_geometry(&serde_json::from_str(geometry.get())?, 0, collector)?;
    }
    collector.finish_feature(attributes)
}

fn read_geometry(
    geometry: &Object,
    depth: usize,
    collector: &mut Collector,
) -> Result<(), ImportError> {
    check_datum(&parse_member(geometry.crs)?)?;
    let coordinates = || require_member(geometry.coordinates, "coordinates");
    match geometry.r#type {
        ObjectType::Polygon => read_polygon(coordinates()?, collector),
        ObjectType::MultiPolygon => {
            visit_items(coordinates()?, |polygon| read_polygon(polygon, collector))
        }
        ObjectType::GeometryCollection if depth == MAX_COLLECTION_DEPTH => Err(
            ImportError::OverLimit(MAX_COLLECTION_DEPTH, "nested geometry collections"),
        ),
        ObjectType::GeometryCollection => {
            let members = require_member(geometry.geometries, "geometries")?;
            visit_items(members, |member| {
                read_geometry(&member, depth + 1, collector)
            })
        }
        ObjectType::Feature | ObjectType::FeatureCollection => Err(ImportError::GeoJson(
            de::Error::custom("expected a geometry"),
        )),
        _ if collector.drawings.is_none() => {
            collector.ignored_geometry_count += 1;
            Ok(())
        }
        ObjectType::Point => read_point(coordinates()?, collector),
        ObjectType::MultiPoint => visit_items(coordinates()?, |point| read_point(point, collector)),
        ObjectType::LineString => read_line(coordinates()?, collector),
        ObjectType::MultiLineString => {
            visit_items(coordinates()?, |line| read_line(line, collector))
        }
    }
}

fn read_point(point: &RawValue, collector: &mut Collector) -> Result<(), ImportError> {
    // RFC 7946 allows empty coordinates.
    if serde_json::from_str::<[IgnoredAny; 0]>(point.get()).is_err() {
        collector.add_vertex(Position::deserialize(point)?.0)?;
    }
    collector.finish_path()
}

fn read_line(line: &RawValue, collector: &mut Collector) -> Result<(), ImportError> {
    visit_items(line, |Position(vertex)| collector.add_vertex(vertex))?;
    collector.finish_path()
}

fn read_polygon(polygon: &RawValue, collector: &mut Collector) -> Result<(), ImportError> {
    visit_items(polygon, |ring| {
        visit_items(ring, |Position(vertex)| collector.add_vertex(vertex))?;
        collector.finish_ring()
    })
}

/// Leaves out arrays and objects.
fn read_properties<'a>(object: &Object<'a>) -> Result<Attributes<'a>, ImportError> {
    struct PropertyVisitor;

    impl<'de> Visitor<'de> for PropertyVisitor {
        type Value = Attributes<'de>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object of properties")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let mut attributes = Attributes::default();
            while let Some((key, value)) = map.next_entry::<String, &RawValue>()? {
                let value: Cow<str> = match value.get() {
                    text if text.starts_with('"') => {
                        serde_json::from_str(text).map_err(de::Error::custom)?
                    }
                    text if text == "null" || text.starts_with(['[', '{']) => continue,
                    text => text.into(),
                };
                attributes.insert(key, &value).map_err(de::Error::custom)?;
            }
            Ok(attributes)
        }
    }

    Ok(match object.properties {
        Some(properties) => properties.deserialize_map(PropertyVisitor)?,
        None => Attributes::default(),
    })
}

fn require_member<'a>(
    member: Option<&'a RawValue>,
    name: &'static str,
) -> Result<&'a RawValue, serde_json::Error> {
    member.ok_or_else(|| de::Error::missing_field(name))
}

fn parse_member(member: Option<&RawValue>) -> Result<Value, ImportError> {
    match member.map_or("null", RawValue::get) {
        text if text.len() <= MAX_MEMBER_BYTES => Ok(serde_json::from_str(text)?),
        _ => Err(ImportError::OverLimit(
            MAX_MEMBER_BYTES,
            "bytes in one member such as crs or links",
        )),
    }
}

/// Calls `visit` for each item of `array`, and stops at its first error.
fn visit_items<'a, Item: Deserialize<'a>>(
    array: &'a RawValue,
    mut visit: impl FnMut(Item) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    struct ItemVisitor<'f, Item>(&'f mut dyn FnMut(Item) -> bool);

    impl<'de, Item: Deserialize<'de>> Visitor<'de> for ItemVisitor<'_, Item> {
        type Value = ();

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an array")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
            while items.next_element()?.is_some_and(&mut *self.0) {}
            Ok(())
        }
    }

    let mut result = Ok(());
    let syntax_result = array.deserialize_seq(ItemVisitor(&mut |item| {
        result = visit(item);
        result.is_ok()
    }));
    result.and(syntax_result.map_err(ImportError::from))
}

/// A longitude and a latitude, which other values may follow.
struct Position(Coord);

impl<'de> Deserialize<'de> for Position {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(PositionVisitor)
    }
}

struct PositionVisitor;

impl<'de> Visitor<'de> for PositionVisitor {
    type Value = Position;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a longitude and a latitude")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut values: A) -> Result<Position, A::Error> {
        let mut read_value =
            |index| (values.next_element()?).ok_or_else(|| de::Error::invalid_length(index, &self));
        let (x, y) = (read_value(0)?, read_value(1)?);
        IgnoredAny.visit_seq(values)?;
        Ok(Position(Coord { x, y }))
    }
}
