//! Chooses which neighbours a node in need asks to become relays.
//!
//! All followers of a lost relay name the neighbour nearest to it, so one relay replaces it and
//! covers about the same ground. Positions are only a hint: the choice moves on while nobody
//! answers, and any other neighbour may volunteer.

use std::time::Duration;

use firemesh_types::{Fix, Monotonic, UnitId, UnitKind};

use super::context::{Context, ms};
use super::peers::Peers;
use super::survey::{Survey, get_fix};

/// Time for a nominee to hear one of several announces and to be heard in turn.
const TURN: Duration = ms(220);
/// A nominee this much nearer than the lost relay is unlikely to drift out of range at once.
const RANGE_MARGIN: f64 = 0.97;
const MAX_RANK: usize = 12;

/// Returns one nominee at first and two later. `target` is the unit whose place is to be taken, or
/// whose updates are missing.
pub fn choose_nominees(
    context: &Context,
    peers: &Peers,
    survey: &Survey,
    target: UnitId,
    since: Monotonic,
) -> Vec<UnitId> {
    let now = context.time.now;
    let Some((own_fix, target_fix)) = context
        .replica
        .own_log
        .get_fix()
        .zip(get_fix(context, target))
    else {
        return Vec::new();
    };
    let directory = &context.replica.directory;
    let get_kind = |unit| {
        directory
            .get_current(unit)
            .map(|certificate| certificate.kind)
    };
    let target_distance_m = own_fix.compute_distance_m(&target_fix);
    let rank = |unit: UnitId, fix: Fix| {
        // A flooder can fake overheard names, but not a signed position nearer than the target's.
        let is_further = own_fix.compute_distance_m(&fix) > target_distance_m * RANGE_MARGIN;
        let is_doubtful = is_further && (survey.is_flooded || get_kind(target) != get_kind(unit));
        (
            get_kind(unit) != Some(UnitKind::Drone),
            is_doubtful,
            target_fix.compute_distance_m(&fix) as u64,
            unit,
        )
    };
    let is_eligible = |unit: &UnitId| {
        *unit != target
            && !peers.heard.contains_key(unit)
            && !peers.is_shunned(now, *unit)
            && !peers.is_ignored(now, *unit)
            && directory
                .get_current(*unit)
                .is_some_and(|certificate| directory.get_proof(certificate.key).is_none())
    };
    let mut ranks: Vec<_> = survey
        .iter_neighbours(context)
        .filter(is_eligible)
        .filter_map(|unit| Some(rank(unit, get_fix(context, unit)?)))
        .collect();
    ranks.sort_unstable();
    ranks.truncate(MAX_RANK);
    let turn_index = (now - since).div_duration_f64(TURN) as usize;
    let indexes = (2 * turn_index).saturating_sub(1)..=2 * turn_index;
    let mut nominees: Vec<_> = indexes
        .filter_map(|index| Some(ranks.get(index % ranks.len().max(1))?.3))
        .collect();
    nominees.sort_unstable();
    nominees.dedup();
    nominees
}
