//! What the pilot is told about drop zones and no-fly zones.

use std::time::{Duration, Instant};

use firemesh_alerts::{AgedFix, AlertConfig};
use firemesh_interop::mavlink::get_compass_point;
use firemesh_types::MessageId;

use crate::handle::NodeHandle;

const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct ZoneAnnouncer {
    /// The zone, whether the unit was inside, and when the pilot was told.
    last_warning: Option<(MessageId, bool, Instant)>,
}

impl ZoneAnnouncer {
    /// Returns a text at once for a change, and then at intervals. A zone that the unit is in
    /// precedes one that it heads for. On the ground too, so that the pilot knows before takeoff.
    pub fn select_text(
        &mut self,
        node: &NodeHandle,
        own_fix: Option<AgedFix>,
        thresholds: &AlertConfig,
    ) -> Option<String> {
        let (AgedFix { fix, age_ms }, board) = (own_fix?, node.get_message_board());
        let kind = node.read_state(|state| {
            let own = state.units.get(state.own_unit.to_index())?.as_ref()?;
            Some(own.profile.kind)
        })?;
        let time_s = thresholds.get_separation(kind).look_ahead_s + age_ms as f64 / 1000.0;
        let threats = board.iter_zone_indexes().filter_map(|zone| {
            let offset = zone
                .is_forbidden(kind)
                .then(|| zone.measure_offset(&fix))??;
            (offset.is_inside || zone.is_entered_within(&fix, time_s)).then_some((zone, offset))
        });
        let (zone, offset) = threats.max_by_key(|(_, offset)| {
            let distance_m = offset.edge.distance_m as i64;
            if offset.is_inside {
                distance_m
            } else {
                -1 - distance_m
            }
        })?;
        if self.last_warning.is_some_and(|(id, was_inside, time)| {
            (id, was_inside) == (zone.id, offset.is_inside) && time.elapsed() < REPEAT_INTERVAL
        }) {
            return None;
        }
        self.last_warning = Some((zone.id, offset.is_inside, Instant::now()));
        let (title, distance_m) = (zone.kind.get_title(), offset.edge.distance_m);
        let direction = get_compass_point(offset.edge.bearing_deg);
        Some(match offset.is_inside {
            true => format!(
                "Inside {}, exit {distance_m:.0}m {direction}",
                title.to_lowercase()
            ),
            false => format!("{title} ahead, {distance_m:.0}m {direction}"),
        })
    }
}
