//! Which hop key the radio holds.
//!
//! Once a second every node visits the fallback key for a short window. The mesh carries on as
//! usual during it, and a node that missed a key change can reach the others. A node that hears
//! traffic only then is stranded, by a missed change or by a jammer that holds its key. It stays
//! on the fallback key, and tries its own key in a second window.

use firemesh_log::{HopKeyChunk, Identity};
use firemesh_types::{FeedEvent, HopKey, UnixMs};

use crate::Output;

const PERIOD_MS: i64 = 1000;
const WINDOW_MS: i64 = 120;
/// Frames in the fallback windows below which silence elsewhere proves nothing.
const MIN_FRAME_COUNT: f32 = 8.0;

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
    /// The epoch, key and activation time of a key that is not in use yet.
    next: Option<(u32, HopKey, UnixMs)>,
    loaded_key: Option<HopKey>,
    is_stranded: bool,
    phase: Phase,
    phase_end_ms: UnixMs,
    period_index: i64,
    /// Recently heard frames, decaying with each period.
    fallback_frame_count: f32,
    own_key_frame_count: f32,
}

impl HopSchedule {
    pub fn get_epoch(&self) -> u32 {
        self.epoch
    }

    /// The newest epoch whose key this node holds, in use or not.
    pub fn get_newest_epoch(&self) -> u32 {
        self.next.map_or(self.epoch, |(epoch, ..)| epoch)
    }

    pub fn is_in_fallback_window(&self) -> bool {
        self.phase == Phase::FallbackWindow
    }

    pub fn is_stranded(&self) -> bool {
        self.is_stranded
    }

    pub(super) fn new(identity: &Identity) -> Self {
        Self {
            fallback_key: identity.fallback_hop_key,
            key: identity.hop_key,
            epoch: identity.hop_key_epoch,
            next: None,
            loaded_key: None,
            is_stranded: false,
            phase: Phase::Other,
            phase_end_ms: 0,
            period_index: 0,
            fallback_frame_count: 0.0,
            own_key_frame_count: 0.0,
        }
    }

    /// Returns whether the chunk held a newer key for this unit.
    pub(super) fn add_chunk(&mut self, identity: &Identity, chunk: &HopKeyChunk) -> bool {
        chunk.epoch > self.get_newest_epoch()
            && identity
                .unwrap_hop_key(chunk)
                .is_some_and(|key| self.add_key(chunk.epoch, key, chunk.activation_ms))
    }

    pub(super) fn add_key(&mut self, epoch: u32, key: HopKey, activation_ms: UnixMs) -> bool {
        let is_newer = epoch > self.get_newest_epoch();
        if is_newer {
            // A superseded key that was never used is skipped: its activation time carries over.
            let activation_ms = self.next.map_or(activation_ms, |(.., earlier_ms)| {
                earlier_ms.max(activation_ms)
            });
            self.next = Some((epoch, key, activation_ms));
        }
        is_newer
    }

    pub(super) fn count_frame(&mut self) {
        match self.phase {
            Phase::FallbackWindow => self.fallback_frame_count += 1.0,
            Phase::Other if self.is_stranded => {}
            _ => self.own_key_frame_count += 1.0,
        }
    }

    /// Loads the key for `now_ms`, and returns when that may change.
    pub(super) fn poll(&mut self, now_ms: UnixMs, outputs: &mut Vec<Output>) -> UnixMs {
        if let Some((epoch, key, _)) = self
            .next
            .take_if(|(.., activation_ms)| *activation_ms <= now_ms)
        {
            (
                self.epoch,
                self.key,
                self.is_stranded,
                self.fallback_frame_count,
            ) = (epoch, key, false, 0.0);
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
        self.next.map_or(self.phase_end_ms, |(.., activation_ms)| {
            activation_ms.min(self.phase_end_ms)
        })
    }

    fn update_stranding(&mut self) {
        // On a working key a node hears seven times as much outside the fallback window as in it,
        // and about as much in the probe window. On a wrong one, it hears the few shared dwells.
        self.is_stranded = if self.is_stranded {
            self.own_key_frame_count * 4.0 < self.fallback_frame_count
        } else {
            self.fallback_frame_count >= MIN_FRAME_COUNT
                && self.own_key_frame_count * 2.0 < self.fallback_frame_count
        };
        self.fallback_frame_count *= 0.5;
        self.own_key_frame_count *= if self.is_stranded { 0.5 } else { 0.25 };
    }

    /// The windows move each period, so that a periodic jammer cannot cover them all.
    fn find_phase(&self, now_ms: UnixMs) -> (Phase, UnixMs) {
        let period_start_ms = self.period_index * PERIOD_MS;
        let [high, low, ..] =
            *blake3::keyed_hash(&self.fallback_key.0, &self.period_index.to_be_bytes()).as_bytes();
        let start_ms = period_start_ms
            + i64::from(u16::from_be_bytes([high, low])) % (PERIOD_MS - 2 * WINDOW_MS);
        [
            (Phase::Other, start_ms),
            (Phase::FallbackWindow, start_ms + WINDOW_MS),
            (Phase::ProbeWindow, start_ms + 2 * WINDOW_MS),
        ]
        .into_iter()
        .find(|(_, end_ms)| now_ms < *end_ms)
        .unwrap_or((Phase::Other, period_start_ms + PERIOD_MS))
    }
}
