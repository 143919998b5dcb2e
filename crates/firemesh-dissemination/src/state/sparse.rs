//! Decides when a mesh of short-range units is too long for a forwarder set, and which runs then cross it.
//!
//! Such a set has dozens of forwarders, and the picture from which it is computed never completes.
//! `tasks/contention.rs` needs no set. See `journal/sparse-mesh.md`.

use std::collections::BTreeSet;

use firemesh_replica::timing::Timing;
use firemesh_types::{COORDINATE_STEPS_PER_DEGREE, Fix, Slot};

use crate::forwarder_set::Topology;
use crate::parameters::*;

/// The units of one region, about 11 km square, sign in one slot, so that their bundles can be merged.
const REGION_DEG: f64 = 0.1;
/// A bundle takes this many senders for each occupied square whose side is the range.
const SENDERS_PER_SQUARE: f64 = 0.85;
/// A unit that is not in the picture adds as many as one of a line of crews, until the picture has
/// not grown by a tenth for this many rounds.
const SENDERS_PER_UNKNOWN_UNIT: f64 = 0.13;
const GROWTH_ROUND_COUNT: usize = 30;
/// A picture that needs fewer senders is no evidence by itself.
const MIN_SENDER_COUNT: f64 = 6.0;
/// Nor is one before the first uptime, by which a forwarder set has completed it. If the roster has long-range
/// units, the second applies: at the start of a shift they follow the crews, and each change takes seconds.
const MIN_UPTIMES_MS: [Ms; 2] = [7500, 30_000];
/// A blackout silences the long-range units too, so the node must have heard crews alone for this many rounds.
const MIN_CREW_ROUND_COUNT: usize = 3;
const MIN_UNIT_COUNT: usize = 150;
/// One long-range unit replaces this many senders.
const LONG_RANGE_WEIGHT: f64 = 8.0;
/// The mesh becomes sparse above the first predicted load, and stays so down to the second.
const SPARSE_SHARES: [f64; 2] = [1.6, 0.8];
/// Between those a forwarder set may work. It has failed if under this percentage of the units are live at this uptime.
const MIN_LIVE_PERCENT: usize = 60;
const MIN_FAILURE_UPTIME_MS: Ms = 15_000;
/// The uplinks and the global bundles must fit in this. The measured cost of those is this multiple
/// of a forwarder set's.
const LOAD_LIMIT: f64 = 0.83;
const CONTENTION_COST_FACTOR: f64 = 1.6;
/// Few, so that nodes with different pictures choose the same. A lower one must fit with this margin.
const STRIDES: [u64; 4] = [3, 5, 7, 10];
const STRIDE_HYSTERESIS: f64 = 1.25;
/// Radios share the airtime equally, so a longer frame waits longer than the usual delay.
const MAX_SHORT_FRAME_BYTES: usize = 400;

/// What the node knows of its net.
pub struct Census {
    pub uptime_ms: Ms,
    /// True if the roster has a long-range unit.
    pub has_drones: bool,
    /// True if the node hears broadcasts, and only those of short-range units.
    pub hears_only_crews: bool,
    pub roster_count: usize,
    /// The units in the picture, the live ones, those of them with a long range, and the result of `count_squares`.
    pub known_count: usize,
    pub live_count: usize,
    pub long_range_count: usize,
    pub square_count: usize,
}

#[derive(Default)]
pub struct Sparse {
    /// `None` while a forwarder set serves the mesh.
    pub proposed_stride: Option<u64>,
    /// The last slot in which one did.
    pub start_slot: Slot,
    /// The estimate of how many units send each global bundle.
    pub sender_count: f64,
    /// How long the neighbours' long frames wait for the air.
    pub data_delay_ms: Ms,
    /// The size of the picture when it last grew by a tenth, and the rounds since.
    grown_count: usize,
    stable_round_count: usize,
    /// The last rounds in a row with `Census::hears_only_crews`.
    crew_round_count: usize,
}

impl Sparse {
    pub fn is_active(&self) -> bool {
        self.proposed_stride.is_some()
    }

    /// Follows a rise quickly, because timers that are too short add copies.
    pub fn observe_data_frame(&mut self, length: usize, delay_ms: Ms) {
        if length <= MAX_SHORT_FRAME_BYTES {
            return;
        }
        let divisor = if delay_ms > self.data_delay_ms { 2 } else { 6 };
        self.data_delay_ms += (delay_ms - self.data_delay_ms) / divisor;
    }

    /// Call it once in each round. `predict_shares` returns the load of so many units' uplinks, and of one
    /// sender of all their bundles. `is_proposed` is true if most neighbours have a sparse mesh.
    pub fn update(
        &mut self,
        census: &Census,
        predict_shares: impl Fn(usize, f64) -> [f64; 2],
        was_disturbed: bool,
        is_proposed: bool,
    ) {
        self.crew_round_count = if census.hears_only_crews {
            self.crew_round_count + 1
        } else {
            0
        };
        self.stable_round_count += 1;
        if 10 * census.known_count > 11 * self.grown_count {
            (self.grown_count, self.stable_round_count) = (census.known_count, 0);
        }
        let unknown_count = census.roster_count.saturating_sub(census.known_count)
            * usize::from(self.stable_round_count < GROWTH_ROUND_COUNT);
        let unit_count = census.known_count + unknown_count;
        let known_sender_count = SENDERS_PER_SQUARE * census.square_count as f64;
        self.sender_count = known_sender_count + SENDERS_PER_UNKNOWN_UNIT * unknown_count as f64;
        let [uplink_share, sender_share] = predict_shares(unit_count, self.sender_count);
        let far_share = self.sender_count * sender_share;
        let has_failed = census.uptime_ms >= MIN_FAILURE_UPTIME_MS
            && 100 * census.live_count < MIN_LIVE_PERCENT * unit_count;
        let is_overloaded = unit_count >= MIN_UNIT_COUNT
            && uplink_share + far_share
                > SPARSE_SHARES[usize::from(self.is_active() || has_failed || is_proposed)]
            && LONG_RANGE_WEIGHT * (census.long_range_count as f64) < known_sender_count;
        let has_evidence = self.is_active()
            || was_disturbed
                && (is_proposed
                    || known_sender_count >= MIN_SENDER_COUNT
                        && self.crew_round_count >= MIN_CREW_ROUND_COUNT
                        && census.uptime_ms >= MIN_UPTIMES_MS[usize::from(census.has_drones)]);
        let fits = |stride: &u64| {
            let margin = match Some(*stride) < self.proposed_stride {
                true => STRIDE_HYSTERESIS,
                false => 1.0,
            };
            uplink_share + margin * CONTENTION_COST_FACTOR * far_share / *stride as f64
                <= LOAD_LIMIT
        };
        let stride = (STRIDES.into_iter().find(fits)).or(STRIDES.last().copied());
        self.proposed_stride = stride.filter(|_| is_overloaded && has_evidence);
    }
}

/// Returns how many squares, whose side is the short range, have a short-range unit.
pub fn count_squares(topology: &Topology) -> usize {
    let side_m = topology.ranges_m[0];
    let crews = (topology.known.difference(&topology.drones)).filter(|_| side_m > 0.0);
    let to_square =
        |unit: usize| topology.positions[unit].map(|metres| (metres / side_m).floor() as i32);
    BTreeSet::from_iter(crews.map(to_square)).len()
}

/// Returns the slot, modulo the signing interval, in which a unit at `fix` signs.
pub fn find_signing_phase(timing: Timing, fix: &Fix) -> u64 {
    find_global_phase(timing, fix) % timing.get_max_signing_interval()
}

/// Returns whether a run of `slot` that ends at `fix` crosses the mesh.
pub fn is_global_run(timing: Timing, slot: Slot, fix: &Fix) -> bool {
    slot % (timing.stride * timing.get_max_signing_interval()) == find_global_phase(timing, fix)
}

/// The stride changes only the period, and not the signing phase.
fn find_global_phase(timing: Timing, fix: &Fix) -> u64 {
    let to_regions = |steps: i32| f64::from(steps) / COORDINATE_STEPS_PER_DEGREE / REGION_DEG;
    let row = to_regions(fix.latitude).floor();
    let scale = (row * REGION_DEG).round().to_radians().cos();
    let (row, column) = (
        row as i64,
        (to_regions(fix.longitude) * scale).floor() as i64,
    );
    let interval = timing.get_max_signing_interval();

    let period = (column + 4 * row).rem_euclid(timing.stride as i64);
    period as u64 * interval + (column + 3 * row).rem_euclid(interval as i64) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const RING: Census = Census {
        uptime_ms: MIN_FAILURE_UPTIME_MS,
        has_drones: false,
        hears_only_crews: true,
        roster_count: 600,
        known_count: 600,
        live_count: 600,
        long_range_count: 0,
        square_count: 90,
    };

    /// The uplinks of 600 units take 20%, and one sender 4.5%.
    fn propose_stride(sparse: &mut Sparse, census: &Census, was_disturbed: bool) -> Option<u64> {
        let predict_shares = |count, _| [0.2, 0.045].map(|share| share * count as f64 / 600.0);
        for _ in 0..MIN_CREW_ROUND_COUNT {
            sparse.update(census, predict_shares, was_disturbed, false);
        }
        sparse.proposed_stride
    }

    #[test]
    fn only_a_disturbed_long_mesh_without_long_range_units_is_sparse() {
        for (census, was_disturbed, expected) in [
            (RING, true, Some(10)),
            (RING, false, None),
            (
                Census {
                    hears_only_crews: false,
                    ..RING
                },
                true,
                None,
            ),
            (
                Census {
                    has_drones: true,
                    ..RING
                },
                true,
                None,
            ),
            (
                Census {
                    square_count: 45,
                    ..RING
                },
                true,
                Some(5),
            ),
            (
                Census {
                    square_count: 30,
                    ..RING
                },
                true,
                None,
            ),
            (
                Census {
                    square_count: 30,
                    live_count: 300,
                    ..RING
                },
                true,
                Some(3),
            ),
            (
                Census {
                    square_count: 9,
                    live_count: 300,
                    ..RING
                },
                true,
                None,
            ),
            (
                Census {
                    long_range_count: 2,
                    ..RING
                },
                true,
                Some(10),
            ),
            (
                Census {
                    long_range_count: 20,
                    ..RING
                },
                true,
                None,
            ),
        ] {
            let stride = propose_stride(&mut Sparse::default(), &census, was_disturbed);
            assert_eq!(
                stride, expected,
                "{} squares, {} long-range units",
                census.square_count, census.long_range_count
            );
        }
    }

    #[test]
    fn the_mesh_stays_sparse_without_congestion_until_long_range_units_return() {
        let mut sparse = Sparse::default();
        propose_stride(&mut sparse, &RING, true);
        assert_eq!(propose_stride(&mut sparse, &RING, false), Some(10));
        let census = Census {
            long_range_count: 20,
            ..RING
        };
        assert_eq!(propose_stride(&mut sparse, &census, true), None);
    }

    #[test]
    fn units_of_the_roster_count_only_while_the_picture_may_grow() {
        let (mut sparse, census) = (
            Sparse::default(),
            Census {
                known_count: 160,
                square_count: 10,
                ..RING
            },
        );
        for _ in 0..GROWTH_ROUND_COUNT / MIN_CREW_ROUND_COUNT {
            assert!(propose_stride(&mut sparse, &census, true).is_some());
        }
        assert_eq!(propose_stride(&mut sparse, &census, true), None);
    }

    #[test]
    fn one_signing_slot_in_each_stride_is_global() {
        for (stride, longitude) in STRIDES.into_iter().zip([-12_100_000, -1, 0, 900_000]) {
            let timing = Timing {
                stride,
                is_sparse: true,
                ..Timing::from_slot_ms(500)
            };
            let fix = Fix {
                latitude: 3_900_000,
                longitude,
                time_ms: 0,
                altitude_hae_m: None,
                ground_velocity: None,
                climb: None,
            };
            let global =
                Vec::from_iter((0..4 * stride).filter(|slot| is_global_run(timing, *slot, &fix)));
            assert_eq!(global.len(), 1, "stride = {stride}");
            assert_eq!(global[0] % 4, find_signing_phase(timing, &fix));
        }
    }
}
