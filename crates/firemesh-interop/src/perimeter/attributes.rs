//! A feature's attributes, under the names of the interagency perimeter service (WFIGS)
//! and of infrared mapping products.

use firemesh_types::UnixMs;
use geo::LineString;
use jiff::Timestamp;
use jiff::fmt::rfc2822;

use super::{Feature, PerimeterFile};
use crate::time::parse_time;

/// The key under which a KML placemark's folder is passed.
pub(super) const FOLDER_KEY: &str = "kml:Folder";

const FIRE_NAME_KEYS: [&str; 3] = ["poly_IncidentName", "attr_IncidentName", "IncidentName"];
const IRWIN_KEYS: [&str; 3] = ["poly_IRWINID", "attr_IrwinID", "IRWINID"];
const FIRE_NUMBER_KEYS: [&str; 2] = ["attr_UniqueFireIdentifier", "UniqueFireIdentifier"];
const CATEGORY_KEYS: [&str; 2] = ["poly_FeatureCategory", "FeatureCategory"];
const HEAT_PERIMETER_PHRASE: &str = "heat perimeter";
/// The layers of an infrared product, which together are one fire.
const HEAT_PHRASES: [&str; 4] = [
    HEAT_PERIMETER_PHRASE,
    "intense heat",
    "scattered heat",
    "isolated heat",
];
/// A label of only these words names a layer, and no fire.
const HEAT_WORDS: [&str; 7] = [
    "heat",
    "perimeter",
    "intense",
    "scattered",
    "isolated",
    "sources",
    "ir",
];
/// Ground that the infrared sensor could not see.
const OBSCURED_PHRASES: [&str; 4] = ["imagery obscured", "cloud cover", "cloud aoi", "no data"];
const FIRE_CATEGORY_PHRASES: [&str; 2] = ["fire perimeter", "prescribed fire"];
/// `poly_DateCurrent` is not listed: it is the time of the last edit, which can be months later.
const MAPPED_TIME_KEYS: [&str; 2] = ["poly_PolygonDateTime", "PolygonDateTime"];

impl PerimeterFile {
    /// `attributes` are pairs of a key and a value.
    pub(super) fn push_feature(&mut self, attributes: &[(&str, String)], rings: Vec<LineString>) {
        let find_value = |keys: &[&str]| {
            keys.iter().find_map(|expected_key| {
                let mut values = (attributes.iter())
                    .filter(|(key, _)| key.eq_ignore_ascii_case(expected_key))
                    .map(|(_, value)| value.trim());
                values.find(|value| !value.is_empty())
            })
        };
        let [own_name, category, folder] =
            [&["name"][..], &CATEGORY_KEYS, &[FOLDER_KEY]].map(find_value);
        let special_label = [own_name, category, folder]
            .into_iter()
            .flatten()
            .find(|label| {
                contains_phrase(label, &HEAT_PHRASES) || contains_phrase(label, &OBSCURED_PHRASES)
            });
        let layer_name = special_label.filter(|label| contains_phrase(label, &HEAT_PHRASES));
        let obscured_label = special_label.filter(|_| layer_name.is_none());
        // Within a product, a layer's name or a serial number does not tell fires apart.
        let fallback_name = [own_name, folder].into_iter().flatten().find(|label| {
            layer_name.is_none() || !contains_phrase(label, &HEAT_PHRASES) && !is_layer_label(label)
        });
        let fire_name = find_value(&FIRE_NAME_KEYS);
        let is_heat_detail = layer_name.is_some_and(|label| !is_heat_perimeter(label))
            && fire_name.is_none()
            && (fallback_name.is_none() || folder.is_some_and(is_layer_label));
        let is_other_category = |category: &&str| {
            layer_name.is_none() && !contains_phrase(category, &FIRE_CATEGORY_PHRASES)
        };
        let mapped_time = find_value(&MAPPED_TIME_KEYS);
        let mapped_time_ms = mapped_time.and_then(parse_mapped_time);
        self.features.push(Feature {
            name: fire_name.or(fallback_name).map(str::to_owned),
            identifiers: [&IRWIN_KEYS[..], &FIRE_NUMBER_KEYS]
                .into_iter()
                .filter_map(|keys| find_value(keys).map(str::to_owned))
                .collect(),
            layer_name: layer_name.map(str::to_owned),
            is_heat_detail,
            is_obscured: obscured_label.is_some_and(is_obscured_label),
            // Such a shape is never merged with a fire unasked.
            category: (obscured_label.or(category.filter(is_other_category))).map(str::to_owned),
            mapped_time_ms,
            unreadable_time: (mapped_time.filter(|_| mapped_time_ms.is_none())).map(str::to_owned),
            rings,
        });
    }
}

/// Removes the obscured areas if `features` are an infrared product, and returns their count.
pub(super) fn remove_obscured_areas(features: &mut Vec<Feature>) -> usize {
    let is_infrared = features.iter().any(|feature| feature.layer_name.is_some());
    (features.extract_if(.., |feature| is_infrared && feature.is_obscured))
        .filter(|feature| !feature.rings.is_empty())
        .count()
}

pub(super) fn has_obscured_phrase(feature: &Feature) -> bool {
    (feature.category.as_deref()).is_some_and(|label| contains_phrase(label, &OBSCURED_PHRASES))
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

/// Returns whether `label` has only numbers and `HEAT_WORDS`.
fn is_layer_label(label: &str) -> bool {
    (label
        .to_lowercase()
        .split(|character: char| !character.is_alphabetic()))
    .all(|word| word.is_empty() || HEAT_WORDS.contains(&word))
}

/// Returns whether `label` has only numbers and `OBSCURED_PHRASES`, and so names no fire.
fn is_obscured_label(label: &str) -> bool {
    let letters = (label.to_lowercase()).replace(|character: char| !character.is_alphabetic(), "");
    let rest = (OBSCURED_PHRASES.iter()).fold(letters, |rest, phrase| {
        rest.replace(&phrase.replace(' ', ""), "")
    });
    ["", "or", "ir"].contains(&rest.as_str())
}

/// Ignores letter case and separators, which differ between products. A phrase must begin a word,
/// as in "Oak_NoData" or "OakNoData" and unlike in "Mendocino Data".
fn contains_phrase(label: &str, phrases: &[&str]) -> bool {
    let (mut text, mut word_starts) = (String::new(), Vec::new());
    let (mut characters, mut previous) = (label.chars().peekable(), ' ');
    while let Some(character) = characters.next() {
        let is_next_lowercase = characters.peek().is_some_and(|next| next.is_lowercase());
        if character.is_alphanumeric() {
            if !previous.is_alphabetic()
                || character.is_uppercase() && (previous.is_lowercase() || is_next_lowercase)
            {
                word_starts.push(text.len());
            }
            text.extend(character.to_lowercase());
        }
        previous = character;
    }
    phrases.iter().any(|phrase| {
        let phrase = phrase.replace(' ', "");
        (word_starts.iter()).any(|&start| text[start..].starts_with(&phrase))
    })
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
