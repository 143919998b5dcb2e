//! Safety zones, escape routes and hazards that a unit marks for a limited time.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Fix, KeyId, MessageRefusal, PerimeterVertex, UnixMs};

/// With it, the largest zone fits into its own cancellation.
pub const MAX_ZONE_VERTEX_COUNT: usize = 128;
pub const MAX_ZONE_RADIUS_M: u16 = 50_000;
pub const MAX_EXCLUDED_KEY_COUNT: usize = 64;

/// Signatures hold the variant's index, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ZoneKind {
    SafetyZone,
    EscapeRoute,
    DropZone,
    NoFlyZone,
    SpotFire,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    pub kind: ZoneKind,
    /// May be empty.
    pub name: String,
    pub shape: ZoneShape,
    pub expiry_ms: UnixMs,
    /// A hash of the `uid` of the TAK drawing that it comes from, by which an edit finds it.
    pub drawing_tag: Option<u32>,
    /// Of a safety zone or an escape route: the command keys that its signer knew to be retired or
    /// marked. The signer's node sets it. A list of `MAX_EXCLUDED_KEY_COUNT` stands for every such key.
    pub excluded_keys: Vec<KeyId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ZoneShape {
    /// A radius of 0 marks a point.
    Circle {
        center: PerimeterVertex,
        radius_m: u16,
    },
    Line(#[serde(with = "vertex_deltas")] Vec<PerimeterVertex>),
    /// The first vertex is not repeated at the end.
    Polygon(#[serde(with = "vertex_deltas")] Vec<PerimeterVertex>),
}

impl ZoneKind {
    pub const ALL: [Self; 5] = [
        Self::SafetyZone,
        Self::EscapeRoute,
        Self::DropZone,
        Self::NoFlyZone,
        Self::SpotFire,
    ];

    /// Returns whether it only warns. A false zone of another kind leads crews into danger.
    pub fn is_hazard(self) -> bool {
        !matches!(self, Self::SafetyZone | Self::EscapeRoute)
    }

    /// Returns whether a unit inside it has an alert.
    pub fn is_restricted(self) -> bool {
        matches!(self, Self::DropZone | Self::NoFlyZone)
    }

    pub fn needs_command_role(self) -> bool {
        self != Self::SpotFire
    }

    pub fn get_default_lifetime_s(self) -> u32 {
        match self {
            Self::DropZone => 3600,
            _ => 24 * 3600,
        }
    }

    pub fn get_title(self) -> &'static str {
        match self {
            Self::SafetyZone => "Safety zone",
            Self::EscapeRoute => "Escape route",
            Self::DropZone => "Drop zone",
            Self::NoFlyZone => "No-fly zone",
            Self::SpotFire => "Spot fire",
        }
    }
}

impl ZoneShape {
    pub fn get_vertices(&self) -> &[PerimeterVertex] {
        match self {
            Self::Circle { center, .. } => std::slice::from_ref(center),
            Self::Line(vertices) | Self::Polygon(vertices) => vertices,
        }
    }

    /// Returns why a zone of `kind` cannot have this shape.
    pub fn find_defect(&self, kind: ZoneKind) -> Option<&'static str> {
        let vertices = self.get_vertices();
        let has_extent = || vertices.iter().any(|vertex| *vertex != vertices[0]);
        Some(match self {
            _ if vertices.len() > MAX_ZONE_VERTEX_COUNT => "it has over 128 vertices",
            _ if !vertices.iter().all(PerimeterVertex::is_on_earth) => {
                "a coordinate is not longitude and latitude in degrees"
            }
            Self::Line(_) if kind != ZoneKind::EscapeRoute => {
                "only an escape route is a line; close it to a polygon"
            }
            Self::Line(_) if !has_extent() => "a line needs 2 different points",
            Self::Line(_) => return None,
            _ if kind == ZoneKind::EscapeRoute => "an escape route must be a line",
            Self::Polygon(_) if !has_area(vertices) => "its polygon encloses no area",
            Self::Circle { radius_m: 0, .. } if kind.is_restricted() => {
                "a drop zone or no-fly zone needs a polygon or a radius"
            }
            Self::Circle { radius_m, .. } if *radius_m > MAX_ZONE_RADIUS_M => {
                "its radius is over 50,000 m"
            }
            _ => return None,
        })
    }
}

impl Zone {
    /// Returns whether a withdrawal by `key` counts although that key is no longer trusted.
    ///
    /// It may be from before the key change, and a withdrawn safety zone must not stand. A thief
    /// can then remove each earlier zone once, and none that is signed after the key change.
    pub fn is_withdrawable_by_retired_key(&self, key: KeyId) -> bool {
        !self.kind.is_hazard()
            && self.excluded_keys.len() < MAX_EXCLUDED_KEY_COUNT
            && !self.excluded_keys.contains(&key)
    }

    pub(crate) fn validate(&self) -> Result<(), MessageRefusal> {
        if self.excluded_keys.len() > MAX_EXCLUDED_KEY_COUNT {
            return Err(MessageRefusal::InvalidShape("it excludes over 64 keys"));
        }
        (self.shape.find_defect(self.kind))
            .map_or(Ok(()), |defect| Err(MessageRefusal::InvalidShape(defect)))
    }
}

/// Writes the kind and the name.
impl fmt::Display for Zone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (title, name) = (self.kind.get_title(), &self.name);
        match name.to_lowercase().starts_with(&title.to_lowercase()) {
            true => formatter.write_str(name),
            false => formatter.write_str(format!("{title} {name}").trim_end()),
        }
    }
}

impl From<PerimeterVertex> for Fix {
    fn from(vertex: PerimeterVertex) -> Self {
        Self {
            time_ms: 0,
            latitude: vertex.latitude,
            longitude: vertex.longitude,
            altitude_hae_m: None,
            ground_velocity: None,
            climb: None,
        }
    }
}

/// Returns whether `vertices`, which are on Earth, are not all on one line.
fn has_area(vertices: &[PerimeterVertex]) -> bool {
    let offsets = vertices.iter().map(|vertex| {
        [
            i64::from(vertex.latitude - vertices[0].latitude),
            i64::from(vertex.longitude - vertices[0].longitude),
        ]
    });
    let mut offsets = offsets.filter(|offset| *offset != [0, 0]);
    (offsets.next())
        .is_some_and(|first| offsets.any(|other| first[0] * other[1] != first[1] * other[0]))
}

/// Each vertex is relative to the previous one, which takes 2 to 4 bytes instead of 8.
mod vertex_deltas {
    use super::*;

    pub fn serialize<S: Serializer>(
        vertices: &[PerimeterVertex],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut previous = PerimeterVertex::default();
        serializer.collect_seq(vertices.iter().map(|vertex| previous.advance_to(*vertex)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<PerimeterVertex>, D::Error> {
        let (deltas, mut vertex) = (Vec::deserialize(deserializer)?, PerimeterVertex::default());
        Ok(Vec::from_iter(
            deltas.into_iter().map(|delta| vertex.advance_by(delta)),
        ))
    }
}
