//! Tells when many neighbours do the same thing at once. It is a hint: a flooder can fake their names.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

const MAX_MEMBER_COUNT: usize = 32;

/// The last few distinct senders of one kind of frame, newest first.
#[derive(Default)]
pub struct Crowd(VecDeque<(UnitId, Monotonic)>);

impl Crowd {
    pub fn add_sender(&mut self, now: Monotonic, unit: UnitId) {
        self.0.retain(|(other, _)| *other != unit);
        self.0.truncate(MAX_MEMBER_COUNT - 1);
        self.0.push_front((unit, now));
    }

    pub fn count_senders(&self, now: Monotonic, span: Duration) -> usize {
        self.0.iter().take_while(|(_, at)| now - *at < span).count()
    }
}
