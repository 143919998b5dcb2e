//! Priorities between radios, on a channel that shares its airtime equally among them.
//!
//! A sender of less urgent frames pauses for a multiple of the time that its last frame waited for
//! the air. That costs nothing on an idle channel, and divides its share of a full one.

use crate::parameters::*;

pub struct Precedence {
    /// When the frame in the radio would have left an idle channel, and whether it has a record.
    queued: Option<(Ms, bool)>,
    /// From when the node may send: any frame, a record without credit, and another node's bundle.
    pub frame_ms: Ms,
    pub record_ms: Ms,
    pub forward_ms: Ms,
    /// True if a frame waits longer for the air than for its outcome.
    pub is_contended: bool,
}

impl Default for Precedence {
    fn default() -> Self {
        Self {
            queued: None,
            frame_ms: NEVER,
            record_ms: NEVER,
            forward_ms: NEVER,
            is_contended: false,
        }
    }
}

impl Precedence {
    pub fn add_frame(&mut self, now_ms: Ms, airtime_ms: Ms, is_record: bool) {
        self.queued = Some((now_ms + airtime_ms + 1, is_record));
    }

    /// Call it while the radio is empty. Crews yield, because one drone replaces many of them.
    pub fn observe_departure(&mut self, departed_ms: Ms, is_crew: bool, is_congested: bool) {
        let Some((idle_ms, is_record)) = self.queued.take() else {
            return;
        };
        let wait_ms = (departed_ms - idle_ms).max(0);
        let get_end_ms = |wait_count: Ms| departed_ms + MAX_YIELD_MS.min(wait_count * wait_ms);
        self.is_contended = wait_ms > CONTENDED_WAIT_MS;
        if is_crew && is_congested {
            self.frame_ms = get_end_ms(CREW_YIELD_COUNT);
        }
        if is_record {
            self.record_ms = get_end_ms(RECORD_YIELD_COUNT);
        } else if is_crew {
            self.forward_ms = get_end_ms(CREW_FORWARD_YIELD_COUNT);
        }
    }
}
