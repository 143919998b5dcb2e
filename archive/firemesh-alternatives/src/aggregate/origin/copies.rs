//! Answers a relay's later polls with several copies of the uplink.
//!
//! One uplink in 60,000 is lost twelve times in a row, and on a full channel twelve polls take over a second.

use firemesh_types::Monotonic;

use firemesh_proto::common::budget::Budget;

/// The uplinks that answer the first, second, third and each later poll of a slot.
const UPLINK_COUNTS: [u8; 4] = [1, 1, 3, 6];
/// A relay that polls without cause gets few copies.
const COPY_RATE_HZ: f64 = 0.2;
const MAX_COPY_COUNT: f64 = 14.0;

pub struct Copies {
    poll_count: usize,
    due_count: u8,
    budget: Budget,
}

impl Default for Copies {
    fn default() -> Self {
        Self {
            poll_count: 0,
            due_count: 0,
            budget: Budget::new(COPY_RATE_HZ, MAX_COPY_COUNT),
        }
    }
}

impl Copies {
    pub fn begin_slot(&mut self) {
        (self.poll_count, self.due_count) = (0, 0);
    }

    pub fn note_poll(&mut self) {
        self.due_count = UPLINK_COUNTS[self.poll_count.min(UPLINK_COUNTS.len() - 1)] - 1;
        self.poll_count += 1;
    }

    /// Returns whether a copy should follow the uplink that has just left.
    pub fn take_copy(&mut self, now: Monotonic) -> bool {
        let is_due = self.due_count > 0 && self.budget.try_spend(now, 1.0);
        self.due_count -= u8::from(is_due);
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_grow_with_each_poll_until_the_budget_is_spent() {
        let mut copies = Copies::default();
        let counts: [usize; 7] = std::array::from_fn(|_| {
            copies.note_poll();
            (0..)
                .take_while(|_| copies.take_copy(Monotonic::default()))
                .count()
        });
        assert_eq!(counts, [0, 0, 2, 5, 5, 2, 0]);
    }
}
