//! Zones, to and from ATAK's drawings.

use std::fmt::Write;

use firemesh_types::{MessageId, UnixMs, Zone, ZoneKind, ZoneShape};

use super::perimeter::{SHAPE_TYPE, encode_deletion, format_link};
use super::{
    CotStyle, ORIGIN_ELEMENT, UNKNOWN_M, append_point, escape_text, format_event_start,
    format_short_time,
};
use crate::zone::{ShapeError, ZoneGeometry, recognize_zone_kind, shorten_name};

const CIRCLE_TYPE: &str = "u-d-c-c";
const RECTANGLE_TYPE: &str = "u-d-r";
const ROUTE_TYPE: &str = "b-m-r";
const MARKER_TYPE: &str = "b-m-p-s-m";
const FILL_ALPHA: u32 = 0x40;
/// Keeps the time that a signer claims within what a client can parse.
const MAX_VALIDITY_MS: UnixMs = 365 * 24 * 3_600_000;

/// What a client has drawn, with its numbers still as text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CotDrawing {
    pub(super) event_type: String,
    pub(super) name: String,
    /// A latitude and a longitude, which a height may follow, with commas between.
    pub(super) center: Option<String>,
    pub(super) points: Vec<String>,
    /// The major and the minor radius of each ring.
    pub(super) ellipses: Vec<[Option<String>; 2]>,
    /// The points of each `shape/polyline`, and whether it is closed.
    pub(super) polylines: Vec<(Vec<String>, bool)>,
}

impl CotDrawing {
    /// A marker with an affiliation differs from a track by naming the device that placed it.
    pub(super) fn is_drawing_type(event_type: &str, has_parent: bool) -> bool {
        (["u-d-", "b-m-"].iter()).any(|prefix| event_type.starts_with(prefix))
            || has_parent && event_type.starts_with("a-")
    }

    pub fn get_event_type(shape: &ZoneShape) -> &'static str {
        match shape {
            ZoneShape::Circle { radius_m: 0, .. } => MARKER_TYPE,
            ZoneShape::Circle { .. } => CIRCLE_TYPE,
            ZoneShape::Line(_) | ZoneShape::Polygon(_) => SHAPE_TYPE,
        }
    }

    /// Returns the kind that its name starts with.
    pub fn find_kind(&self) -> Option<ZoneKind> {
        recognize_zone_kind(&self.name)
    }

    pub fn format_name(&self) -> String {
        shorten_name(&self.name)
    }

    pub fn to_shape(&self, kind: ZoneKind) -> Result<ZoneShape, ShapeError> {
        let parse_number = |text: &str| text.trim().parse().unwrap_or(f64::NAN);
        let parse_point = |text: &str| {
            let mut position = Vec::from_iter(text.split(',').take(2).map(parse_number));
            position.reverse();
            position
        };
        let parse_points =
            |points: &[String]| Vec::from_iter(points.iter().map(|text| parse_point(text)));
        let positions = parse_points(&self.points);
        let center = ZoneGeometry::Point(parse_point(self.center.as_deref().unwrap_or_default()));
        // ATAK closes a shape whose last point repeats its first.
        let is_closed = positions.len() > 2 && positions.first() == positions.last();
        // ATAK shows a marker that has a `shape` as that shape.
        let is_marker = !self.event_type.starts_with("u-d-") || self.event_type == "u-d-p";
        let (geometry, radius_m) = match self.event_type.as_str() {
            _ if positions.is_empty() && !self.polylines.is_empty() => match &self.polylines[..] {
                [(points, true)] => (ZoneGeometry::Polygon(vec![parse_points(points)]), None),
                [(points, false)] => (ZoneGeometry::LineString(parse_points(points)), None),
                _ => {
                    return Err(ShapeError::Defect(
                        "it has several outlines; send each by itself",
                    ));
                }
            },
            other
                if other == CIRCLE_TYPE
                    || is_marker && other != ROUTE_TYPE && !self.ellipses.is_empty() =>
            {
                let radii = self.ellipses.iter();
                let radii_m = radii.map(|[major, minor]| {
                    let [major_m, minor_m] = [major, minor]
                        .map(|text| parse_number(text.as_deref().unwrap_or_default()));
                    (major_m == minor_m).then_some(major_m)
                });
                let radii_m = radii_m.collect::<Option<Vec<_>>>().unwrap_or_default();
                let radius_m = (radii_m.into_iter().reduce(f64::max))
                    .ok_or(ShapeError::Defect("the circle has no single radius"))?;
                (center, Some(radius_m))
            }
            RECTANGLE_TYPE => (ZoneGeometry::Polygon(vec![positions]), None),
            SHAPE_TYPE if is_closed => (ZoneGeometry::Polygon(vec![positions]), None),
            SHAPE_TYPE | ROUTE_TYPE => (ZoneGeometry::LineString(positions), None),
            _ if !is_marker => {
                let defect = "expected a marker, circle, rectangle, free form or route";
                return Err(ShapeError::Defect(defect));
            }
            _ => (center, None),
        };
        geometry.to_shape(kind, radius_m)
    }
}

impl CotStyle {
    /// ATAK keeps showing a stale drawing, so the label has the expiry too.
    pub fn encode_zone(
        &self,
        id: MessageId,
        zone: &Zone,
        signer: &str,
        is_trusted: bool,
        now_ms: UnixMs,
    ) -> String {
        let stale_ms = zone.expiry_ms.clamp(now_ms, now_ms + MAX_VALIDITY_MS);
        let (uid, event_type) = (
            self.format_zone_uid(id),
            CotDrawing::get_event_type(&zone.shape),
        );
        let mut event = format_event_start(&uid, event_type, [now_ms, now_ms, stale_ms]);
        let vertices = zone.shape.get_vertices();
        let [longitude_deg, latitude_deg] = vertices[0].to_degrees();
        append_point(&mut event, latitude_deg, longitude_deg, UNKNOWN_M);
        event += "<detail>";
        let rgb = get_color(zone.kind);
        let [color, fill_color] = [0xFF, FILL_ALPHA].map(|alpha| (alpha << 24 | rgb) as i32);
        let _ = match zone.shape {
            ZoneShape::Circle { radius_m: 0, .. } => write!(event, "<color argb=\"{color}\"/>"),
            ZoneShape::Circle { radius_m, .. } => write!(
                event,
                "<shape><ellipse major=\"{radius_m}\" minor=\"{radius_m}\" angle=\"360\"/></shape>\
                 <fillColor value=\"{fill_color}\"/>"
            ),
            ZoneShape::Line(_) => {
                event.write_str(&String::from_iter(vertices.iter().map(format_link)))
            }
            ZoneShape::Polygon(_) => {
                event.extend(vertices.iter().chain(vertices.first()).map(format_link));
                write!(event, "<fillColor value=\"{fill_color}\"/>")
            }
        };
        let expiry = format_short_time(stale_ms);
        let warning = if is_trusted { "" } else { "KEY RETIRED, " };
        let label = escape_text(&format!("{zone} [{warning}until {expiry}]"));
        format!(
            "{event}<strokeColor value=\"{color}\"/><strokeWeight value=\"4.0\"/>\
             <contact callsign=\"{label}\"/><remarks>Signed by {}</remarks>\
             <labels_on value=\"false\"/><{ORIGIN_ELEMENT}/></detail></event>",
            escape_text(signer)
        )
    }

    pub fn encode_zone_deletion(&self, id: MessageId, event_type: &str, now_ms: UnixMs) -> String {
        encode_deletion(&self.format_zone_uid(id), event_type, now_ms)
    }

    fn format_zone_uid(&self, id: MessageId) -> String {
        self.format_uid(format_args!("zone-{id}"))
    }
}

fn get_color(kind: ZoneKind) -> u32 {
    match kind {
        ZoneKind::SafetyZone | ZoneKind::EscapeRoute => 0x00_C0_50,
        ZoneKind::DropZone => 0xFF_00_FF,
        ZoneKind::NoFlyZone => 0x20_80_FF,
        ZoneKind::SpotFire => 0xFF_70_00,
    }
}
