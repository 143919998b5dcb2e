//! A feature's attributes, under the names of the interagency perimeter services, the NWCG event
//! schema, infrared mapping products and drawing tools such as CalTopo.

use std::borrow::Cow;

use firemesh_types::UnixMs;
use geo::{Coord, LineString};
use jiff::Timestamp;
use jiff::fmt::rfc2822;

use super::drawing::Drawing;
use super::labels::{
    HEAT_PERIMETER_PHRASE, HEAT_PHRASES, OBSCURED_PHRASES, contains_phrase, has_fire_word,
    is_fire_category, is_layer_label, is_obscured_label, is_other_area, may_be_other_area,
};
use super::{Exclusion, Feature, ImportError};
use crate::time::parse_time;

/// The key of the name of the folder that holds a feature.
pub(super) const FOLDER_KEY: &str = "firemesh:folder";
/// The key of the name of a container further out, which may describe other shapes too.
pub(super) const CONTAINER_KEY: &str = "firemesh:container";

const FIRE_NAME_KEYS: [&str; 5] = [
    "poly_IncidentName",
    "attr_IncidentName",
    "IncidentName",
    "INCIDENT",
    "FireName",
];
const TITLE_KEYS: [&str; 4] = ["name", "title", "label", "callsign"];
const IRWIN_KEYS: [&str; 3] = ["poly_IRWINID", "attr_IrwinID", "IRWINID"];
const FIRE_NUMBER_KEYS: [&str; 2] = ["attr_UniqueFireIdentifier", "UniqueFireIdentifier"];
/// A shapefile cuts a key to ten characters.
const CATEGORY_KEYS: [&str; 4] = [
    "poly_FeatureCategory",
    "FeatureCategory",
    "FeatureCat",
    "FEATURE_CA",
];
const DELETION_KEYS: [&str; 3] = ["poly_DeleteThis", "DeleteThis", "DELETE_THI"];
const STATUS_KEYS: [&str; 4] = [
    "poly_FeatureStatus",
    "FeatureStatus",
    "FeatureSta",
    "FEATURE_ST",
];
const VISIBILITY_KEYS: [&str; 2] = ["poly_IsVisible", "IsVisible"];
/// `poly_DateCurrent` is not listed: it is the time of the last edit, which can be months later.
const MAPPED_TIME_KEYS: [&str; 2] = ["poly_PolygonDateTime", "PolygonDateTime"];
/// A key with one of these names who manages or has mapped the ground, and not what a shape is.
const PROVENANCE_KEY_PARTS: [&str; 5] = ["agency", "jurisdiction", "owner", "source", "unit"];
/// Longer values are cut, because a folder's name is copied to each of its features.
const MAX_VALUE_BYTES: usize = 256;
/// A longer value is prose, which may mention other areas.
const MAX_LABEL_BYTES: usize = 48;
const MAX_ATTRIBUTE_COUNT: usize = 4096;

/// Pairs of a key and a value that is not empty.
#[derive(Default)]
pub(super) struct Attributes<'a>(Vec<(Cow<'a, str>, String)>);

impl<'a> Attributes<'a> {
    pub fn insert(&mut self, key: impl Into<Cow<'a, str>>, value: &str) -> Result<(), ImportError> {
        if self.0.len() == MAX_ATTRIBUTE_COUNT {
            let items = "attributes in one feature";
            return Err(ImportError::OverLimit(MAX_ATTRIBUTE_COUNT, items));
        }
        let value = truncate_value(value);
        if !value.is_empty() {
            self.0.push((key.into(), value.to_owned()));
        }
        Ok(())
    }

    pub fn find_value(&self, keys: &[&str]) -> Option<&str> {
        self.iter_values(keys).next()
    }

    pub fn to_feature(&self, rings: Vec<LineString>) -> Feature {
        let [title, category, folder] =
            [&TITLE_KEYS[..], &CATEGORY_KEYS, &[FOLDER_KEY]].map(|keys| self.find_value(keys));
        let special_label = [title, category, folder]
            .into_iter()
            .flatten()
            .find(|label| {
                contains_phrase(label, &HEAT_PHRASES) || contains_phrase(label, &OBSCURED_PHRASES)
            });
        let layer_name = special_label.filter(|label| contains_phrase(label, &HEAT_PHRASES));
        let obscured_label = special_label.filter(|_| layer_name.is_none());
        // Within a product, a layer's name or a serial number does not tell fires apart.
        let fallback_name = [title, folder].into_iter().flatten().find(|label| {
            layer_name.is_none() || !contains_phrase(label, &HEAT_PHRASES) && !is_layer_label(label)
        });
        let fire_name = self.find_value(&FIRE_NAME_KEYS);
        let is_heat_detail = layer_name.is_some_and(|label| !is_heat_perimeter(label))
            && fire_name.is_none()
            && (fallback_name.is_none() || folder.is_some_and(is_layer_label));
        let mapped_time = self.find_value(&MAPPED_TIME_KEYS);
        let mapped_time_ms = mapped_time.and_then(parse_mapped_time);
        Feature {
            name: fire_name.or(fallback_name).map(str::to_owned),
            title: title.map(str::to_owned),
            identifiers: [&IRWIN_KEYS[..], &FIRE_NUMBER_KEYS]
                .into_iter()
                .filter_map(|keys| self.find_value(keys).map(str::to_owned))
                .collect(),
            layer_name: layer_name.map(str::to_owned),
            is_heat_detail,
            is_obscured: obscured_label.is_some_and(is_obscured_label),
            category: category.map(str::to_owned),
            exclusion: (obscured_label.map(|label| Exclusion::Obscured(label.to_owned())))
                .or_else(|| self.find_exclusion(layer_name.is_some())),
            mapped_time_ms,
            unreadable_time: (mapped_time.filter(|_| mapped_time_ms.is_none())).map(str::to_owned),
            rings,
        }
    }

    pub fn to_drawing(&self, rings: Vec<LineString>, paths: Vec<Vec<Coord>>) -> Drawing {
        let copy_value = |keys: &[&str]| self.find_value(keys).map(str::to_owned);
        Drawing {
            title: copy_value(&TITLE_KEYS),
            category: copy_value(&["kind"]).or_else(|| copy_value(&CATEGORY_KEYS)),
            folder: copy_value(&[FOLDER_KEY]),
            radius_m: copy_value(&["radius_m"]),
            is_deleted: self.is_deleted(),
            is_unapproved: (self.iter_values(&STATUS_KEYS))
                .any(|value| !value.eq_ignore_ascii_case("approved"))
                || (self.iter_values(&VISIBILITY_KEYS))
                    .any(|value| is_one_of(value, ["no", "n", "false", "0"])),
            is_folder: self.find_value(&["class"]) == Some("Folder"),
            rings,
            paths,
        }
    }

    fn is_deleted(&self) -> bool {
        (self.iter_values(&DELETION_KEYS))
            .any(|value| contains_phrase(value, &["yes"]) || is_one_of(value, ["y", "true", "1"]))
    }

    /// The more a feature says that it is a fire, the fewer of its attributes can contradict that.
    fn find_exclusion(&self, is_heat_layer: bool) -> Option<Exclusion> {
        let category = self.find_value(&CATEGORY_KEYS);
        match category {
            Some(category) if is_other_area(category) => {
                return Some(Exclusion::Category(category.to_owned()));
            }
            Some(category) if !is_heat_layer && !is_fire_category(category) => {
                return Some(Exclusion::Label(category.to_owned()));
            }
            _ => {}
        }
        if self.is_deleted() {
            return Some(Exclusion::Deleted);
        }
        let (title, folder) = (self.find_value(&TITLE_KEYS), self.find_value(&[FOLDER_KEY]));
        let mut labels = self.iter_values(&TITLE_KEYS).chain(folder);
        let label = labels.find(|label| is_other_area(label)).or_else(|| {
            if category.is_some() || is_heat_layer {
                return None;
            }
            let is_named_as_fire =
                title.is_some_and(has_fire_word) || self.find_value(&FIRE_NAME_KEYS).is_some();
            let is_label = |key: &str, value: &str| {
                let key = key.to_lowercase();
                !is_named_as_fire
                    || value.len() <= MAX_LABEL_BYTES
                        && key != CONTAINER_KEY
                        && !PROVENANCE_KEY_PARTS.iter().any(|part| key.contains(part))
            };
            (title.or(folder).filter(|label| may_be_other_area(label))).or_else(|| {
                let mut pairs = self.0.iter();
                let pair = pairs.find(|(key, value)| is_label(key, value) && is_other_area(value));
                pair.map(|(_, value)| value.as_str())
            })
        });
        label.map(|label| Exclusion::Label(label.to_owned()))
    }

    /// Follows the order of `keys`, which match in any letter case and with any spaces or
    /// underscores, as in the aliases of an ArcGIS table.
    fn iter_values(&self, keys: &[&str]) -> impl Iterator<Item = &str> {
        keys.iter().flat_map(|expected_key| {
            (self.0.iter())
                .filter(move |(key, _)| iter_key_letters(key).eq(iter_key_letters(expected_key)))
                .map(|(_, value)| value.as_str())
        })
    }
}

fn iter_key_letters(key: &str) -> impl Iterator<Item = u8> {
    (key.bytes().filter(|byte| !matches!(byte, b' ' | b'_'))).map(|byte| byte.to_ascii_lowercase())
}

fn is_one_of<const COUNT: usize>(value: &str, words: [&str; COUNT]) -> bool {
    words.iter().any(|word| value.eq_ignore_ascii_case(word))
}

pub(super) fn truncate_value(value: &str) -> &str {
    let value = value.trim();
    &value[..value.floor_char_boundary(MAX_VALUE_BYTES)]
}

/// Gives the heat details the name of the heat perimeters, if those all have the same.
pub(super) fn name_heat_details(features: &mut [Feature]) {
    let mut names = (features.iter())
        .filter(|feature| feature.layer_name.as_deref().is_some_and(is_heat_perimeter))
        .map(|feature| feature.name.clone());
    if let Some(name) = names.next()
        && names.all(|other| other == name)
    {
        for feature in features.iter_mut().filter(|feature| feature.is_heat_detail) {
            feature.name.clone_from(&name);
        }
    }
}

fn is_heat_perimeter(label: &str) -> bool {
    contains_phrase(label, &[HEAT_PERIMETER_PHRASE])
}

/// Reads Unix milliseconds, RFC 3339, RFC 2822 and GDAL's `2022/07/01 10:00:00+00`.
fn parse_mapped_time(text: &str) -> Option<UnixMs> {
    // An integer of another length is more likely a date such as 202207011000, or seconds.
    let unix_time_ms = text.parse().ok().filter(|_| text.len() == 13);
    unix_time_ms
        .or_else(|| parse_time(&text.replace('/', "-")).ok())
        .or_else(|| {
            let time = rfc2822::DateTimeParser::new().parse_timestamp(text);
            time.ok().map(Timestamp::as_millisecond)
        })
}
