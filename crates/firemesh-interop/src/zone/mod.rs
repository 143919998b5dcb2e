//! Zones as people draw and label them.

mod file;
mod geometry;

use firemesh_types::{MAX_LABEL_BYTES, ZoneKind};

pub use self::file::{ZoneFile, ZoneFileError, ZoneSelection};
pub use self::geometry::{ShapeError, ZoneGeometry};

/// "Hot spot - spot fire" and "temporary flight restriction" are categories of the NWCG event
/// schema. Its "drop point" is a place for supplies, and no drop zone.
const KIND_PREFIXES: [(ZoneKind, &[&str]); 5] = [
    (ZoneKind::SafetyZone, &["safety zone", "sz"]),
    (ZoneKind::EscapeRoute, &["escape route"]),
    (ZoneKind::DropZone, &["drop zone", "dz"]),
    (
        ZoneKind::NoFlyZone,
        &["no fly", "nfz", "tfr", "temporary flight restriction"],
    ),
    (ZoneKind::SpotFire, &["spot fire", "hot spot spot fire"]),
];

/// Returns the kind that `label` starts with, so "Road to the safety zone" has none.
pub fn recognize_zone_kind(label: &str) -> Option<ZoneKind> {
    let label = label.to_lowercase();
    let words = label.split(|character: char| !character.is_alphabetic());
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    // "DZ" also abbreviates "dozer".
    if words.starts_with(&["dz", "line"]) {
        return None;
    }
    let is_prefix = |prefix: &&str| {
        let joined = prefix.replace(' ', "");
        let plural = format!("{joined}s");
        (1..=words.len().min(4)).any(|count| [&joined, &plural].contains(&&words[..count].concat()))
    };
    (KIND_PREFIXES.iter())
        .find_map(|(kind, prefixes)| prefixes.iter().any(is_prefix).then_some(*kind))
}

/// Returns whether `name` is empty or says no more than a kind, so that many zones may have it.
pub fn is_generic_name(name: &str) -> bool {
    let letters = name
        .to_lowercase()
        .replace(|character: char| !character.is_alphanumeric(), "");
    let mut prefixes = KIND_PREFIXES.iter().flat_map(|(_, prefixes)| *prefixes);
    letters.is_empty()
        || prefixes.any(|prefix| {
            matches!(
                letters.strip_prefix(&prefix.replace(' ', "")),
                Some("" | "s" | "zone" | "zones")
            )
        })
}

/// Cuts a drawing's title to a zone's name, because a long title must not lose the zone.
pub(crate) fn shorten_name(title: &str) -> String {
    let is_separator = |character: char| {
        character.is_whitespace()
            || character.is_control()
            || matches!(character, '\u{fffe}' | '\u{ffff}')
    };
    let words = title.split(is_separator).filter(|word| !word.is_empty());
    let name = Vec::from_iter(words).join(" ");
    name[..name.floor_char_boundary(MAX_LABEL_BYTES)]
        .trim_end()
        .to_owned()
}
