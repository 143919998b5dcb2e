//! How many messages of each class a key may keep in the mesh, and how fast it may add them.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{KeyId, MessageBody, Monotonic, ReceiptState};

/// Each has its own quota and rate, so that no kind of message can displace or delay another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Emergency,
    Cancellation,
    Order,
    Duty,
    Text,
    Division,
    Name,
    Tally,
    Receipt(ReceiptState),
}

#[derive(Clone, Copy)]
pub(super) struct Quota {
    /// Only the newest are held. A class that has a subject holds this many for each subject.
    pub held_count: usize,
    /// It exceeds `held_count`, so that a node that catches up is never limited.
    burst_count: u32,
    /// The time in which a key earns one more message.
    pub interval: Duration,
}

const INTERVAL: Duration = Duration::from_secs(10);
const COMMAND_INTERVAL: Duration = Duration::from_secs(1);
const SPARE_BURST_COUNT: u32 = 8;
/// Command may stand down or reassign a large fleet at once.
const FLEET_BURST_COUNT: u32 = 4096;

impl Class {
    pub fn from_body(body: &MessageBody) -> Self {
        match body {
            MessageBody::Emergency { .. } => Self::Emergency,
            MessageBody::Cancellation { .. } => Self::Cancellation,
            MessageBody::Receipt { state, .. } => Self::Receipt(*state),
            MessageBody::Duty { .. } => Self::Duty,
            MessageBody::Order { .. } => Self::Order,
            MessageBody::Tally { .. } => Self::Tally,
            MessageBody::Text { .. } => Self::Text,
            MessageBody::Division { .. } => Self::Division,
            MessageBody::Name { .. } => Self::Name,
        }
    }

    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Emergency | Self::Cancellation | Self::Order)
    }

    pub fn has_expiry(self) -> bool {
        matches!(
            self,
            Self::Receipt(_) | Self::Order | Self::Tally | Self::Text
        )
    }

    pub fn get_quota(self, has_command_role: bool) -> Quota {
        let (held_count, burst_count) = match (self, has_command_role) {
            // Each emergency has one cancellation at most, so their quota is the emergencies'.
            (Self::Cancellation, _) => (usize::MAX, 0),
            (Self::Duty | Self::Division | Self::Name, true) => (1, FLEET_BURST_COUNT),
            (Self::Duty | Self::Division | Self::Name, false) => (1, 1),
            (Self::Emergency | Self::Text, _) => (4, 4),
            (Self::Receipt(_), false) => (16, 16),
            (Self::Receipt(_), true) => (256, 256),
            (Self::Order, _) => (32, 32),
            (Self::Tally, _) => (64, 64),
        };
        Quota {
            held_count,
            burst_count: burst_count + SPARE_BURST_COUNT,
            interval: if has_command_role {
                COMMAND_INTERVAL
            } else {
                INTERVAL
            },
        }
    }
}

/// The generic cell rate algorithm: for each key and class, when its burst is available again.
#[derive(Default)]
pub(super) struct RateLimiter(BTreeMap<(KeyId, Class), Monotonic>);

impl RateLimiter {
    pub fn count_available(&self, now: Monotonic, key: KeyId, class: Class, quota: Quota) -> u32 {
        let debt = (self.0.get(&(key, class))).map_or(Duration::ZERO, |refill| *refill - now);
        (quota.burst_count).saturating_sub(debt.div_duration_f64(quota.interval).ceil() as u32)
    }

    pub fn charge_message(&mut self, now: Monotonic, key: KeyId, class: Class, quota: Quota) {
        let refill = self.0.entry((key, class)).or_default();
        *refill = now.max(*refill) + quota.interval;
    }

    pub fn remove_refilled(&mut self, now: Monotonic) {
        self.0.retain(|_, refill| *refill > now);
    }
}
