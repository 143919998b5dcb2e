//! The node's view of how current its picture is, and of how crowded its surroundings are.

use std::time::Duration;

use firemesh_log::Incident;
use firemesh_types::{Fix, MAX_UNIT_COUNT, Monotonic, Slot, UnitId, UnitKind};
use fixedbitset::FixedBitSet;

use super::context::{Context, ms};
use super::crowd::Crowd;
use super::intake::Intake;
use super::wire::announce::Digest;
use super::wire::header::compute_mac;
use crate::chains::Chains;
use firemesh_proto::common::budget::Budget;

const SURVEY_INTERVAL: Duration = ms(40);
const CENSUS_INTERVAL: Duration = ms(500);
/// A unit is overdue this long after its next signature should have arrived.
const ARRIVAL_SLACK: Duration = ms(400);
/// Or when its head is this much older than one period, which exposes a relay that adds delay.
const TRANSIT_SLACK: Duration = ms(1300);
/// How far from overdue a unit must be before the node offers it to others.
const FRESH_MARGIN: Duration = ms(300);
/// How long a unit must be back before it is offered: its update may still be on its way.
const RECOVERY_MARGIN: Duration = ms(350);
/// One lost uplink makes a unit overdue for less than this.
const SINGLE_LOSS_SPAN: Duration = ms(200);
/// A change of relay makes it overdue for less than this.
const ABSENCE_SPAN: Duration = ms(1200);
/// A unit that stays overdue this long is probably gone, and is no longer searched for quickly.
const SEARCH_SPAN: Duration = ms(3500);
const MAX_SEARCH_S: f64 = 7.0;
const SEARCH_DUTY: f64 = 0.05;
/// The same where every slot is signed. There, each jamming burst makes every unit overdue.
const EVERY_SLOT_SEARCH_DUTY: f64 = 0.35;
/// A search that has spent its budget resumes with this much, because its first rounds find nothing.
const MIN_SEARCH_S: f64 = 1.5;
/// A head is silent when it is this old. Updates in transit are younger.
const SILENCE_MS: u64 = 4000;
const CROWD_SIZE: usize = 20;
const CROWD_SPAN: Duration = ms(200);

const NEIGHBOURS_PER_REQUESTER: usize = 40;
const MAX_REQUESTER_COUNT: usize = 12;
const NEIGHBOUR_TIMEOUT: Duration = ms(3000);
/// Drones this close get each other's updates with the least delay.
const NEAR_DRONE_DISTANCE_M: f64 = 1200.0;

#[derive(Default)]
pub struct Survey {
    /// The units that are not overdue.
    pub live: FixedBitSet,
    /// The units with an update that waits for its signature check. They count as live, so that
    /// a slow processor does not look like a failed relay.
    pub pending: FixedBitSet,
    /// The live units that a neighbour should have too.
    pub fresh: FixedBitSet,
    /// Units have recently become overdue, in a way that a lost uplink does not explain.
    pub is_missing_units: bool,
    /// One of those units, and since when some have been missing.
    pub missing: Option<(UnitId, Monotonic)>,
    /// A large part of the fleet has recently become overdue.
    pub is_starved: bool,
    pub is_flooded: bool,
    /// When a neighbour was last heard to ask for more than repair.
    pub pull_heard_at: Monotonic,
    /// The overdue units that have been overheard since their last update arrived.
    pub unheard_neighbours: FixedBitSet,
    /// The relays in range, working or not. A search cannot bring what they withhold of themselves.
    pub known_relays: Vec<UnitId>,
    /// Counts of overheard senders. They are hints: a flooder can raise them.
    pub crew_neighbour_count: usize,
    pub drone_neighbour_count: usize,
    pub near_drones: Vec<UnitId>,

    overheard_at: Vec<Option<Monotonic>>,
    overdue_at: Vec<Monotonic>,
    /// When each unit was last overdue for longer than a change of relay explains.
    absent_at: Vec<Monotonic>,
    /// Seconds for which each unit may still count as missing. A rogue can come and go for ever.
    search_budgets: Vec<Budget>,
    paused_searches: FixedBitSet,
    surveyed_at: Monotonic,

    callers: FixedBitSet,
    joiners: Crowd,
    requesters: Crowd,
    nack_senders: Crowd,
    next_survey_at: Monotonic,
    next_census_at: Monotonic,
}

impl Survey {
    /// `is_caller` is true for a call for a relay.
    pub fn note_overheard(&mut self, now: Monotonic, unit: UnitId, is_caller: bool) {
        if let Some(overheard_at) = self.overheard_at.get_mut(unit.to_index()) {
            *overheard_at = Some(now);
            self.callers.set(unit.to_index(), is_caller);
        }
    }

    pub fn note_overheard_directly(&mut self, now: Monotonic, unit: UnitId) {
        self.note_overheard(now, unit, self.is_calling(unit));
    }

    /// `has_requests` is true for a pull that asks for more than repair.
    pub fn note_pull(&mut self, now: Monotonic, unit: UnitId, has_requests: bool) {
        if has_requests {
            self.pull_heard_at = now;
            self.requesters.add_sender(now, unit);
        } else {
            self.nack_senders.add_sender(now, unit);
        }
    }

    /// Returns whether so many neighbours are asking that more requests would only take airtime from the answers.
    pub fn is_crowd_requesting(&self, now: Monotonic) -> bool {
        self.requesters.count_senders(now, CROWD_SPAN) > 2 * self.compute_crowd_size()
    }

    /// The same for repair, which is asked for much more often.
    pub fn is_crowd_nacking(&self, now: Monotonic) -> bool {
        self.nack_senders.count_senders(now, CROWD_SPAN / 2) > 1 + self.compute_crowd_size()
    }

    fn compute_crowd_size(&self) -> usize {
        1 + ((self.crew_neighbour_count + self.drone_neighbour_count) / NEIGHBOURS_PER_REQUESTER)
            .min(MAX_REQUESTER_COUNT)
    }

    pub fn note_joiner(&mut self, now: Monotonic, unit: UnitId) {
        self.joiners.add_sender(now, unit);
    }

    /// Returns whether so many neighbours are changing relay that one must have failed.
    pub fn is_crowd_joining(&self, now: Monotonic) -> bool {
        self.count_joiners(now, CROWD_SPAN) > CROWD_SIZE
    }

    /// Counts the neighbours that have changed relay within `span`.
    pub fn count_joiners(&self, now: Monotonic, span: Duration) -> usize {
        self.joiners.count_senders(now, span)
    }

    /// Returns the units that were overheard in their last two turns.
    pub fn iter_neighbours(&self, context: &Context) -> impl Iterator<Item = UnitId> {
        let (now, span) = (context.time.now, 2 * context.period + ms(500));
        (0..)
            .map(UnitId)
            .zip(&self.overheard_at)
            .filter(move |(_, at)| at.is_some_and(|at| now - at < span))
            .map(|(unit, _)| unit)
    }

    pub fn get_overheard_at(&self, unit: UnitId) -> Option<Monotonic> {
        *self.overheard_at.get(unit.to_index())?
    }

    pub fn has_unheard_neighbour(&self) -> bool {
        !self.unheard_neighbours.is_clear()
    }

    /// Returns whether the unit's updates have arrived without a gap for `span`.
    pub fn is_in_contact(&self, now: Monotonic, unit: UnitId, span: Duration) -> bool {
        self.live.contains(unit.to_index()) && now - self.absent_at[unit.to_index()] > span
    }

    pub fn is_calling(&self, unit: UnitId) -> bool {
        self.callers.contains(unit.to_index())
    }

    /// Counts the neighbours whose last frame was a call for a relay.
    pub fn count_callers(&self, now: Monotonic) -> usize {
        self.callers
            .ones()
            .filter(|index| {
                self.overheard_at[*index].is_some_and(|at| now - at < NEIGHBOUR_TIMEOUT)
            })
            .count()
    }

    /// Returns the recent senders. It is a hint: a flooder can add to them.
    pub fn iter_overheard(&self, now: Monotonic) -> impl Iterator<Item = UnitId> {
        ((0..).map(UnitId).zip(&self.overheard_at))
            .filter(move |(_, at)| at.is_some_and(|at| now - at < NEIGHBOUR_TIMEOUT))
            .map(|(unit, _)| unit)
    }

    /// Makes the next `refresh` take newly accepted updates into account.
    pub fn invalidate(&mut self) {
        self.next_survey_at = Monotonic::default();
    }

    pub fn refresh(&mut self, context: &Context, intake: &Intake) {
        let now = context.time.now;
        if now >= self.next_survey_at {
            self.next_survey_at = now + SURVEY_INTERVAL;
            intake.list_pending(&mut self.pending);
            self.survey_heads(context);
        }
        if now >= self.next_census_at {
            self.next_census_at = now + CENSUS_INTERVAL;
            self.count_neighbours(context);
            self.find_near_drones(context);
        }
    }

    pub fn make_digest(&self, context: &Context) -> Digest {
        Digest {
            live: self.live.clone(),
            silent_age: compute_silent_age(context, context.time.slot),
            records: context.replica.records.get_digest(),
        }
    }

    fn survey_heads(&mut self, context: &Context) {
        let (replica, time) = (&context.replica, context.time);
        let unit_count = replica.directory.get_unit_count();
        self.overheard_at.resize(unit_count, None);
        self.overdue_at.resize(unit_count, Monotonic::default());
        self.absent_at.resize(unit_count, time.now);
        self.callers.grow(unit_count);
        self.paused_searches.grow(unit_count);
        let duty = if context.schedule.cadence == 1 {
            EVERY_SLOT_SEARCH_DUTY
        } else {
            SEARCH_DUTY
        };
        (self.search_budgets).resize(unit_count, Budget::new(duty, MAX_SEARCH_S));
        let elapsed = (time.now - std::mem::replace(&mut self.surveyed_at, time.now))
            .min(2 * SURVEY_INTERVAL);
        for set in [
            &mut self.live,
            &mut self.fresh,
            &mut self.unheard_neighbours,
        ] {
            set.clear();
            set.grow(unit_count);
        }
        let to_ms = |duration: Duration| duration.as_millis() as i64;
        let (schedule, slot_ms) = (context.schedule, i64::from(replica.get_incident().slot_ms));
        let (mut overdue_count, mut has_long_overdue) = (0, false);
        let mut missing_unit = None;

        let settled_before = time.now.saturating_sub(RECOVERY_MARGIN).micros;
        let allowance_ms = to_ms(schedule.jitter_allowance);
        for unit in replica.directory.iter_current() {
            let overdue_ms = replica.chains.get_head(unit).map_or(i64::MAX, |head| {
                let waited_ms =
                    (time.now.micros.saturating_sub(head.received_at.micros) / 1000) as i64;
                let age_ms = time.unix_ms - replica.get_incident().to_start_ms(head.slot);
                // One long run is a catch-up, and two are a raised cadence.
                let period_ms = i64::from(
                    head.run_length
                        .min(head.previous_run_length)
                        .clamp(schedule.cadence, schedule.max_cadence),
                ) * slot_ms;
                (waited_ms - to_ms(ARRIVAL_SLACK)).max(age_ms - to_ms(TRANSIT_SLACK))
                    - period_ms
                    - allowance_ms
            });
            if overdue_ms <= 0 {
                self.live.insert(unit.to_index());
                self.paused_searches.remove(unit.to_index());
                let has_settled = self.overdue_at[unit.to_index()].micros < settled_before;
                self.fresh.set(
                    unit.to_index(),
                    has_settled && overdue_ms <= -to_ms(FRESH_MARGIN),
                );
                continue;
            }
            self.overdue_at[unit.to_index()] = time.now;
            if self.pending.contains(unit.to_index()) {
                self.live.insert(unit.to_index());
                continue;
            }
            if context.get_unmarked(unit).is_none() {
                // Nothing is promised for a marked key, which could keep every node searching.
                continue;
            }
            let is_long_overdue = overdue_ms > to_ms(SINGLE_LOSS_SPAN);
            if overdue_ms > to_ms(ABSENCE_SPAN) {
                self.absent_at[unit.to_index()] = time.now;
            }
            let is_overheard = self.overheard_at[unit.to_index()].is_some_and(|at| {
                let silence = time.now - at;
                silence < context.period * 2
                    && to_ms(silence).saturating_sub(overdue_ms) < to_ms(context.period)
            }) && !self.known_relays.contains(&unit);
            let is_sought = overdue_ms < to_ms(SEARCH_SPAN) || is_overheard;
            if !is_sought || !self.charge_search(time.now, unit, elapsed) {
                continue;
            }
            if overdue_ms < to_ms(SEARCH_SPAN) {
                overdue_count += 1;
                missing_unit = missing_unit.max(Some((overdue_ms, unit)));
                has_long_overdue |= is_long_overdue;
            }
            self.unheard_neighbours
                .set(unit.to_index(), is_long_overdue && is_overheard);
        }

        self.is_missing_units = has_long_overdue || overdue_count > 3 + unit_count / 50;
        self.is_starved = overdue_count > 2 + self.live.count_ones(..) / 4;
        let since = self.missing.map_or(time.now, |(_, since)| since);
        self.missing = missing_unit
            .filter(|_| self.is_missing_units)
            .map(|(_, unit)| (unit, since));
    }

    /// Returns whether the unit's budget allows the search to go on.
    fn charge_search(&mut self, now: Monotonic, unit: UnitId, elapsed: Duration) -> bool {
        let budget = &mut self.search_budgets[unit.to_index()];
        let is_allowed = budget.has_balance(now)
            && (!self.paused_searches.contains(unit.to_index())
                || budget.get_spent() < MAX_SEARCH_S - MIN_SEARCH_S);
        self.paused_searches.set(unit.to_index(), !is_allowed);
        if is_allowed {
            budget.charge(elapsed.as_secs_f64());
        }
        is_allowed
    }

    fn count_neighbours(&mut self, context: &Context) {
        (self.crew_neighbour_count, self.drone_neighbour_count) = (0, 0);
        // Until it has listened for a while, the node assumes that the whole roster is in range.
        let is_new = context.get_listening_time() < NEIGHBOUR_TIMEOUT;
        for (unit, overheard_at) in (0..).map(UnitId).zip(&self.overheard_at) {
            if is_new || overheard_at.is_some_and(|at| context.time.now - at < NEIGHBOUR_TIMEOUT) {
                match context
                    .replica
                    .directory
                    .get_current(unit)
                    .map(|certificate| certificate.kind)
                {
                    Some(UnitKind::Crew) => self.crew_neighbour_count += 1,
                    Some(UnitKind::Drone) => self.drone_neighbour_count += 1,
                    None => {}
                }
            }
        }
    }

    fn find_near_drones(&mut self, context: &Context) {
        self.near_drones.clear();
        if context.replica.identity.certificate.kind != UnitKind::Drone {
            return;
        }
        let is_near_drone = |unit: &UnitId| {
            *unit != context.get_own_unit()
                && self.overheard_at[unit.to_index()].is_some()
                && context
                    .replica
                    .directory
                    .get_current(*unit)
                    .is_some_and(|certificate| certificate.kind == UnitKind::Drone)
                && compute_distance_m(context, *unit)
                    .is_some_and(|distance_m| distance_m < NEAR_DRONE_DISTANCE_M)
        };
        self.near_drones = self
            .live
            .ones()
            .map(|index| UnitId(index as u16))
            .filter(is_near_drone)
            .collect();
    }
}

/// Returns the distance from this node to the unit's newest position.
pub fn compute_distance_m(context: &Context, unit: UnitId) -> Option<f64> {
    Some(
        context
            .replica
            .own_log
            .get_fix()?
            .compute_distance_m(&get_fix(context, unit)?),
    )
}

pub fn get_fix(context: &Context, unit: UnitId) -> Option<Fix> {
    context
        .replica
        .chains
        .get_newest(unit)?
        .get_update()
        .update()
        .report
        .fix
}

/// Returns the first slot whose heads do not count as silent at `slot`.
pub fn get_silence_cutoff(context: &Context, slot: Slot) -> Slot {
    slot.saturating_sub(SILENCE_MS.div_ceil(context.replica.get_incident().slot_ms.into()))
}

/// Returns the slot of the unit's head, or 0 if it has none.
pub fn get_head_slot(chains: &Chains, unit: UnitId) -> Slot {
    chains.get_head(unit).map_or(0, |head| head.slot)
}

/// Each unit's weight in [`compute_silent_age`], less 1.
pub struct SilentWeights(Box<[u8]>);

impl SilentWeights {
    pub fn new(incident: &Incident) -> Self {
        let compute_weight = |index| compute_mac(&incident.id, index as u64, &[]) as u8;
        Self((0..MAX_UNIT_COUNT).map(compute_weight).collect())
    }
}

/// See [`Digest::silent_age`].
pub fn compute_silent_age(context: &Context, slot: Slot) -> u64 {
    let (replica, cutoff) = (&context.replica, get_silence_cutoff(context, slot));
    (replica.directory.iter_current())
        .map(|unit| (unit, get_head_slot(&replica.chains, unit)))
        .filter(|(_, head_slot)| *head_slot < cutoff)
        .map(|(unit, head_slot)| weigh_silent_age(context, slot, unit, head_slot))
        .sum()
}

/// Returns one unit's part of the silent age. The weights keep differences in two units from cancelling.
pub fn weigh_silent_age(context: &Context, slot: Slot, unit: UnitId, head_slot: Slot) -> u64 {
    const MAX_AGE_SLOTS: Slot = 1 << 24;
    let age = get_silence_cutoff(context, slot).saturating_sub(head_slot);
    age.min(MAX_AGE_SLOTS) * (1 + u64::from(context.silent_weights.0[unit.to_index()]))
}
