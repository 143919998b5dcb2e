//! One entry of `/v1/picture`, and whether it agrees with an entry of the feed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use firemesh_interop::time::parse_time;
use firemesh_node::api::Picture;
use firemesh_types::{PictureEntry, Slot, Trust, UnitId, UnixMs};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ServedEntry {
    pub key_epoch: u16,
    /// `None` for an entry from before the restart.
    pub sequence: Option<Slot>,
    pub fix: Option<ServedFix>,
    pub trust: Trust,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ServedFix {
    position_deg: [f64; 2],
    altitude_hae_m: Option<f64>,
    time_ms: Option<UnixMs>,
    age_ms: Option<u64>,
    age_max_ms: Option<u64>,
}

pub(super) fn list_served_entries(
    picture: &Picture,
) -> anyhow::Result<BTreeMap<UnitId, ServedEntry>> {
    let mut entries = BTreeMap::new();
    for unit in &picture.units {
        let fix = ServedFix {
            position_deg: [unit.latitude_deg, unit.longitude_deg],
            altitude_hae_m: unit.altitude_hae_m,
            time_ms: unit.fix_time.as_deref().map(parse_time).transpose()?,
            age_ms: unit.age_ms,
            age_max_ms: unit.age_max_ms,
        };
        let entry = ServedEntry {
            key_epoch: unit.key_epoch,
            sequence: unit.sequence,
            fix: Some(fix),
            trust: unit.trust,
        };
        entries.insert(unit.id, entry);
    }
    for unit in &picture.units_without_position {
        if let Some(key_epoch) = unit.key_epoch {
            let entry = ServedEntry {
                key_epoch,
                sequence: unit.sequence,
                fix: None,
                trust: unit.trust,
            };
            entries.insert(unit.id, entry);
        }
    }
    Ok(entries)
}

impl ServedEntry {
    /// `is_flagged` says that a key of the unit is marked or revoked.
    pub fn matches_entry(&self, entry: &PictureEntry, is_flagged: bool) -> bool {
        // JSON may change the last bit of a number.
        let round = |value: f64| (value * 1e7).round();
        let served_fix = self.fix.map(|fix| {
            (
                fix.position_deg.map(round),
                fix.altitude_hae_m.map(round),
                fix.time_ms,
            )
        });
        let expected_fix = entry.report.fix.map(|signed| {
            let fix = signed.to_gnss_fix();
            let position_deg = [fix.latitude_deg, fix.longitude_deg];
            (
                position_deg.map(round),
                fix.altitude_hae_m.map(round),
                Some(signed.time_ms),
            )
        });
        let expected_sequence = (!entry.is_from_before_restart).then_some(entry.sequence);
        (self.key_epoch, self.sequence) == (entry.key.epoch, expected_sequence)
            && served_fix == expected_fix
            && (self.trust == entry.trust || is_flagged && self.trust != Trust::Trusted)
    }

    /// `times_ms` spans the request on the node's time base, which the checker compares with true
    /// time. It is `None` while the node has none.
    pub fn matches_age(
        &self,
        entry: &PictureEntry,
        times_ms: Option<RangeInclusive<UnixMs>>,
        slot_ms: u32,
    ) -> bool {
        let Some((served, fix)) = self.fix.zip(entry.report.fix) else {
            return true;
        };
        let Some(times_ms) = times_ms else {
            return served.age_ms.is_none();
        };
        // A fix is no younger than the slot that signs it, whatever a rogue claims.
        let slot_end_ms = (entry.sequence as i64 + 1) * i64::from(slot_ms);
        let fix_time_ms = fix.time_ms.min(slot_end_ms);
        let [min_age_ms, max_age_ms] = [times_ms.start(), times_ms.end()]
            .map(|time_ms| time_ms - fix_time_ms + entry.age_offset_ms as i64);
        match served.age_ms {
            Some(age_ms) => (min_age_ms..=max_age_ms.max(0)).contains(&(age_ms as i64)),
            None => min_age_ms < 0,
        }
    }

    pub fn matches_max_age(&self, uncertainty_ms: u64) -> bool {
        (self.fix)
            .is_none_or(|fix| fix.age_max_ms == fix.age_ms.map(|age_ms| age_ms + uncertainty_ms))
    }
}

#[cfg(test)]
mod tests {
    use firemesh_types::{Fix, GnssFix, KeyId, Report};

    use super::*;

    #[test]
    fn a_wrong_age_fix_time_or_altitude_is_a_mismatch() {
        let gnss_fix = GnssFix {
            latitude_deg: 40.0,
            longitude_deg: -121.0,
            altitude_hae_m: Some(100.0),
            ground_velocity_mps: None,
            climb_mps: None,
        };
        let fix = Fix::quantize(5000, &gnss_fix).unwrap();
        let entry = PictureEntry {
            key: KeyId {
                unit: UnitId(1),
                epoch: 0,
            },
            sequence: 10,
            hash: [0; 16],
            report: Report {
                fix: Some(fix),
                has_fix: true,
            },
            trust: Trust::Trusted,
            suspicion: None,
            is_from_before_restart: false,
            age_offset_ms: 0,
        };
        let position = fix.to_gnss_fix();
        let is_match = |altitude_hae_m, time_ms, age_ms| {
            let served = ServedEntry {
                key_epoch: 0,
                sequence: Some(10),
                fix: Some(ServedFix {
                    position_deg: [position.latitude_deg, position.longitude_deg],
                    altitude_hae_m,
                    time_ms: Some(time_ms),
                    age_ms,
                    age_max_ms: age_ms.map(|age_ms| age_ms + 40),
                }),
                trust: Trust::Trusted,
            };
            served.matches_entry(&entry, false)
                && served.matches_age(&entry, Some(5700..=5710), 500)
                && served.matches_max_age(40)
                && !served.matches_max_age(41)
        };
        let altitude_m = position.altitude_hae_m;
        assert!(is_match(altitude_m, 5000, Some(700)) && is_match(altitude_m, 5000, Some(710)));
        for age_ms in [Some(699), Some(711), None] {
            assert!(!is_match(altitude_m, 5000, age_ms));
        }
        assert!(!is_match(altitude_m, 5001, Some(700)));
        assert!(!is_match(Some(101.0), 5000, Some(700)) && !is_match(None, 5000, Some(700)));
    }
}
