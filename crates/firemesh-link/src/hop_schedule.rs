//! Which hop key the radio holds.
//!
//! Once a second every node visits the fallback key for a short window. The mesh carries on as
//! usual during it, and a node that missed a key change can reach the others. A node that hears
//! traffic only then is on a wrong key: it missed a change, or a jammer holds its key. It stays
//! on the fallback key, and tries its own key in several probe windows.
//!
//! A node that has just started may hold a key that a revoked device holds too. Hearing a peer on it
//! proves nothing, since that device may be the peer. So the key counts as unchecked until the node
//! has had one whole fallback window in which to ask for a newer one. It asks in further windows if
//! that one was silent, or if the mesh is not clearly on its key.
//!
//! A node without the mesh's time knows neither the windows nor which of its keys is in use. It
//! searches: it stays on the fallback key, and tries each of its keys in turn in the probe windows.

use std::collections::BTreeMap;

use firemesh_clock::TimeChange;
use firemesh_log::{Identity, ScheduledHopKey};
use firemesh_types::{HopKey, HopKeyChange, UnixMs};

use crate::Output;

const PERIOD_MS: i64 = 1000;
const WINDOW_MS: i64 = 120;
/// From the start of one window to the next. A jamming burst may cover two of the three probes.
const WINDOW_SPACING_MS: i64 = PERIOD_MS / 4;
/// Frames in the fallback windows below which silence elsewhere proves nothing, of any kind and authenticated.
const MIN_FRAME_COUNTS: [f32; 2] = [8.0, 5.0];
/// A wrong key shares a dwell now and then, but not this many in one window.
const MIN_PROBE_COUNT: u8 = 3;
const PROBE_SPACING_MS: i64 = 15;
/// How long a node without the mesh's time stays on the key that its wall clock selects.
const SEARCH_DELAY_MS: i64 = 1500;
/// Time for a key that arrives late to reach the other nodes on the old one, so that all change together.
const HANDOVER_MS: i64 = 1500;
/// Time for an answer that was sent at the end of a window to arrive.
const ANSWER_DELAY_MS: i64 = 30;
/// No window of the key check ends later than this after its start, so that a liar cannot make the
/// node's first updates late. At least two windows fit.
const MAX_CHECK_MS: i64 = 3200;

/// How far the node is with asking for a newer key after boot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum KeyCheck {
    /// Without the mesh's time, the node's fallback windows are not its neighbours'.
    WaitingForTime,
    Asking {
        /// Of the next window, and the limit for any.
        end_ms: UnixMs,
        max_end_ms: UnixMs,
    },
    Done,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    FallbackWindow,
    ProbeWindow,
    Other,
}

#[derive(Clone, Copy)]
struct PendingKey {
    key: ScheduledHopKey,
    /// Its activation time, or the end of its handover if that is later.
    due_ms: UnixMs,
}

pub struct HopSchedule {
    fallback_key: HopKey,
    key: HopKey,
    epoch: u32,
    /// The keys that are not in use yet, by epoch. Each is used in its turn, as at every other node.
    pending: BTreeMap<u32, PendingKey>,
    /// The keys that have been in use since a peer last confirmed the time, oldest first and the current
    /// one last. A change that only this node made, under a time that was ahead, can be undone.
    undo_keys: Vec<ScheduledHopKey>,
    /// The keys before `undo_keys`, oldest first.
    replaced_keys: Vec<ScheduledHopKey>,
    /// How far steps have moved the time ahead of the earliest that the node has kept.
    lead_ms: i64,
    /// The last poll's time.
    now_ms: UnixMs,
    loaded_key: Option<HopKey>,
    /// What the radio's current schedule was computed from.
    scheduled: Option<ScheduleInputs>,
    is_on_wrong_key: bool,
    key_check: KeyCheck,
    /// As `frame_counts`, since the key check began and without decay.
    check_counts: [FrameCounts; 2],
    /// True if frames have arrived on a key that the node lacks, since the key check began.
    has_heard_other_key: bool,
    /// The first poll's time.
    start_ms: Option<UnixMs>,
    /// The probe windows so far.
    probe_index: usize,
    phase: Phase,
    phase_end_ms: UnixMs,
    period_index: i64,
    /// How much earlier than by the node's time the windows begin: in this period, and from the next on.
    window_lead_ms: i64,
    next_window_lead_ms: i64,
    /// When frames on the own key last arrived in this probe window, and in how many dwells.
    probe_heard_ms: UnixMs,
    probe_count: u8,
    /// Of all frames, and of authenticated ones. Junk can mask the first, and the second are few.
    frame_counts: [FrameCounts; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct ScheduleInputs {
    period_index: i64,
    key: HopKey,
    /// From then on the key is not known in advance.
    end_ms: UnixMs,
}

/// Recently heard frames, decaying with each period.
#[derive(Clone, Copy, Default)]
struct FrameCounts {
    fallback: f32,
    /// The part of `fallback` from earlier periods.
    old_fallback: f32,
    own_key: f32,
}

impl HopSchedule {
    pub fn get_epoch(&self) -> u32 {
        self.epoch
    }

    pub fn is_in_fallback_window(&self) -> bool {
        self.phase == Phase::FallbackWindow
    }

    pub fn is_on_fallback_key(&self) -> bool {
        self.loaded_key == Some(self.fallback_key)
    }

    /// Returns whether the node has waited in vain for the mesh's time.
    pub fn is_searching(&self) -> bool {
        self.key_check == KeyCheck::WaitingForTime
            && (self.start_ms).is_some_and(|start_ms| self.now_ms - start_ms >= SEARCH_DELAY_MS)
    }

    /// Each period has one fallback window.
    pub fn get_period_index(&self) -> i64 {
        self.period_index
    }

    pub fn is_on_wrong_key(&self) -> bool {
        self.is_on_wrong_key
    }

    /// Returns whether the protocol should ask for a newer key in the fallback window, because the
    /// node has just started.
    pub fn is_key_unchecked(&self) -> bool {
        self.key_check != KeyCheck::Done
    }

    /// Returns the next key change.
    pub fn get_pending_change(&self) -> Option<HopKeyChange> {
        let pending = self.pending.values().min_by_key(|pending| pending.due_ms)?;
        Some(HopKeyChange {
            epoch: pending.key.epoch,
            activation_ms: pending.due_ms,
        })
    }

    /// Returns whether the key of `epoch` is held or no longer needed.
    pub fn has_key(&self, epoch: u32) -> bool {
        epoch <= self.epoch || self.pending.contains_key(&epoch)
    }

    /// Returns the epoch up to which the node lacks no key that it may need.
    pub fn find_gapless_epoch(&self) -> u32 {
        let first_epoch = self.undo_keys[0].epoch;
        let epochs = (first_epoch..=u32::MAX).take_while(|epoch| !self.lacks_key(*epoch));
        epochs.last().unwrap_or(first_epoch)
    }

    /// Takes a time that a peer has signed, and that agrees with the node's. A key that was replaced by
    /// then does not come back with a step, because a revoked device may hold it. The peer may share
    /// a wrong step ahead, so that does not count.
    pub fn confirm_time(&mut self, time_ms: UnixMs) {
        let time_ms = time_ms - self.lead_ms;
        let index = (self.undo_keys.iter()).rposition(|key| key.activation_ms <= time_ms);
        (self.replaced_keys).extend(self.undo_keys.drain(..index.unwrap_or(0)));
    }

    pub(crate) fn set_window_lead_ms(&mut self, lead_ms: i64) {
        self.next_window_lead_ms = lead_ms;
    }

    pub fn observe_other_key(&mut self) {
        self.has_heard_other_key = true;
    }

    pub fn count_authenticated_frame(&mut self) {
        self.add_to_count(1);
        if self.is_on_wrong_key
            && self.phase == Phase::ProbeWindow
            && self.now_ms >= self.probe_heard_ms + PROBE_SPACING_MS
        {
            (self.probe_heard_ms, self.probe_count) = (self.now_ms, self.probe_count + 1);
            if self.probe_count >= MIN_PROBE_COUNT {
                (self.is_on_wrong_key, self.frame_counts) = (false, Default::default());
            }
        }
    }

    pub(crate) fn new(identity: &Identity) -> Self {
        let (epoch, key) = (identity.previous_hop_keys.first())
            .map_or((identity.hop_key_epoch, identity.hop_key), |first| {
                (first.epoch, first.key)
            });
        let mut schedule = Self {
            fallback_key: identity.fallback_hop_key,
            key,
            epoch,
            pending: BTreeMap::new(),
            undo_keys: vec![ScheduledHopKey {
                epoch,
                key,
                activation_ms: UnixMs::MIN,
            }],
            replaced_keys: Vec::new(),
            lead_ms: 0,
            now_ms: 0,
            loaded_key: None,
            scheduled: None,
            is_on_wrong_key: false,
            key_check: KeyCheck::WaitingForTime,
            check_counts: Default::default(),
            has_heard_other_key: false,
            start_ms: None,
            probe_index: 0,
            phase: Phase::Other,
            phase_end_ms: 0,
            period_index: 0,
            window_lead_ms: 0,
            next_window_lead_ms: 0,
            probe_heard_ms: 0,
            probe_count: 0,
            frame_counts: Default::default(),
        };
        identity
            .iter_hop_keys()
            .for_each(|key| schedule.add_key(key));
        schedule
    }

    /// A key before the one in use is still needed while the change can be undone.
    fn lacks_key(&self, epoch: u32) -> bool {
        let position = self.undo_keys.binary_search_by_key(&epoch, |key| key.epoch);
        position.is_err_and(|index| index > 0) && !self.pending.contains_key(&epoch)
    }

    /// Ignores a key that is held or no longer needed.
    pub fn add_key(&mut self, key: ScheduledHopKey) {
        if !self.lacks_key(key.epoch) {
            return;
        }
        self.probe_index = 0;
        if key.epoch < self.epoch {
            let index = (self.undo_keys).partition_point(|held| held.epoch < key.epoch);
            return self.undo_keys.insert(index, key);
        }
        // No neighbour waits for a node that has just started.
        let due_ms = match self.is_on_wrong_key || self.is_key_unchecked() {
            true => key.activation_ms,
            false => key.activation_ms.max(self.now_ms + HANDOVER_MS),
        };
        self.pending.insert(key.epoch, PendingKey { key, due_ms });
    }

    pub fn count_frame(&mut self) {
        self.add_to_count(0);
    }

    /// Call it when the node gets the mesh's time, and when that time jumps.
    fn start_key_check(&mut self, now_ms: UnixMs) {
        if self.is_key_unchecked() {
            (self.check_counts, self.has_heard_other_key) = Default::default();
            self.key_check = KeyCheck::Asking {
                end_ms: self.find_check_end_ms(now_ms),
                max_end_ms: now_ms + MAX_CHECK_MS,
            };
        }
    }

    pub fn apply_time_change(&mut self, change: TimeChange) {
        if let Some(step_ms) = change.step_ms {
            self.lead_ms = self.lead_ms.saturating_add(step_ms).max(0);
        }
        self.start_key_check(change.now_ms);
        if change.has_stepped_back {
            self.undo_early_changes(change.now_ms);
        }
    }

    /// Call it when time steps back. The keys whose time has not come become pending again.
    fn undo_early_changes(&mut self, now_ms: UnixMs) {
        for pending in self.pending.values_mut() {
            pending.due_ms = pending.key.activation_ms;
        }
        while let [.., previous, early] = self.undo_keys[..]
            && early.activation_ms > now_ms
        {
            self.undo_keys.pop();
            let (key, due_ms) = (early, early.activation_ms);
            self.pending.insert(key.epoch, PendingKey { key, due_ms });
            (self.epoch, self.key) = (previous.epoch, previous.key);
        }
    }

    /// Returns whether the key in use replaced a known one, and takes effect after `time_ms`.
    pub fn is_key_early(&self, time_ms: UnixMs) -> bool {
        (self.undo_keys.last()).is_some_and(|key| key.activation_ms > time_ms)
    }

    /// As `undo_early_changes`, also for the changes that a peer has confirmed.
    pub fn undo_confirmed_changes(&mut self, now_ms: UnixMs) {
        while self.undo_keys[0].activation_ms > now_ms
            && let Some(key) = self.replaced_keys.pop()
        {
            self.undo_keys.insert(0, key);
        }
        if self.is_key_early(now_ms) {
            self.undo_early_changes(now_ms);
        }
    }

    /// Loads the key for `now_ms`, and returns when that may change.
    pub(crate) fn poll(&mut self, now_ms: UnixMs, outputs: &mut Vec<Output>) -> UnixMs {
        self.now_ms = now_ms;
        if self.start_ms.is_none() {
            self.start_ms = Some(now_ms);
            outputs.push(Output::LoadFallbackHopKey(self.fallback_key));
        }
        if let Some(pending) = (self.pending.values()).rfind(|pending| pending.due_ms <= now_ms) {
            let ScheduledHopKey { epoch, key, .. } = pending.key;
            let due_keys = self.pending.extract_if(..=epoch, |_, _| true);
            self.undo_keys
                .extend(due_keys.map(|(_, pending)| pending.key));
            (self.epoch, self.key, self.is_on_wrong_key) = (epoch, key, false);
            // The records that brought the key have settled the check.
            (self.frame_counts, self.check_counts[1]) = Default::default();
            self.has_heard_other_key = false;
            tracing::debug!(epoch, "hop key adopted");
            outputs.push(Output::HopKeyAdopted { epoch });
        }
        let period_index = now_ms.div_euclid(PERIOD_MS);
        if period_index != self.period_index {
            self.period_index = period_index;
            self.window_lead_ms = self.next_window_lead_ms;
            self.phase_end_ms = now_ms;
            self.detect_wrong_key();
        }
        if now_ms >= self.phase_end_ms {
            (self.phase, self.phase_end_ms) = self.find_phase(now_ms);
            self.probe_count = 0;
            self.probe_index += usize::from(self.phase == Phase::ProbeWindow);
        }
        let uses_fallback = self.phase == Phase::FallbackWindow
            || (self.is_on_wrong_key || self.is_searching()) && self.phase == Phase::Other;
        let key = if uses_fallback {
            self.fallback_key
        } else if self.is_searching() {
            self.select_probe_key()
        } else {
            self.key
        };
        if self.loaded_key.replace(key) != Some(key) {
            outputs.push(if uses_fallback {
                Output::LoadFallbackHopKey(key)
            } else {
                Output::LoadHopKey(key)
            });
        }
        let mut deadline_ms = self.phase_end_ms;
        self.advance_key_check(now_ms);
        if let KeyCheck::Asking { end_ms, .. } = self.key_check {
            deadline_ms = deadline_ms.min(end_ms);
        }
        (self.pending.values().map(|pending| pending.due_ms)).fold(deadline_ms, UnixMs::min)
    }

    /// Returns the key loads that are left in this period and the next, if they have changed since
    /// the last call. A node that waits for a CPU would load each key late, and lose frames meanwhile.
    pub(crate) fn take_schedule(&mut self) -> Option<Vec<(UnixMs, HopKey)>> {
        let inputs = ScheduleInputs {
            period_index: self.period_index,
            key: self.key,
            end_ms: (self.pending.values().map(|pending| pending.due_ms))
                .chain((self.is_on_wrong_key || self.is_searching()).then_some(UnixMs::MIN))
                .fold(UnixMs::MAX, UnixMs::min),
        };
        (self.scheduled.replace(inputs) != Some(inputs)).then(|| {
            [self.period_index, self.period_index + 1]
                .map(|period_index| self.compute_window_start_ms(period_index))
                .into_iter()
                .filter(|start_ms| start_ms + WINDOW_MS < inputs.end_ms)
                .flat_map(|start_ms| {
                    [
                        (start_ms, self.fallback_key),
                        (start_ms + WINDOW_MS, self.key),
                    ]
                })
                .filter(|(time_ms, _)| *time_ms > self.now_ms)
                .collect()
        })
    }

    /// Starts with the newest key.
    fn select_probe_key(&self) -> HopKey {
        let pending_keys = self.pending.values().map(|pending| &pending.key);
        let mut keys = self.undo_keys.iter().chain(pending_keys).rev().cycle();
        let key_count = self.undo_keys.len() + self.pending.len();
        (keys.nth(self.probe_index.saturating_sub(1) % key_count)).map_or(self.key, |key| key.key)
    }

    fn add_to_count(&mut self, index: usize) {
        for counts in [&mut self.frame_counts[index], &mut self.check_counts[index]] {
            match self.phase {
                Phase::FallbackWindow => counts.fallback += 1.0,
                Phase::Other if self.is_on_wrong_key => {}
                _ => counts.own_key += 1.0,
            }
        }
    }

    /// Returns when the answers of the next whole fallback window have arrived.
    fn find_check_end_ms(&self, now_ms: UnixMs) -> UnixMs {
        let period_index = now_ms.div_euclid(PERIOD_MS);
        let start_ms = Some(self.compute_window_start_ms(period_index))
            .filter(|start_ms| *start_ms >= now_ms)
            .unwrap_or_else(|| self.compute_window_start_ms(period_index + 1));
        start_ms + WINDOW_MS + ANSWER_DELAY_MS
    }

    fn advance_key_check(&mut self, now_ms: UnixMs) {
        let KeyCheck::Asking { end_ms, max_end_ms } = self.key_check else {
            return;
        };
        if now_ms < end_ms {
            return;
        }
        // Nodes that start together hear only each other's requests, which nothing authenticates.
        let [all, authentic] = self.check_counts;
        let is_settled = authentic.own_key >= 3.0 * authentic.fallback
            && (all.fallback > 0.0 && !self.has_heard_other_key
                || authentic.own_key >= MIN_FRAME_COUNTS[0]);
        let end_ms = self.find_check_end_ms(now_ms);
        self.key_check = match is_settled || end_ms > max_end_ms {
            true => KeyCheck::Done,
            false => KeyCheck::Asking { end_ms, max_end_ms },
        };
    }

    fn detect_wrong_key(&mut self) {
        // On a working key a node hears seven times as much outside the fallback window as in it,
        // and about as much in each probe window. On a wrong one, it hears the few shared dwells.
        let was_on_wrong_key = self.is_on_wrong_key;
        self.is_on_wrong_key =
            std::iter::zip(self.frame_counts, MIN_FRAME_COUNTS).any(|(counts, min_count)| {
                if was_on_wrong_key {
                    counts.fallback >= 1.0 && counts.own_key * 4.0 < counts.fallback
                } else {
                    // Silence on both keys proves nothing, but the counts decay at different rates.
                    counts.fallback > counts.old_fallback
                        && counts.fallback >= min_count
                        && counts.own_key * 2.0 < counts.fallback
                }
            });
        // A holder of the fallback key can fill its window with junk, but cannot silence the own key.
        let [_, authentic] = self.frame_counts;
        self.is_on_wrong_key &=
            authentic.own_key < MIN_FRAME_COUNTS[1] || authentic.own_key * 2.0 < authentic.fallback;
        for counts in &mut self.frame_counts {
            counts.fallback *= 0.5;
            counts.old_fallback = counts.fallback;
            counts.own_key *= if self.is_on_wrong_key { 0.5 } else { 0.25 };
        }
    }

    /// The windows move each period, so that a periodic jammer cannot cover them all.
    fn compute_window_start_ms(&self, period_index: i64) -> UnixMs {
        let [high, low, ..] =
            *blake3::keyed_hash(&self.fallback_key.0, &period_index.to_be_bytes()).as_bytes();
        period_index * PERIOD_MS
            + i64::from(u16::from_be_bytes([high, low])) % (PERIOD_MS - 2 * WINDOW_MS)
            - self.window_lead_ms
    }

    fn find_phase(&self, now_ms: UnixMs) -> (Phase, UnixMs) {
        let period_end_ms = (self.period_index + 1) * PERIOD_MS;
        // A lead can move the next period's window into this one.
        let next_start_ms = self.compute_window_start_ms(self.period_index + 1);
        let (start_ms, max_end_ms) = match now_ms >= next_start_ms {
            true => (next_start_ms, period_end_ms),
            false => (
                self.compute_window_start_ms(self.period_index),
                period_end_ms.min(next_start_ms),
            ),
        };
        let window_index = (now_ms - start_ms).div_euclid(WINDOW_SPACING_MS);
        let window_start_ms = start_ms + window_index * WINDOW_SPACING_MS;
        let (phase, end_ms) = match (now_ms < window_start_ms + WINDOW_MS, window_index) {
            (true, 0) => (Phase::FallbackWindow, window_start_ms + WINDOW_MS),
            (true, _) => (Phase::ProbeWindow, window_start_ms + WINDOW_MS),
            (false, _) => (Phase::Other, window_start_ms + WINDOW_SPACING_MS),
        };
        (phase, end_ms.min(max_end_ms))
    }
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
    use firemesh_types::UnitKind;

    use super::*;

    #[test]
    fn key_change_is_undone_by_a_step_back_only_if_no_peer_was_heard_on_the_key() {
        let identity = Authority::new(&[1; 32], 500)
            .enroll("crew", UnitKind::Crew, &[2; 32])
            .unwrap();
        for (has_heard_peer, expected_epoch) in [(false, 0), (true, 1)] {
            let mut schedule = HopSchedule::new(&identity);
            schedule.add_key(ScheduledHopKey {
                epoch: 1,
                key: HopKey([3; 32]),
                activation_ms: 5000,
            });
            schedule.poll(9999, &mut Vec::new());
            if has_heard_peer {
                schedule.confirm_time(9999);
            }
            schedule.undo_early_changes(1000);
            assert_eq!(schedule.get_epoch(), expected_epoch);
            schedule.poll(5000, &mut Vec::new());
            assert_eq!(schedule.get_epoch(), 1);
        }
    }

    #[test]
    fn key_before_the_one_that_a_wrong_clock_selected_is_still_needed() {
        let identity = Authority::new(&[1; 32], 500)
            .enroll("crew", UnitKind::Crew, &[2; 32])
            .unwrap();
        let make_key = |epoch: u8| ScheduledHopKey {
            epoch: epoch.into(),
            key: HopKey([epoch; 32]),
            activation_ms: 5000 * UnixMs::from(epoch),
        };
        let mut schedule = HopSchedule::new(&identity);
        schedule.add_key(make_key(2));
        schedule.poll(20_000, &mut Vec::new());
        assert_eq!(
            (schedule.get_epoch(), schedule.find_gapless_epoch()),
            (2, 0)
        );
        schedule.add_key(make_key(1));
        assert_eq!(
            (schedule.get_epoch(), schedule.find_gapless_epoch()),
            (2, 2)
        );
        schedule.undo_early_changes(6000);
        assert_eq!(schedule.get_epoch(), 1);
    }

    #[test]
    fn a_lead_moves_every_window_whole_even_across_the_start_of_its_period() {
        let identity = Authority::new(&[1; 32], 500)
            .enroll("crew", UnitKind::Crew, &[2; 32])
            .unwrap();
        let list_fallback_times_ms = |lead_ms| {
            let mut schedule = HopSchedule::new(&identity);
            schedule.start_key_check(0);
            schedule.set_window_lead_ms(lead_ms);
            let is_on_fallback_key = |shared_ms: &UnixMs| {
                schedule.poll(shared_ms - lead_ms, &mut Vec::new());
                schedule.is_on_fallback_key()
            };
            Vec::from_iter((2 * PERIOD_MS..50 * PERIOD_MS).filter(is_on_fallback_key))
        };
        for lead_ms in [-120, 200] {
            assert_eq!(list_fallback_times_ms(lead_ms), list_fallback_times_ms(0));
        }
    }

    /// Returns the whole fallback windows of a key check, and its duration. `hear_frames` is called
    /// in each millisecond.
    fn run_key_check(start_ms: UnixMs, hear_frames: impl Fn(&mut HopSchedule)) -> (usize, i64) {
        let identity = Authority::new(&[1; 32], 500)
            .enroll("crew", UnitKind::Crew, &[2; 32])
            .unwrap();
        let mut schedule = HopSchedule::new(&identity);
        schedule.start_key_check(start_ms);
        let (mut window_lengths_ms, mut now_ms) = (vec![0], start_ms);
        while schedule.is_key_unchecked() {
            schedule.poll(now_ms, &mut Vec::new());
            hear_frames(&mut schedule);
            match schedule.is_in_fallback_window() {
                true => *window_lengths_ms.last_mut().unwrap() += 1,
                false => window_lengths_ms.push(0),
            }
            now_ms += 1;
        }
        window_lengths_ms.retain(|length_ms| *length_ms == WINDOW_MS);
        (window_lengths_ms.len(), now_ms - 1 - start_ms)
    }

    #[test]
    fn key_check_takes_one_window_among_starting_nodes() {
        for start_ms in (0..20 * PERIOD_MS).step_by(37) {
            let (window_count, duration_ms) = run_key_check(start_ms, HopSchedule::count_frame);
            assert!(
                window_count == 1 && duration_ms < 2000,
                "start_ms={start_ms}"
            );
        }
    }

    #[test]
    fn key_check_is_repeated_after_a_silent_window_or_a_mesh_on_another_key() {
        let hear_mesh_in_window = |schedule: &mut HopSchedule| {
            if schedule.is_in_fallback_window() {
                schedule.count_frame();
                schedule.count_authenticated_frame();
            }
        };
        for start_ms in (0..20 * PERIOD_MS).step_by(37) {
            for (window_count, duration_ms) in [
                run_key_check(start_ms, |_| {}),
                run_key_check(start_ms, hear_mesh_in_window),
            ] {
                assert!(
                    window_count >= 2 && duration_ms <= MAX_CHECK_MS,
                    "start_ms={start_ms}"
                );
            }
        }
    }

    #[test]
    fn scheduled_keys_equal_polled_keys_across_a_key_change() {
        const ACTIVATION_MS: UnixMs = 4321;
        let identity = Authority::new(&[1; 32], 500)
            .enroll("crew", UnitKind::Crew, &[2; 32])
            .unwrap();
        let mut schedule = HopSchedule::new(&identity);
        schedule.add_key(ScheduledHopKey {
            epoch: schedule.get_epoch() + 1,
            key: HopKey([3; 32]),
            activation_ms: ACTIVATION_MS,
        });
        schedule.start_key_check(0);
        let (mut loads, mut applied_count) = (Vec::new(), 0);
        for now_ms in 0..10 * PERIOD_MS {
            let previous_key = schedule.loaded_key;
            schedule.poll(now_ms, &mut Vec::new());
            let scheduled_key =
                (loads.iter()).find_map(|(time_ms, key)| (*time_ms == now_ms).then_some(*key));
            if scheduled_key.is_some() {
                assert_eq!(scheduled_key, schedule.loaded_key, "now_ms={now_ms}");
                assert_ne!(scheduled_key, previous_key, "now_ms={now_ms}");
                applied_count += 1;
            }
            loads = schedule.take_schedule().unwrap_or(loads);
        }
        // Only a window that contains the activation is not scheduled in full.
        assert!((18..=20).contains(&applied_count), "{applied_count}");
    }
}
