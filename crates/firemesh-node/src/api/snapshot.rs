//! A copy of the picture, so that no response is built under the node's lock.

use std::collections::BTreeSet;

use firemesh_types::{KeyId, PictureEntry, TimeOrigin, Trust, UnitId, UnixMs};

use crate::clock::read_monotonic_clock;
use crate::handle::NodeHandle;
use crate::messages::MessageBoard;
use crate::shared::UnitState;

pub(super) struct Snapshot {
    pub own_unit: UnitId,
    pub slot_ms: u32,
    pub time_ms: Option<UnixMs>,
    pub time_origin: Option<TimeOrigin>,
    pub time_uncertainty_ms: u64,
    /// Ordered by unit.
    pub units: Vec<UnitState>,
    pub messages: MessageBoard,
    pub marked_keys: Vec<KeyId>,
    pub retired_key_reports: Vec<PictureEntry>,
    /// The units that run, and have had no fix.
    pub waiting_units: BTreeSet<UnitId>,
    /// The units whose newest key is revoked.
    pub revoked_units: BTreeSet<UnitId>,
    /// Indexed by unit.
    trusts: Vec<Trust>,
}

impl Snapshot {
    /// Its entries are in the picture file, so that no restart shows earlier ones.
    pub fn capture(node: &NodeHandle) -> Self {
        let snapshot = Self::copy_state(node);
        (node.read_state(|state| state.picture_barrier.clone())).wait_for_writes();
        snapshot
    }

    fn copy_state(node: &NodeHandle) -> Self {
        node.read_state(|state| {
            let mut units = Vec::with_capacity(state.units.len());
            units.extend(state.units.iter().flatten().cloned());
            Self {
                own_unit: state.own_unit,
                slot_ms: state.slot_ms,
                time_ms: state.get_gnss_time_ms(read_monotonic_clock()),
                time_origin: state.get_time_origin(),
                time_uncertainty_ms: state.compute_time_uncertainty_ms(),
                waiting_units: (units.iter())
                    .filter(|unit| state.is_waiting_for_first_fix(unit))
                    .map(|unit| unit.profile.unit)
                    .collect(),
                revoked_units: (state.revoked_epochs.keys().copied())
                    .filter(|unit| state.get_newest_key_trust(*unit) == Trust::Revoked)
                    .collect(),
                units,
                retired_key_reports: state.retired_key_reports.values().copied().collect(),
                messages: state.messages.clone(),
                marked_keys: state.marked_keys.clone(),
                trusts: (state.units.iter())
                    .map(|unit| {
                        unit.as_ref()
                            .map_or(Trust::Trusted, |unit| state.get_trust(unit))
                    })
                    .collect(),
            }
        })
    }

    pub fn find_unit(&self, id: UnitId) -> Option<&UnitState> {
        let index = self
            .units
            .binary_search_by_key(&id, |unit| unit.profile.unit);
        index.ok().map(|index| &self.units[index])
    }

    /// Returns the most that `age_ms` can truly be.
    pub fn compute_max_age_ms(&self, age_ms: Option<u64>) -> Option<u64> {
        Some(age_ms?.saturating_add(self.time_uncertainty_ms))
    }

    pub fn get_trust(&self, unit: &UnitState) -> Trust {
        self.trusts[unit.profile.unit.to_index()]
    }
}
