//! Which hop key the radio holds.
//!
//! Once a second every node visits the fallback key for a short window. The mesh carries on as
//! usual during it, and a node that missed a key change can reach the others. A node that hears
//! traffic only then is stranded, by a missed change or by a jammer that holds its key. It stays
//! on the fallback key, and tries its own key in several probe windows.

use std::collections::BTreeMap;

use firemesh_log::{HopKeyChunk, Identity, ScheduledHopKey};
use firemesh_types::{FeedEvent, HopKey, UnixMs};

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
const MAX_PENDING_KEY_COUNT: usize = 16;
/// Time for a key that arrives late to reach the other nodes on the old one, so that all change together.
const HANDOVER_MS: i64 = 1500;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    FallbackWindow,
    ProbeWindow,
    Other,
}

pub struct HopSchedule {
    fallback_key: HopKey,
    key: HopKey,
    epoch: u32,
    /// The keys that are not in use yet, by epoch. Each is used in its turn, as at every other node.
    pending: BTreeMap<u32, ScheduledHopKey>,
    /// The last poll's time.
    now_ms: UnixMs,
    loaded_key: Option<HopKey>,
    /// What the radio's current schedule was computed from.
    scheduled: Option<ScheduleInputs>,
    is_stranded: bool,
    phase: Phase,
    phase_end_ms: UnixMs,
    period_index: i64,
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

    pub fn is_stranded(&self) -> bool {
        self.is_stranded
    }

    /// Returns whether the key of `epoch` is held or no longer needed.
    pub fn has_key(&self, epoch: u32) -> bool {
        epoch <= self.epoch || self.pending.contains_key(&epoch)
    }

    /// Schedules the keys that `chunks` wrap for `identity`.
    pub fn add_chunks<'a>(
        &mut self,
        identity: &Identity,
        chunks: impl Iterator<Item = &'a HopKeyChunk>,
    ) {
        for chunk in chunks {
            if !self.has_key(chunk.epoch)
                && let Some(key) = identity.unwrap_hop_key(chunk)
            {
                self.add_key(ScheduledHopKey {
                    epoch: chunk.epoch,
                    key,
                    activation_ms: chunk.activation_ms,
                });
            }
        }
    }

    pub fn count_authenticated_frame(&mut self) {
        self.add_to_count(1);
        if self.is_stranded
            && self.phase == Phase::ProbeWindow
            && self.now_ms >= self.probe_heard_ms + PROBE_SPACING_MS
        {
            (self.probe_heard_ms, self.probe_count) = (self.now_ms, self.probe_count + 1);
            if self.probe_count >= MIN_PROBE_COUNT {
                (self.is_stranded, self.frame_counts) = (false, Default::default());
            }
        }
    }

    pub(super) fn new(identity: &Identity) -> Self {
        let (epoch, key) = (identity.previous_hop_keys.first())
            .map_or((identity.hop_key_epoch, identity.hop_key), |first| {
                (first.epoch, first.key)
            });
        let mut schedule = Self {
            fallback_key: identity.fallback_hop_key,
            key,
            epoch,
            pending: BTreeMap::new(),
            now_ms: 0,
            loaded_key: None,
            scheduled: None,
            is_stranded: false,
            phase: Phase::Other,
            phase_end_ms: 0,
            period_index: 0,
            probe_heard_ms: 0,
            probe_count: 0,
            frame_counts: Default::default(),
        };
        schedule.add_identity(identity);
        schedule
    }

    pub(super) fn add_identity(&mut self, identity: &Identity) {
        identity.iter_hop_keys().for_each(|key| self.add_key(key));
    }

    fn add_key(&mut self, mut key: ScheduledHopKey) {
        if self.has_key(key.epoch) {
            return;
        }
        // Before the first poll the key comes from the disk, and no neighbour waits for it.
        if !self.is_stranded && self.loaded_key.is_some() {
            key.activation_ms = key.activation_ms.max(self.now_ms + HANDOVER_MS);
        }
        self.pending.insert(key.epoch, key);
        if self.pending.len() > MAX_PENDING_KEY_COUNT {
            self.pending.pop_first();
        }
    }

    pub(super) fn count_frame(&mut self) {
        self.add_to_count(0);
    }

    /// Loads the key for `now_ms`, and returns when that may change.
    pub(super) fn poll(&mut self, now_ms: UnixMs, outputs: &mut Vec<Output>) -> UnixMs {
        self.now_ms = now_ms;
        if let Some(&ScheduledHopKey { epoch, key, .. }) = self
            .pending
            .values()
            .rfind(|key| key.activation_ms <= now_ms)
        {
            self.pending
                .retain(|pending_epoch, _| *pending_epoch > epoch);
            (self.epoch, self.key, self.is_stranded) = (epoch, key, false);
            self.frame_counts = Default::default();
            tracing::debug!(epoch, "hop key adopted");
            outputs.push(Output::Feed(FeedEvent::HopKeyAdopted { epoch }));
        }
        let period_index = now_ms.div_euclid(PERIOD_MS);
        if period_index != self.period_index {
            self.period_index = period_index;
            self.phase_end_ms = now_ms;
            self.update_stranding();
        }
        if now_ms >= self.phase_end_ms {
            (self.phase, self.phase_end_ms) = self.find_phase(now_ms);
            self.probe_count = 0;
        }
        let uses_fallback =
            self.phase == Phase::FallbackWindow || self.is_stranded && self.phase == Phase::Other;
        let key = if uses_fallback {
            self.fallback_key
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
        (self.pending.values().map(|key| key.activation_ms)).fold(self.phase_end_ms, UnixMs::min)
    }

    /// Returns the key loads that are left in this period and the next, if they have changed since
    /// the last call. A node that waits for a CPU would load each key late, and lose frames meanwhile.
    pub(super) fn take_schedule(&mut self) -> Option<Vec<(UnixMs, HopKey)>> {
        let inputs = ScheduleInputs {
            period_index: self.period_index,
            key: self.key,
            end_ms: (self.pending.values().map(|key| key.activation_ms))
                .chain(self.is_stranded.then_some(UnixMs::MIN))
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

    fn add_to_count(&mut self, index: usize) {
        let counts = &mut self.frame_counts[index];
        match self.phase {
            Phase::FallbackWindow => counts.fallback += 1.0,
            Phase::Other if self.is_stranded => {}
            _ => counts.own_key += 1.0,
        }
    }

    fn update_stranding(&mut self) {
        // On a working key a node hears seven times as much outside the fallback window as in it,
        // and about as much in each probe window. On a wrong one, it hears the few shared dwells.
        let was_stranded = self.is_stranded;
        self.is_stranded =
            std::iter::zip(self.frame_counts, MIN_FRAME_COUNTS).any(|(counts, min_count)| {
                if was_stranded {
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
        self.is_stranded &=
            authentic.own_key < MIN_FRAME_COUNTS[1] || authentic.own_key * 2.0 < authentic.fallback;
        for counts in &mut self.frame_counts {
            counts.fallback *= 0.5;
            counts.old_fallback = counts.fallback;
            counts.own_key *= if self.is_stranded { 0.5 } else { 0.25 };
        }
    }

    /// The windows move each period, so that a periodic jammer cannot cover them all.
    fn compute_window_start_ms(&self, period_index: i64) -> UnixMs {
        let [high, low, ..] =
            *blake3::keyed_hash(&self.fallback_key.0, &period_index.to_be_bytes()).as_bytes();
        period_index * PERIOD_MS
            + i64::from(u16::from_be_bytes([high, low])) % (PERIOD_MS - 2 * WINDOW_MS)
    }

    fn find_phase(&self, now_ms: UnixMs) -> (Phase, UnixMs) {
        let period_start_ms = self.period_index * PERIOD_MS;
        let start_ms = self.compute_window_start_ms(self.period_index);
        let window_index = (now_ms - start_ms).div_euclid(WINDOW_SPACING_MS);
        let window_start_ms = start_ms + window_index * WINDOW_SPACING_MS;
        let (phase, end_ms) = match (now_ms < window_start_ms + WINDOW_MS, window_index) {
            (true, 0) => (Phase::FallbackWindow, window_start_ms + WINDOW_MS),
            (true, _) => (Phase::ProbeWindow, window_start_ms + WINDOW_MS),
            (false, _) => (Phase::Other, window_start_ms + WINDOW_SPACING_MS),
        };
        (phase, end_ms.min(period_start_ms + PERIOD_MS))
    }
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
    use firemesh_types::UnitKind;

    use super::*;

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
