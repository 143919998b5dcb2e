//! An optional channel with carrier sense and collisions, in place of the single airtime queue.
//!
//! A radio waits for `DIFS_MS` of idle air, then for a random backoff that freezes while a node in its range transmits.
//! Radios that are out of range of each other transmit at once. A receiver loses every frame that overlaps another
//! frame in its range or its own transmission. There is no capture effect, retry or window growth, as in 802.11 broadcast.

use crate::units::{Unit, UnitSet};

const BACKOFF_SLOT_MS: f64 = 0.02;
const DIFS_SLOT_COUNT: usize = 2;

pub struct Transmission<T> {
    pub sender: Unit,
    pub start_ms: f64,
    pub end_ms: f64,
    pub collided: UnitSet,
    pub payload: T,
}

pub struct CollisionChannel<T> {
    step: u64,
    window_slot_count: usize,
    /// Whether a transmission is sensed everywhere, so that only equal backoffs collide.
    is_sensing_global: bool,
    /// Each contending radio, with its remaining idle slots and its remaining backoff slots.
    contenders: Vec<(Unit, usize, usize)>,
    active: Vec<Transmission<T>>,
    busy: UnitSet,
}

impl<T> CollisionChannel<T> {
    pub fn new(window_slot_count: usize, is_sensing_global: bool) -> Self {
        Self {
            step: 0,
            window_slot_count,
            is_sensing_global,
            contenders: Vec::new(),
            active: Vec::new(),
            busy: UnitSet::default(),
        }
    }

    /// Starts the backoff of `unit`, unless it is running already.
    pub fn add_contender(&mut self, unit: Unit, rng: &mut fastrand::Rng) {
        if self.contenders.iter().all(|contender| contender.0 != unit) {
            self.contenders.push((
                unit,
                DIFS_SLOT_COUNT + rng.usize(0..250),
                rng.usize(0..self.window_slot_count),
            ));
        }
    }

    /// Runs until `until_ms`, and returns the transmissions that ended. `take_frame` returns a radio's next frame,
    /// its airtime without the mean backoff, and whether more frames are queued.
    pub fn advance(
        &mut self,
        until_ms: f64,
        in_range: &[UnitSet],
        rng: &mut fastrand::Rng,
        mut take_frame: impl FnMut(Unit) -> Option<(T, f64, bool)>,
    ) -> Vec<Transmission<T>> {
        let mut ended = Vec::new();
        while (self.step as f64) * BACKOFF_SLOT_MS < until_ms {
            let now_ms = self.step as f64 * BACKOFF_SLOT_MS;
            self.step += 1;
            let ended_count = ended.len();
            ended.extend(
                self.active
                    .extract_if(.., |transmission| transmission.end_ms <= now_ms),
            );
            let mut starters = Vec::new();
            let is_all_busy = self.is_sensing_global && !self.active.is_empty();
            self.contenders
                .retain_mut(|(unit, idle_count, backoff_count)| {
                    if is_all_busy || self.busy.contains(*unit) {
                        *idle_count = idle_count.saturating_sub(1).max(DIFS_SLOT_COUNT);
                        return true;
                    }
                    if *idle_count > 0 {
                        *idle_count -= 1;
                        return true;
                    }
                    if *backoff_count > 0 {
                        *backoff_count -= 1;
                        return true;
                    }
                    starters.push(*unit);
                    false
                });
            for &sender in &starters {
                let Some((payload, airtime_ms, has_more)) = take_frame(sender) else {
                    continue;
                };
                let (mut collided, mut reached) = (UnitSet::default(), in_range[sender]);
                reached.insert(sender);
                for other in &mut self.active {
                    other.collided = other.collided.union(&reached);
                    collided = collided.union(&in_range[other.sender]);
                    collided.insert(other.sender);
                }
                self.active.push(Transmission {
                    sender,
                    start_ms: now_ms,
                    end_ms: now_ms + airtime_ms,
                    collided,
                    payload,
                });
                if has_more {
                    self.contenders.push((
                        sender,
                        DIFS_SLOT_COUNT,
                        rng.usize(0..self.window_slot_count),
                    ));
                }
            }
            if ended.len() > ended_count || !starters.is_empty() {
                self.busy = self.active.iter().fold(
                    self.active
                        .iter()
                        .map(|transmission| transmission.sender)
                        .collect(),
                    |set: UnitSet, transmission| set.union(&in_range[transmission.sender]),
                );
            }
        }
        ended
    }

    /// The mean idle time before a frame on an otherwise idle channel. The frame overhead includes it.
    pub fn get_mean_access_ms(&self) -> f64 {
        (DIFS_SLOT_COUNT as f64 + self.window_slot_count as f64 / 2.0) * BACKOFF_SLOT_MS
    }
}
