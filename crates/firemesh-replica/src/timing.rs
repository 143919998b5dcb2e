//! Converts the protocol's durations to the incident's slots.

use firemesh_log::{Incident, MAX_RUN_LENGTH};
use firemesh_types::{Ms, Slot};

use crate::parameters::{MAX_SIGNATURE_INTERVAL_MS, SILENCE_MS};

/// How long a bundle may take to cross a sparse mesh.
const SPARSE_TRANSIT_MS: Ms = 14_000;

#[derive(Clone, Copy)]
pub struct Timing {
    pub slot_ms: Ms,
    /// One of this many runs of each unit crosses the whole mesh. It is 1 while the load fits the channel.
    pub stride: u64,
    /// The highest stride of the last seconds, to which the ages of far units still correspond.
    pub recent_stride: u64,
    /// True if the mesh is too long for a forwarder set. A run's position then decides whether it crosses the mesh.
    pub is_sparse: bool,
}

impl Timing {
    pub fn new(incident: &Incident) -> Self {
        Self::from_slot_ms(incident.slot_ms.into())
    }

    pub fn from_slot_ms(slot_ms: Ms) -> Self {
        Self {
            slot_ms,
            stride: 1,
            recent_stride: 1,
            is_sparse: false,
        }
    }

    pub fn is_thinning(self) -> bool {
        self.stride > 1
    }

    /// Returns whether the runs of `slot` cross the whole mesh. Such slots are evenly spaced, and each
    /// sector has one in `stride` signing periods.
    pub fn is_global_slot(self, slot: Slot) -> bool {
        if !self.is_thinning() || self.is_sparse {
            return true;
        }
        let signing_interval = self.get_max_signing_interval();
        let divides_both = |divisor: &u64| {
            signing_interval.is_multiple_of(*divisor) && self.stride.is_multiple_of(*divisor)
        };
        let divisor = (1..=self.stride).rfind(divides_both).unwrap_or(1);
        // Multiples of the stride alone would reach only one of `divisor` sectors.
        slot % self.stride == slot / self.stride % signing_interval * divisor / signing_interval
    }

    /// Returns what thinning adds to the interval between a far unit's runs.
    pub fn get_far_delay_ms(self) -> Ms {
        ((self.recent_stride - 1) * self.get_max_signing_interval()) as Ms * self.slot_ms
            + Ms::from(self.is_sparse) * SPARSE_TRANSIT_MS
    }

    /// Rounds up.
    pub fn count_slots(self, duration_ms: Ms) -> Slot {
        (duration_ms as Slot).div_ceil(self.slot_ms as Slot)
    }

    pub fn get_max_signing_interval(self) -> u64 {
        ((MAX_SIGNATURE_INTERVAL_MS / self.slot_ms) as u64).clamp(1, MAX_RUN_LENGTH as u64)
    }

    pub fn count_silence_slots(self) -> Slot {
        self.count_slots(SILENCE_MS + self.get_far_delay_ms())
            .max(3)
    }

    /// In `slot`, a head below the result is silent.
    pub fn get_silence_cutoff(self, slot: Slot) -> Slot {
        slot.saturating_sub(self.count_silence_slots())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sector_has_one_global_slot_in_every_stride_periods() {
        for (slot_ms, stride) in [100, 250, 500, 600, 1000, 5000]
            .into_iter()
            .flat_map(|slot_ms| (1..=8).map(move |stride| (slot_ms, stride)))
        {
            let timing = Timing {
                slot_ms,
                stride,
                recent_stride: stride,
                is_sparse: false,
            };
            let signing_interval = timing.get_max_signing_interval();
            for first_slot in 1000..1000 + signing_interval * stride {
                let slots = (0..stride).map(|period| first_slot + period * signing_interval);
                let global_count = slots.filter(|slot| timing.is_global_slot(*slot)).count();
                assert_eq!(
                    global_count, 1,
                    "slot_ms = {slot_ms}, stride = {stride}, first_slot = {first_slot}"
                );
            }
        }
    }

    #[test]
    fn thinning_delays_the_silence_by_the_age_that_it_adds() {
        let cutoffs = [1, 2, 4].map(|stride| {
            Timing {
                slot_ms: 500,
                stride,
                recent_stride: stride,
                is_sparse: false,
            }
            .get_silence_cutoff(100)
        });
        assert_eq!(cutoffs, [90, 86, 78]);
    }
}
