//! Compares what a relay claims to hold with what it has sent.
//!
//! A relay that lists a unit as live has received its update within a period, and so must have
//! forwarded it. Every listener can check that alone, whatever story the relay tells the others.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::context::{Context, ms};
use super::wire::announce::{Announce, RelayState};
use super::wire::item::MAX_HOP_COUNT;
use super::wire::stream_frame::StreamFrame;

/// A relay's slack for late arrivals, and the age of its survey. With less, an honest relay's last
/// claim of units that have gone silent would count against it.
const SLACK: Duration = ms(450);
const STREAM_DELAY: Duration = ms(330);
/// For a busy relay that still forwards something. Answers to pulls rank below new bundles, and
/// so excuse less.
const BUSY_SLACK: Duration = ms(2000);
const ANSWERING_SLACK: Duration = ms(500);
const FORWARDING_SPAN: Duration = ms(900);
/// For a relay that has forwarded nothing for a period, and so has no queue.
const IDLE_STREAM_DELAY: Duration = ms(170);
/// For a stream that has a backlog, or waits for repair at this node.
const MAX_STREAM_DELAY: Duration = ms(900);
const MAX_DIGEST_AGE_MS: i64 = 200;
/// An honest relay sends no such frame, but one may be forged with an overheard token.
const MIN_EMPTY_ADVANCE_COUNT: u8 = 2;

pub struct SupplyAudit {
    /// When each unit was last supplied, and with how many updates.
    supplied_at: Vec<(Monotonic, u8)>,
    started_at: Monotonic,
    /// When it last supplied another relay's bundle.
    forwarded_at: Monotonic,
    suspicion: Option<Suspicion>,
    /// Frames since the last symbol that counted a source symbol which was never sent.
    empty_advance_count: u8,
    /// The last frame carried a symbol and had more queued behind it.
    has_backlog: bool,
}

impl SupplyAudit {
    pub fn new(now: Monotonic) -> Self {
        Self {
            supplied_at: Vec::new(),
            started_at: now,
            forwarded_at: now,
            suspicion: None,
            empty_advance_count: 0,
            has_backlog: false,
        }
    }

    /// Forgives everything so far, because this node may have missed it.
    pub fn restart(&mut self, now: Monotonic) {
        (self.started_at, self.suspicion) = (now, None);
    }

    /// Takes a stream frame. `has_advanced` is true if it raises the source symbol count by more
    /// than the number of frames that were missed.
    pub fn note_frame(&mut self, frame: &StreamFrame, has_advanced: bool) {
        let has_symbol = frame.symbol.is_some();
        self.has_backlog = has_symbol && !frame.is_idle;
        self.empty_advance_count = if has_symbol {
            0
        } else {
            self.empty_advance_count.saturating_add(has_advanced.into())
        };
    }

    /// Returns whether the relay keeps counting source symbols that it does not send. Its stream
    /// is then stalled, which would otherwise excuse it.
    pub fn is_stream_empty(&self) -> bool {
        self.empty_advance_count >= MIN_EMPTY_ADVANCE_COUNT
    }

    /// Returns whether a verdict is pending.
    pub fn is_suspect(&self) -> bool {
        self.suspicion.is_some()
    }

    pub fn note_supply(&mut self, now: Monotonic, members: &[(UnitId, u8)], hop_count: u8) {
        if (1..=MAX_HOP_COUNT).contains(&hop_count) {
            self.forwarded_at = now;
        }
        for (unit, run_length) in members {
            if self.supplied_at.len() <= unit.to_index() {
                self.supplied_at
                    .resize(unit.to_index() + 1, (Monotonic::default(), 0));
            }
            self.supplied_at[unit.to_index()] = (now, *run_length);
        }
    }

    /// Notes which of the units that a new digest claims are overdue from this relay.
    pub fn note_claims(
        &mut self,
        context: &Context,
        announce: &Announce,
        state: &RelayState,
        is_busy: bool,
    ) {
        let (now, claimed) = (context.time.now, &announce.digest.live);
        if self.suspicion.is_some() {
            return;
        }
        let digest_age_ms = (context.time.unix_ms - announce.time_ms).clamp(0, MAX_DIGEST_AGE_MS);
        let slack = SLACK
            + ms(digest_age_ms as u64)
            + 2 * context.schedule.jitter_allowance
            + if is_busy && now - self.forwarded_at < FORWARDING_SPAN {
                if state.is_answering && !state.is_congested {
                    ANSWERING_SLACK
                } else {
                    BUSY_SLACK
                }
            } else {
                Duration::ZERO
            };
        let is_overdue = |index: &usize| {
            let supply = self
                .supplied_at
                .get(*index)
                .copied()
                .filter(|(at, _)| *at > self.started_at);
            let (supplied_at, run_length) = supply.unwrap_or((self.started_at, u8::MAX));
            now - supplied_at > slack + context.to_period(run_length)
        };
        // A few may be stragglers that this node has lost.
        let tolerance = 2 + claimed.count_ones(..) / 8;
        let indexes: Vec<_> = claimed.ones().filter(is_overdue).collect();
        self.suspicion = (indexes.len() > tolerance).then_some(Suspicion {
            since: now,
            indexes,
            tolerance,
        });
    }

    /// Returns whether the relay has failed to send what it claimed, once. The claim may be for an
    /// update that it had only just received, so it gets time to stream that.
    pub fn take_verdict(&mut self, now: Monotonic, is_stalled: bool) -> bool {
        let is_forwarding = now - self.forwarded_at < FORWARDING_SPAN;
        let delay = match (is_forwarding, self.has_backlog) {
            _ if is_stalled => MAX_STREAM_DELAY,
            (true, true) => MAX_STREAM_DELAY,
            (false, false) => IDLE_STREAM_DELAY,
            _ => STREAM_DELAY,
        };
        self.suspicion
            .take_if(|suspicion| now - suspicion.since > delay)
            .is_some_and(
                |Suspicion {
                     since,
                     indexes,
                     tolerance,
                 }| {
                    let is_withheld = |index: &&usize| {
                        self.supplied_at
                            .get(**index)
                            .is_none_or(|(at, _)| *at < since)
                    };
                    indexes.iter().filter(is_withheld).count() > tolerance
                },
            )
    }
}

struct Suspicion {
    since: Monotonic,
    indexes: Vec<usize>,
    tolerance: usize,
}
