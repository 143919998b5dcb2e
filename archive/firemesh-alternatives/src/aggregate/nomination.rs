//! Chooses which neighbours a node in need asks to become relays.
//!
//! All followers of a lost relay name the neighbour nearest to it, so one relay replaces it and
//! covers about the same area. Positions are only a hint: the choice moves on while nobody
//! answers, and any other neighbour may volunteer.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, UnitKind};

use super::context::{Context, ms};
use super::peers::Peers;
use super::survey::{Survey, compute_distance_m, get_fix};

/// Time for a nominee to hear one of several announces and to be heard in turn.
const TURN: Duration = ms(220);
/// A nominee within this share of the range is unlikely to drift out of it soon.
const RANGE_MARGIN: f64 = 0.9;
const EDGE_SHARE: f64 = 0.95;
const SILENCE_DELAY: Duration = ms(450);
const MAX_RANK: usize = 12;

/// Returns the neighbours that seem to have a relay in the part of the mesh that this node lacks.
/// In a large fleet they are more often the followers of a failed relay, which has a successor.
pub fn iter_border_nominees(context: &Context, survey: &Survey) -> impl Iterator<Item = UnitId> {
    (survey
        .unheard_neighbours
        .ones()
        .map(|index| UnitId(index as u16)))
    .filter(|unit| context.schedule.cadence == 1 && !survey.is_flooded && !survey.is_calling(*unit))
}

/// Returns one nominee at first and two later. `target` is the relay to replace, or
/// the unit whose updates are missing.
pub fn choose_nominees(
    context: &Context,
    peers: &Peers,
    survey: &Survey,
    target: Option<UnitId>,
    since: Monotonic,
    is_call: bool,
) -> Vec<UnitId> {
    let (now, directory) = (context.time.now, &context.replica.directory);
    let get_kind = |unit| {
        directory
            .get_current(unit)
            .map(|certificate| certificate.kind)
    };
    let fixes = context
        .replica
        .own_log
        .get_fix()
        .zip(target.and_then(|unit| get_fix(context, unit)));
    let is_like_target = |unit| get_kind(unit) == target.and_then(get_kind);
    let target_distance_m = fixes.map_or(0.0, |(own_fix, target_fix)| {
        own_fix.compute_distance_m(&target_fix)
    });
    // Replays make far units overheard.
    let iter_neighbours =
        || (survey.iter_neighbours(context)).filter(|unit| !peers.reach.is_beyond(context, *unit));
    let reach_m = iter_neighbours()
        .filter(|unit| is_like_target(*unit))
        .filter_map(|unit| compute_distance_m(context, unit))
        .fold(0.0, f64::max);
    // A relay at the edge of the range has probably drifted out of it, and so will its neighbours.
    // A flooder can fake overheard names, but not a signed position nearer than the target's.
    let is_at_edge = target_distance_m > reach_m * EDGE_SHARE || survey.is_flooded;
    let rank = |unit: UnitId| {
        let hint = fixes
            .zip(get_fix(context, unit))
            .map(|((own_fix, target_fix), fix)| {
                let limit_m = if is_at_edge || !is_like_target(unit) {
                    target_distance_m.min(reach_m.max(1.0))
                } else {
                    reach_m
                };
                (
                    own_fix.compute_distance_m(&fix) > limit_m * RANGE_MARGIN,
                    target_fix.compute_distance_m(&fix) as u64,
                )
            });
        (
            // Whatever took the relay may have taken its neighbours too.
            now - since > SILENCE_DELAY
                && survey
                    .get_overheard_at(unit)
                    .is_none_or(|at| now - at > SILENCE_DELAY + context.period / 2 && at < since),
            get_kind(unit) != Some(UnitKind::Drone),
            hint.is_none(),
            hint,
            unit,
        )
    };
    let is_eligible = |unit: &UnitId| {
        Some(*unit) != target
            && !peers.heard.contains_key(unit)
            && !peers.is_suspended(now, *unit)
            && !peers.is_ignored(now, *unit)
            && context.get_unmarked(*unit).is_some()
    };
    let mut candidates: Vec<_> = iter_neighbours().filter(is_eligible).collect();
    // A neighbour whose updates do not arrive belongs to the part of the mesh that this node lacks.
    let is_overdue = |unit: &UnitId| !survey.live.contains(unit.to_index());
    let border: Vec<_> = iter_border_nominees(context, survey)
        .filter(|unit| candidates.contains(unit))
        .collect();
    // Every third turn goes to the rest, in case the overheard frames are replays.
    let turn_index = (now - since).div_duration_f64(TURN) as usize;
    if !is_call && !border.is_empty() && turn_index % 3 != 2 {
        candidates = border;
    } else if target.is_none() && candidates.iter().any(is_overdue) {
        candidates.retain(is_overdue);
    }
    let mut ranks: Vec<_> = candidates.into_iter().map(rank).collect();
    ranks.sort_unstable();
    ranks.truncate(MAX_RANK);
    let indexes = if fixes.is_some() {
        (2 * turn_index).saturating_sub(1)..=2 * turn_index
    } else {
        turn_index..=turn_index
    };
    let mut nominees: Vec<_> = indexes
        .filter_map(|index| Some(ranks.get(index % ranks.len().max(1))?.4))
        .collect();
    nominees.sort_unstable();
    nominees.dedup();
    nominees
}
