//! What the pilot is told about drop zones and no-fly zones.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use firemesh_alerts::{AgedFix, AlertConfig, ZoneOffset};
use firemesh_interop::mavlink::get_compass_point;
use firemesh_types::{MessageId, ZoneKind};

use crate::handle::NodeHandle;

const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

type Threat = (MessageId, ZoneKind, ZoneOffset);

#[derive(Default)]
pub(super) struct ZoneAnnouncer {
    /// For each kind, and for inside and ahead: the zone, and when the pilot was told.
    last_warnings: BTreeMap<(bool, ZoneKind), (MessageId, Instant)>,
}

impl ZoneAnnouncer {
    /// Returns the texts that are due. On the ground too, so that the pilot knows before takeoff.
    pub fn select_texts(
        &mut self,
        node: &NodeHandle,
        own_fix: Option<AgedFix>,
        thresholds: &AlertConfig,
    ) -> Option<Vec<String>> {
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
            (offset.is_inside || zone.is_entered_within(&fix, time_s))
                .then_some((zone.id, zone.kind, offset))
        });
        Some(self.select_due_texts(Instant::now(), threats))
    }

    /// Names the deepest zone of each kind that the unit is in, and then the nearest of each kind
    /// that it heads for: at once for a change, and then at intervals.
    fn select_due_texts(
        &mut self,
        now: Instant,
        threats: impl Iterator<Item = Threat>,
    ) -> Vec<String> {
        let mut threats = Vec::from_iter(threats);
        let get_key = |(_, kind, offset): &Threat| (!offset.is_inside, *kind);
        threats.sort_by_key(|threat @ (.., offset)| {
            let sign = if offset.is_inside { -1 } else { 1 };
            (get_key(threat), sign * offset.edge.distance_m as i64)
        });
        threats.dedup_by_key(|threat| get_key(threat));
        (self.last_warnings).retain(|_, (_, time)| now - *time < REPEAT_INTERVAL);
        threats.retain(|threat @ (id, ..)| {
            let key = get_key(threat);
            let is_due = (self.last_warnings.get(&key)).is_none_or(|(last_id, _)| last_id != id);
            if is_due {
                self.last_warnings.insert(key, (*id, now));
            }
            is_due
        });
        Vec::from_iter(
            threats
                .iter()
                .map(|(_, kind, offset)| format_text(*kind, offset)),
        )
    }
}

fn format_text(kind: ZoneKind, offset: &ZoneOffset) -> String {
    let (title, distance_m) = (kind.get_title(), offset.edge.distance_m);
    let direction = get_compass_point(offset.edge.bearing_deg);
    match offset.is_inside {
        true => format!(
            "Inside {}, exit {distance_m:.0}m {direction}",
            title.to_lowercase()
        ),
        false => format!("{title} ahead, {distance_m:.0}m {direction}"),
    }
}

#[cfg(test)]
mod tests {
    use firemesh_alerts::Edge;

    use super::*;

    #[test]
    fn zone_hides_neither_another_kind_nor_one_ahead() {
        let threats = [
            (ZoneKind::NoFlyZone, true, 5000.0),
            (ZoneKind::DropZone, true, 10.0),
            (ZoneKind::DropZone, false, 200.0),
            (ZoneKind::DropZone, false, 100.0),
        ]
        .map(|(kind, is_inside, distance_m)| {
            let edge = Edge {
                distance_m,
                bearing_deg: 0.0,
            };
            (
                MessageId([distance_m as u8; 20]),
                kind,
                ZoneOffset { is_inside, edge },
            )
        });
        let (mut announcer, start) = (ZoneAnnouncer::default(), Instant::now());
        let expected = [
            "Drop zone ahead, 100m N",
            "Inside drop zone, exit 10m N",
            "Inside no-fly zone, exit 5000m N",
        ];
        for (time_s, is_due) in [(0, true), (1, false), (5, true)] {
            let threats = threats.into_iter();
            let mut texts =
                announcer.select_due_texts(start + Duration::from_secs(time_s), threats);
            texts.sort();
            assert_eq!(texts, expected[..3 * usize::from(is_due)]);
        }
    }
}
