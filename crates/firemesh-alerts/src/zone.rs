//! Where a unit is relative to a zone.

use firemesh_types::{Fix, MessageId, UnitKind, Zone, ZoneKind, ZoneShape};

use crate::edge_index::EdgeIndex;
use crate::{BurnedGround, Cause, Edge};

/// A unit that was inside a zone counts as inside until it is this far out.
const EXIT_DISTANCE_M: f64 = 10.0;

/// A zone, prepared for distance queries.
#[derive(Debug)]
pub struct IndexedZone {
    pub id: MessageId,
    pub kind: ZoneKind,
    /// The first vertex.
    origin: Fix,
    /// No point of the zone is further from `origin`.
    reach_m: f64,
    outline: Outline,
}

#[derive(Debug)]
enum Outline {
    Circle,
    Line(BurnedGround),
    Polygon(BurnedGround),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ZoneOffset {
    pub is_inside: bool,
    /// To the nearest point of the outline.
    pub edge: Edge,
}

impl IndexedZone {
    /// `zone` must have a valid shape, as every verified one does.
    pub fn new(id: MessageId, zone: &Zone) -> Self {
        let vertices = zone.shape.get_vertices();
        let origin = Fix::from(vertices[0]);
        let distances_m = (vertices.iter()).map(|end| origin.compute_distance_m(&(*end).into()));
        let (outline, radius_m) = match zone.shape {
            ZoneShape::Circle { radius_m, .. } => (Outline::Circle, radius_m),
            ZoneShape::Line(_) => {
                // The way back closes it without a further edge.
                let ring = vertices.iter().chain(vertices.iter().rev()).copied();
                let edges = BurnedGround::from_polygons(&[ring.collect()], EdgeIndex::build_list);
                (Outline::Line(edges), 0)
            }
            ZoneShape::Polygon(_) => {
                let edges =
                    BurnedGround::from_polygons(&[vertices.to_vec()], EdgeIndex::build_list);
                (Outline::Polygon(edges), 0)
            }
        };
        Self {
            id,
            kind: zone.kind,
            origin,
            reach_m: distances_m.fold(radius_m.into(), f64::max),
            outline,
        }
    }

    /// Returns `None` only for an outline without an edge.
    pub fn measure_offset(&self, fix: &Fix) -> Option<ZoneOffset> {
        let (is_inside, edge) = match &self.outline {
            Outline::Circle => {
                let center = Edge::from_offset(fix.compute_offset_m(&self.origin));
                let is_inside = center.distance_m < self.reach_m;
                let edge = Edge {
                    distance_m: (center.distance_m - self.reach_m).abs(),
                    bearing_deg: (center.bearing_deg + if is_inside { 180.0 } else { 0.0 }) % 360.0,
                };
                (is_inside, edge)
            }
            Outline::Polygon(area) if area.contains(fix) => {
                (true, area.find_nearest_exit(area.project_fix(fix))?)
            }
            Outline::Line(edges) | Outline::Polygon(edges) => {
                (false, edges.find_nearest_edge(edges.project_fix(fix))?)
            }
        };
        Some(ZoneOffset { is_inside, edge })
    }

    /// Returns whether a unit of `kind` must keep out.
    pub fn is_forbidden(&self, kind: UnitKind) -> bool {
        list_forbidden_kinds(kind).contains(&self.kind)
    }

    /// Returns whether the velocity of `fix`, which is outside, takes it into the zone within `time_s`.
    pub fn is_entered_within(&self, fix: &Fix, time_s: f64) -> bool {
        let velocity_mps = fix.to_gnss_fix().ground_velocity_mps.unwrap_or_default();
        let path_m = velocity_mps.map(|axis_mps| axis_mps * time_s);
        match &self.outline {
            Outline::Circle => {
                let center_m = fix.compute_offset_m(&self.origin);
                let path = rstar::primitives::Line::new([0.0; 2], path_m);
                let nearest_m = path.nearest_point(&center_m);
                (center_m[0] - nearest_m[0]).hypot(center_m[1] - nearest_m[1]) < self.reach_m
            }
            Outline::Line(edges) | Outline::Polygon(edges) => {
                edges.is_crossed_by_path(edges.project_fix(fix), path_m)
            }
        }
    }

    /// Returns the cause of the alert of a unit at `fix` that must keep out.
    pub(crate) fn assess_fix(&self, fix: &Fix, is_raised: bool) -> Option<Cause> {
        if !self.may_contain(fix) {
            return None;
        }
        let ZoneOffset { is_inside, edge } = self.measure_offset(fix)?;
        let exit = match is_inside {
            true => edge,
            false if is_raised && edge.distance_m < EXIT_DISTANCE_M => Edge {
                distance_m: 0.0,
                bearing_deg: (edge.bearing_deg + 180.0) % 360.0,
            },
            false => return None,
        };
        let (kind, zone) = (self.kind, self.id);
        Some(Cause::InsideZone { kind, zone, exit })
    }

    /// A cheap test. The factor covers the change of the east-west scale across the zone.
    fn may_contain(&self, fix: &Fix) -> bool {
        self.origin.compute_distance_m(fix) <= 1.1 * self.reach_m + EXIT_DISTANCE_M
    }
}

/// A crewed aircraft is what makes the drop, and a repeater has nobody to warn.
pub(crate) fn list_forbidden_kinds(kind: UnitKind) -> &'static [ZoneKind] {
    match kind {
        UnitKind::Crew => &[ZoneKind::DropZone],
        UnitKind::Drone => &[ZoneKind::DropZone, ZoneKind::NoFlyZone],
        UnitKind::Aircraft => &[ZoneKind::NoFlyZone],
        UnitKind::Repeater | UnitKind::Viewer => &[],
    }
}
