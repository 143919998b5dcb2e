//! Tells the pilot when no report means no knowledge, and not an empty sky.

use crate::alerts::IncompleteReason;

/// A text is sent in this round of an outage, so that a brief one makes none.
const FIRST_TEXT_ROUND: usize = 4;
const RECOVERY_TEXT: &str = "firemesh: working again";

/// Returns the text for a `reason` that leaves drones unreported, here or to others.
/// It fits a STATUSTEXT's 50 bytes.
pub(super) fn describe_outage(reason: IncompleteReason) -> Option<&'static str> {
    match reason {
        IncompleteReason::NoTime => Some("firemesh: no GNSS time, traffic unknown"),
        IncompleteReason::NoContact => Some("firemesh: no radio contact, traffic unknown"),
        IncompleteReason::Unheard => Some("firemesh: other units do not see this drone"),
        IncompleteReason::CatchingUp | IncompleteReason::UnreadablePerimeter => None,
    }
}

#[derive(Default)]
pub(super) struct OutageAnnouncer {
    round_count: usize,
}

impl OutageAnnouncer {
    /// Takes each round's `outage`, and returns the text to send in it.
    pub fn select_text(&mut self, outage: Option<&'static str>) -> Option<&'static str> {
        if outage.is_none() {
            let was_announced = std::mem::take(&mut self.round_count) >= FIRST_TEXT_ROUND;
            return was_announced.then_some(RECOVERY_TEXT);
        }
        self.round_count += 1;
        outage.filter(|_| self.round_count % super::WARNING_PERIOD == FIRST_TEXT_ROUND)
    }
}
