//! When jamming breaks a node's links. Loss depends on the receiver alone, and a link needs both
//! directions, so a node that cannot hear has no link.

use crate::interval::{FOREVER, IntervalSet, MILLISECOND, Window};
use crate::link::{LinkRule, compute_squared_distance};
use crate::record::{HarnessMicros, Jammer, JammerPattern, TruthEvent};
use crate::world::World;

const MAX_NOMINAL_LOSS: f64 = 0.4001;
const MAX_BURST_MICROS: i64 = 500 * MILLISECOND;

/// The times at which one node's links are broken, by cause.
pub struct Jamming {
    excess_loss: IntervalSet,
    long_bursts: IntervalSet,
    keyed: IntervalSet,
}

impl Jamming {
    pub fn compute(world: &World, node_index: usize) -> Self {
        let mut losses = Vec::new();
        let (mut long_bursts, mut keyed) = (Vec::new(), Vec::new());
        for (jammer_index, jammer) in world.header.jammers.iter().enumerate() {
            let coverage = compute_coverage(world, jammer, node_index);
            if jammer.pattern == JammerPattern::Keyed {
                keyed.extend(
                    coverage
                        .subtract(&list_other_key_times(world, jammer_index, node_index))
                        .iter(),
                );
            } else {
                let bursts = list_long_bursts(world, jammer);
                long_bursts.extend(bursts.subtract(&bursts.subtract(&coverage)).iter());
                losses.push((coverage, jammer.loss));
            }
        }
        Self {
            excess_loss: list_excess_loss(world.header.fading_loss, &losses),
            long_bursts: long_bursts.into_iter().collect(),
            keyed: keyed.into_iter().collect(),
        }
    }

    pub fn breaks_links(&self, window: Window, rule: LinkRule) -> bool {
        self.long_bursts.overlaps(window)
            || rule != LinkRule::AnyLoss && self.excess_loss.overlaps(window)
            || rule != LinkRule::IgnoreKeyed && self.keyed.overlaps(window)
    }

    /// Returns the times at which a cause ends.
    pub fn list_ends(&self) -> impl Iterator<Item = HarnessMicros> {
        [&self.excess_loss, &self.long_bursts, &self.keyed]
            .into_iter()
            .flat_map(IntervalSet::iter)
            .map(|(_, end)| end)
    }
}

/// Returns the times at which the jammer is on and the node is inside its radius.
fn compute_coverage(world: &World, jammer: &Jammer, node_index: usize) -> IntervalSet {
    let start = world.to_time(jammer.start_s);
    let end = jammer.end_s.map_or(FOREVER, |end_s| world.to_time(end_s));
    let Some(area) = jammer.area else {
        return IntervalSet::from_iter([(start, end)]);
    };
    let center = area.center_m.map(|axis| axis as f32);
    let samples = &world.position_samples;
    let sample_ends = samples
        .iter()
        .skip(1)
        .map(|&(time, _)| time)
        .chain([FOREVER]);
    samples
        .iter()
        .zip(sample_ends)
        .filter(|((_, positions), _)| {
            f64::from(compute_squared_distance(positions[node_index], center))
                <= area.radius_m.powi(2)
        })
        .map(|(&(sample_start, _), sample_end)| (sample_start.max(start), sample_end.min(end)))
        .collect()
}

fn list_long_bursts(world: &World, jammer: &Jammer) -> IntervalSet {
    let JammerPattern::Burst {
        period_ms,
        first_burst_s,
    } = jammer.pattern
    else {
        return IntervalSet::default();
    };
    let period = (period_ms.min(1e12) * 1e3).round() as i64;
    let length = (period as f64 * jammer.loss.min(1.0)).round() as i64;
    if period <= 0 || length <= MAX_BURST_MICROS {
        return IntervalSet::default();
    }
    let first_start = world.start - (world.start - world.to_time(first_burst_s)).rem_euclid(period);
    (first_start..=world.end)
        .step_by(period as usize)
        .map(|start| (start, start + length))
        .collect()
}

/// Returns the times at which the node's radio is on another key than the jammer's.
fn list_other_key_times(world: &World, jammer_index: usize, node_index: usize) -> IntervalSet {
    let jammer_key = world.events.iter().find_map(|(_, event)| match *event {
        TruthEvent::JammerKeyed {
            jammer_index: index,
            key,
        } if index as usize == jammer_index => Some(key),
        _ => None,
    });
    let hop_keys = &world.nodes[node_index].hop_keys;
    // A jammer whose key is not recorded holds the enrolment key.
    let jammer_key = jammer_key.or(hop_keys.first().map(|&(_, key)| key));
    let ends = hop_keys
        .iter()
        .skip(1)
        .map(|&(time, _)| time)
        .chain([FOREVER]);
    hop_keys
        .iter()
        .zip(ends)
        .filter(|&(&(_, key), _)| Some(key) != jammer_key)
        .map(|(&(start, _), end)| (start, end))
        .collect()
}

fn list_excess_loss(fading_loss: f64, losses: &[(IntervalSet, f64)]) -> IntervalSet {
    let mut boundaries = vec![0, FOREVER];
    boundaries.extend(
        losses
            .iter()
            .flat_map(|(coverage, _)| coverage.iter())
            .flat_map(<[i64; 2]>::from),
    );
    boundaries.sort_unstable();
    let is_excessive = |time| {
        let covering = losses
            .iter()
            .filter(|(coverage, _)| coverage.contains(time));
        1.0 - (1.0 - fading_loss) * covering.map(|(_, loss)| 1.0 - loss).product::<f64>()
            > MAX_NOMINAL_LOSS
    };
    boundaries
        .windows(2)
        .map(|pair| (pair[0], pair[1]))
        .filter(|&(start, _)| is_excessive(start))
        .collect()
}
