//! Decides how far the mesh thins when the load exceeds the channel. See `journal/thinning.md`.
//!
//! Units go on signing at the usual signing interval, and every run reaches the units near its origin. Only one
//! run in `stride` crosses the whole mesh.

use std::collections::VecDeque;

use firemesh_types::find_percentile;

use crate::parameters::*;

const NOMINAL_LOSS: f64 = 0.4;
/// The weight of one round in the mean loss.
const LOSS_WEIGHT: f64 = 0.1;

/// The prediction of the load at the nominal loss, as shares of the channel.
#[derive(Clone, Copy)]
pub struct Demand {
    pub uplink_share: f64,
    /// Of one forwarder that sends every bundle.
    pub forwarder_share: f64,
    pub forwarder_count: usize,
}

pub struct Thinning {
    /// Of the last rounds, newest first.
    forwarder_counts: VecDeque<usize>,
    mean_loss: Option<f64>,
    /// The consecutive rounds in which a lower stride has fitted.
    spare_round_count: usize,
    /// The stride that this node asks for in its broadcasts.
    pub proposed_stride: u64,
}

impl Default for Thinning {
    fn default() -> Self {
        Self {
            forwarder_counts: VecDeque::new(),
            mean_loss: None,
            spare_round_count: 0,
            proposed_stride: 1,
        }
    }
}

impl Thinning {
    /// Call it once in each round. The stride rises only if the channel `was_disturbed` lately.
    pub fn update(&mut self, demand: Demand, frame_loss: Option<f64>, was_disturbed: bool) {
        self.forwarder_counts.truncate(THINNING_ROUND_COUNT - 1);
        self.forwarder_counts.push_front(demand.forwarder_count);
        let Some(frame_loss) = frame_loss else { return };
        let mean_loss = self.mean_loss.get_or_insert(frame_loss);
        *mean_loss += (frame_loss - *mean_loss) * LOSS_WEIGHT;
        // No stride helps against a jammer's surge, and the deadline must hold again when that ends.
        let loss_factor = (1.0 - NOMINAL_LOSS) / (1.0 - mean_loss.min(NOMINAL_LOSS));
        // A start or a heal enlarges the forwarder sets for a few rounds.
        let forwarder_count = self.forwarder_counts.iter().copied().min().unwrap_or(0);
        let local_count = forwarder_count.min(LOCAL_COPY_COUNT);
        let local_share =
            loss_factor * (demand.uplink_share + local_count as f64 * demand.forwarder_share);
        let far_share =
            loss_factor * (forwarder_count - local_count) as f64 * demand.forwarder_share;
        let fits = |stride: &u64| {
            let factor = if *stride < self.proposed_stride {
                THINNING_HYSTERESIS
            } else {
                1.0
            };
            let far_share = far_share / *stride as f64;
            // A stride that saves little is not worth the far units' age.
            local_share + far_share <= THINNING_SHARE * factor
                || far_share <= MIN_FAR_SHARE * factor
        };
        let max_stride = if was_disturbed {
            MAX_STRIDE
        } else {
            self.proposed_stride
        };
        let stride = (1..max_stride).find(fits).unwrap_or(max_stride);
        self.spare_round_count = if stride < self.proposed_stride {
            self.spare_round_count + 1
        } else {
            0
        };
        if stride > self.proposed_stride || self.spare_round_count >= RECOVERY_ROUND_COUNT {
            self.proposed_stride = stride;
        }
        tracing::debug!(
            local_share,
            far_share,
            self.proposed_stride,
            "demand predicted"
        );
    }

    /// Returns the median of the node's proposal and the neighbours' `proposals`.
    pub fn agree_on_stride(&self, proposals: impl Iterator<Item = u64>) -> u64 {
        let strides = proposals.chain([self.proposed_stride]).collect();
        find_percentile(strides, 49).map_or(1, |stride| stride.clamp(1, MAX_STRIDE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the proposal after `round_count` disturbed rounds of a fleet whose forwarders take 5% each.
    fn run_rounds(
        thinning: &mut Thinning,
        round_count: usize,
        uplink_share: f64,
        forwarder_count: usize,
        frame_loss: f64,
    ) -> u64 {
        let demand = Demand {
            uplink_share,
            forwarder_share: 0.05,
            forwarder_count,
        };
        (0..round_count).for_each(|_| thinning.update(demand, Some(frame_loss), true));
        thinning.proposed_stride
    }

    #[test]
    fn the_stride_is_the_least_that_fits_and_saves_enough() {
        for (uplink_share, forwarder_count, frame_loss, expected) in [
            (0.3, 10, 0.4, 1),
            (0.3, 10, 0.9, 1),
            (0.5, 10, 0.4, 2),
            (0.5, 10, 0.1, 1),
            (0.2, 30, 0.4, 3),
            (0.3, 200, 0.4, MAX_STRIDE),
            // No stride helps where the uplinks alone fill the channel.
            (1.5, 4, 0.4, 1),
        ] {
            let stride = run_rounds(
                &mut Thinning::default(),
                10,
                uplink_share,
                forwarder_count,
                frame_loss,
            );
            assert_eq!(
                stride, expected,
                "{uplink_share}, {forwarder_count}, {frame_loss}"
            );
        }
    }

    #[test]
    fn thinning_ends_only_below_the_load_at_which_it_began() {
        let mut thinning = Thinning::default();
        let strides =
            [0.32, 0.5, 0.32, 0.2].map(|share| run_rounds(&mut thinning, 10, share, 10, 0.4));
        assert_eq!(strides, [1, 2, 2, 1]);
    }

    #[test]
    fn neither_a_brief_large_forwarder_set_nor_a_prediction_alone_starts_thinning() {
        let mut thinning = Thinning::default();
        run_rounds(&mut thinning, 10, 0.3, 8, 0.4);
        assert_eq!(
            run_rounds(&mut thinning, THINNING_ROUND_COUNT - 1, 0.3, 20, 0.4),
            1
        );
        let demand = Demand {
            uplink_share: 0.3,
            forwarder_share: 0.05,
            forwarder_count: 20,
        };
        thinning.update(demand, Some(0.4), false);
        assert_eq!(thinning.proposed_stride, 1);
        assert_eq!(run_rounds(&mut thinning, 1, 0.3, 20, 0.4), 3);
    }

    #[test]
    fn a_minority_of_neighbours_does_not_change_the_stride() {
        let thinning = Thinning::default();
        assert_eq!(thinning.agree_on_stride([1, 1, 8, 8].into_iter()), 1);
        assert_eq!(thinning.agree_on_stride([2, 2, 2, 1].into_iter()), 2);
        assert_eq!(thinning.agree_on_stride([99, 99].into_iter()), MAX_STRIDE);
    }
}
