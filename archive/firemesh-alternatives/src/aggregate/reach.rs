//! Learns how far this node hears, so that it can change relay before the link breaks.
//!
//! The estimate is only a hint. Terrain and floods distort it, and then the node finds out
//! by silence as usual.

use std::time::Duration;

use firemesh_types::{Fix, Monotonic, UnitId, UnitKind, VELOCITY_STEPS_PER_MPS};

use super::context::{Context, ms};
use super::survey::{Survey, compute_distance_m, get_fix, get_head_slot};

const SAMPLE_INTERVAL: Duration = ms(1000);
/// Old samples lose their weight at this rate, because the terrain changes as the node moves.
const DRIFT_M_PER_SAMPLE: f64 = 1.0;
/// The range is known when the nearest unheard unit is at most this much farther than the farthest heard.
const MAX_UNCERTAINTY: f64 = 0.06;
/// A unit must have been unheard for three turns or so.
const UNHEARD_SPAN: Duration = ms(3500);
/// Time to get another relay, and the age of the positions.
const LOOK_AHEAD_S: f64 = 4.0;
/// The farthest sample is too far by what its unit moved since it was heard.
const MARGIN_M: f64 = 60.0;
const MAX_POSITION_AGE_MS: i64 = 6000;

#[derive(Default)]
pub struct Reach {
    /// For crews and for drones.
    brackets: [Bracket; 2],
    next_sample_at: Monotonic,
}

/// The range lies between the two distances.
#[derive(Clone, Copy)]
struct Bracket {
    heard_m: f64,
    unheard_m: f64,
}

impl Default for Bracket {
    fn default() -> Self {
        Self {
            heard_m: 0.0,
            unheard_m: f64::INFINITY,
        }
    }
}

impl Bracket {
    /// Takes each unit's distance and whether it was heard, and returns the gap that separates
    /// them with the fewest exceptions. Replays make a few far units heard.
    fn fit(samples: &mut [(f64, bool)]) -> Self {
        samples.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
        let (mut score, mut best_score, mut heard_count) = (0, 0, 0);
        for (index, (_, is_heard)) in samples.iter().enumerate() {
            score += if *is_heard { 1 } else { -1 };
            if score > best_score {
                (best_score, heard_count) = (score, index + 1);
            }
        }
        let (heard, unheard) = samples.split_at(heard_count);
        Self {
            heard_m: heard.last().map_or(0.0, |sample| sample.0),
            unheard_m: unheard.first().map_or(f64::INFINITY, |sample| sample.0),
        }
    }

    /// Keeps the tighter bounds, unless they contradict each other.
    fn narrow(&mut self, newest: Self) {
        self.heard_m = newest.heard_m.max(self.heard_m - DRIFT_M_PER_SAMPLE);
        self.unheard_m = newest.unheard_m.min(self.unheard_m + DRIFT_M_PER_SAMPLE);
        if self.unheard_m < self.heard_m - 2.0 * MARGIN_M {
            *self = newest;
        }
    }
}

impl Reach {
    pub fn poll(&mut self, context: &mut Context, survey: &Survey) {
        let now = context.time.now;
        if now < self.next_sample_at
            || survey.is_flooded
            || context.get_listening_time() < UNHEARD_SPAN
        {
            return;
        }
        self.next_sample_at = context.draw_time(SAMPLE_INTERVAL);
        let mut samples = [Vec::new(), Vec::new()];
        for unit in survey.live.ones().map(|index| UnitId(index as u16)) {
            let silence = (survey.get_overheard_at(unit)).map_or(Duration::MAX, |at| now - at);
            if !(SAMPLE_INTERVAL..UNHEARD_SPAN).contains(&silence)
                && unit != context.get_own_unit()
                && let Some(index) = get_kind_index(context, unit)
                && let Some(distance_m) = compute_distance_m(context, unit)
            {
                samples[index].push((distance_m, silence < SAMPLE_INTERVAL));
            }
        }
        for (bracket, samples) in self.brackets.iter_mut().zip(&mut samples) {
            bracket.narrow(Bracket::fit(samples));
        }
    }

    /// Returns whether `unit` is well beyond the distance from which on most units are unheard.
    pub fn is_beyond(&self, context: &Context, unit: UnitId) -> bool {
        // An isolated node's positions of others age while they approach.
        let age_ms = context.compute_age_ms(get_head_slot(&context.replica.chains, unit));
        age_ms < MAX_POSITION_AGE_MS
            && (get_kind_index(context, unit).zip(compute_distance_m(context, unit))).is_some_and(
                |(index, distance_m)| {
                    let Bracket { heard_m, unheard_m } = self.brackets[index];
                    heard_m > 0.0 && distance_m > unheard_m.max(heard_m) + 3.0 * MARGIN_M
                },
            )
    }

    /// Returns whether `unit` is about to move out of range.
    pub fn is_leaving(&self, context: &Context, unit: UnitId) -> bool {
        let check = || {
            let Bracket { heard_m, unheard_m } = self.brackets[get_kind_index(context, unit)?];
            let (own_fix, fix) = (context.replica.own_log.get_fix()?, get_fix(context, unit)?);
            let offset_m = own_fix.compute_offset_m(&fix);
            let (own_velocity, velocity) = (get_velocity_mps(own_fix), get_velocity_mps(&fix));
            let [north_m, east_m] = std::array::from_fn(|axis| {
                offset_m[axis] + (velocity[axis] - own_velocity[axis]) * LOOK_AHEAD_S
            });
            let later_m = north_m.hypot(east_m);
            Some(
                unheard_m < heard_m * (1.0 + MAX_UNCERTAINTY)
                    && later_m > heard_m.min(unheard_m) - MARGIN_M
                    && later_m > offset_m[0].hypot(offset_m[1]) + 1.0,
            )
        };
        check().unwrap_or(false)
    }
}

fn get_kind_index(context: &Context, unit: UnitId) -> Option<usize> {
    Some(usize::from(
        context.replica.directory.get_current(unit)?.kind == UnitKind::Drone,
    ))
}

fn get_velocity_mps(fix: &Fix) -> [f64; 2] {
    fix.ground_velocity
        .unwrap_or_default()
        .map(|steps| f64::from(steps) / VELOCITY_STEPS_PER_MPS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::test_node::{TestNode, TestUnit};

    /// Returns whether a crew at `east_m` is leaving, where another is heard at 1480 m and a third unheard at `unheard_m`.
    fn check_leaving(east_m: f64, east_mps: f64, unheard_m: f64, is_flooded: bool) -> bool {
        let mut node = TestNode::new(vec![
            TestUnit::new_crew(0.0),
            TestUnit {
                east_mps,
                ..TestUnit::new_crew(east_m)
            },
            TestUnit::new_crew(-1480.0),
            TestUnit {
                is_in_range: false,
                ..TestUnit::new_crew(unheard_m)
            },
        ]);
        node.survey.is_flooded = is_flooded;
        let mut reach = Reach::default();
        node.run_for(UNHEARD_SPAN + SAMPLE_INTERVAL, |node| {
            reach.poll(&mut node.context, &node.survey)
        });
        reach.is_leaving(&node.context, UnitId(1))
    }

    #[test]
    fn only_a_unit_that_moves_outward_near_the_range_is_leaving() {
        assert!(check_leaving(1400.0, 12.0, 1520.0, false));
        for (east_m, east_mps) in [(1450.0, 0.0), (1475.0, -12.0), (1200.0, 12.0)] {
            assert!(
                !check_leaving(east_m, east_mps, 1520.0, false),
                "{east_m} m at {east_mps} m/s"
            );
        }
    }

    #[test]
    fn a_replayed_far_unit_does_not_extend_the_range() {
        let mut samples = [
            (900.0, true),
            (1400.0, true),
            (1600.0, false),
            (2000.0, false),
            (5000.0, true),
            (6000.0, false),
        ];
        let Bracket { heard_m, unheard_m } = Bracket::fit(&mut samples);
        assert_eq!((heard_m, unheard_m), (1400.0, 1600.0));
    }

    #[test]
    fn no_unit_is_leaving_while_the_range_is_uncertain() {
        assert!(!check_leaving(1400.0, 12.0, 2000.0, false));
    }

    #[test]
    fn an_obstructed_near_unit_does_not_shorten_the_range() {
        assert!(!check_leaving(600.0, 12.0, 500.0, false));
    }

    #[test]
    fn names_overheard_during_a_flood_are_not_sampled() {
        assert!(!check_leaving(1400.0, 12.0, 1520.0, true));
    }
}
