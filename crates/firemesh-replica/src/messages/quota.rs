//! How many messages of each class a key may keep in the mesh, and how fast it may add them.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_sync::Collection;
use firemesh_types::{
    KeyId, Message, MessageBody, Monotonic, ReceiptState, TRAFFIC_REPORT_INTERVAL, UnitId, ZoneKind,
};

/// Each has its own quota and rate, so that no kind of message can displace or delay another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Emergency,
    Cancellation,
    Order,
    Supersession,
    Duty,
    Text,
    Division,
    Name,
    Zone(ZoneKind),
    Tally,
    Receipt(ReceiptState),
    Traffic,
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
/// How long after its flood a sender stays refused, for that key and class alone.
const MAX_PENALTY: Duration = Duration::from_secs(60);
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
            MessageBody::Supersession { .. } => Self::Supersession,
            MessageBody::Tally { .. } => Self::Tally,
            MessageBody::Text { .. } => Self::Text,
            MessageBody::Division { .. } => Self::Division,
            MessageBody::Name { .. } => Self::Name,
            MessageBody::Traffic(_) => Self::Traffic,
            MessageBody::Zone(zone) => Self::Zone(zone.kind),
        }
    }

    /// Command's acknowledgement of an emergency does not wait behind the receipts of an order.
    pub fn get_collection(self, has_command_role: bool) -> Collection {
        match self {
            Self::Emergency
            | Self::Cancellation
            | Self::Order
            | Self::Supersession
            | Self::Tally => Collection::UrgentMessages,
            Self::Zone(kind) if kind.is_restricted() => Collection::UrgentMessages,
            Self::Receipt(_) if !has_command_role => Collection::Receipts,
            _ => Collection::Messages,
        }
    }

    pub fn has_expiry(self) -> bool {
        matches!(
            self,
            Self::Receipt(_) | Self::Order | Self::Supersession | Self::Tally | Self::Text
        )
    }

    pub fn get_quota(self, has_command_role: bool) -> Quota {
        let (held_count, burst_count) = match (self, has_command_role) {
            // Each emergency or zone has one cancellation at most, so their quota is that one's.
            (Self::Cancellation, _) => (usize::MAX, 0),
            (Self::Duty | Self::Division | Self::Name, true) => (1, FLEET_BURST_COUNT),
            (Self::Duty | Self::Division | Self::Name, false) | (Self::Traffic, _) => (1, 1),
            (Self::Emergency | Self::Text, _) => (4, 4),
            (Self::Receipt(_), false) => (16, 16),
            (Self::Receipt(_), true) => (256, 256),
            (Self::Zone(_), false) => (16, 16),
            (Self::Zone(_), true) => (64, 64),
            (Self::Order | Self::Supersession, _) => (32, 32),
            (Self::Tally, _) => (64, 64),
        };
        Quota {
            held_count,
            burst_count: burst_count + SPARE_BURST_COUNT,
            interval: match self {
                Self::Traffic => TRAFFIC_REPORT_INTERVAL,
                _ if has_command_role => COMMAND_INTERVAL,
                _ => INTERVAL,
            },
        }
    }
}

/// The generic cell rate algorithm. Each account holds the time at which its burst is whole again.
#[derive(Default)]
pub(super) struct RateLimiter {
    refills: BTreeMap<(KeyId, Class), Monotonic>,
    /// For each neighbour that has offered more of a key than its rate allows, with the highest serial.
    sender_refills: BTreeMap<(Option<UnitId>, KeyId, Class), (Monotonic, u64)>,
}

impl Quota {
    fn count_available(self, now: Monotonic, refill: Monotonic) -> u32 {
        let used_count = (refill - now).div_duration_f64(self.interval).ceil();
        self.burst_count.saturating_sub(used_count as u32)
    }
}

impl RateLimiter {
    pub fn count_available(&self, now: Monotonic, key: KeyId, class: Class, quota: Quota) -> u32 {
        quota.count_available(now, self.refills.get(&(key, class)).copied().unwrap_or(now))
    }

    /// Returns whether the rate of its key allows a new `message` from `sender`.
    ///
    /// An honest neighbour passes on no more than that rate. One that offers more pays for refused
    /// messages too, and so gets nothing in while it floods. Otherwise each node would take other
    /// samples of the flood, and their sets would never agree.
    pub fn admit_message(
        &mut self,
        now: Monotonic,
        sender: Option<UnitId>,
        message: &Message,
        quota: Quota,
    ) -> bool {
        let (key, class) = (message.key, Class::from_body(&message.body));
        let has_room = self.count_available(now, key, class, quota) > 0;
        if has_room && !self.sender_refills.contains_key(&(sender, key, class)) {
            return true;
        }
        let (refill, max_serial) = self.sender_refills.entry((sender, key, class)).or_default();
        // An answer repeats what this node has refused.
        if message.serial > *max_serial {
            *max_serial = message.serial;
            *refill = (now.max(*refill) + quota.interval)
                .min(now + quota.interval * quota.burst_count + MAX_PENALTY);
        }
        has_room && quota.count_available(now, *refill) > 0
    }

    pub fn charge_message(&mut self, now: Monotonic, key: KeyId, class: Class, quota: Quota) {
        let refill = self.refills.entry((key, class)).or_default();
        *refill = now.max(*refill) + quota.interval;
    }

    pub fn remove_refilled(&mut self, now: Monotonic) {
        self.refills.retain(|_, refill| *refill > now);
        self.sender_refills.retain(|_, (refill, _)| *refill > now);
    }
}
