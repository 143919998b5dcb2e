//! How many messages of each class a key may keep in the mesh, and how fast it may add them.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_sync::Collection;
use firemesh_types::{
    KeyId, MessageBody, Monotonic, ReceiptState, TRAFFIC_REPORT_INTERVAL, UnitId, ZoneKind,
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
    /// How many the signer may add at once.
    burst_count: u32,
    /// How many more a receiver takes at once, so that one that catches up still takes the signer's burst.
    catch_up_count: u32,
    /// The time in which a key earns one more message.
    pub interval: Duration,
}

const INTERVAL: Duration = Duration::from_secs(10);
const COMMAND_INTERVAL: Duration = Duration::from_secs(1);
/// No rate stops the signer of an emergency. So a receiver earns a whole quota of them, and of their
/// cancellations, in about the time after which it reports a neighbour as undelivering.
const EMERGENCY_RECEIVER_INTERVAL: Duration = Duration::from_secs(2);
/// How long after its flood a sender stays refused, for that key and class alone.
const MAX_PENALTY: Duration = Duration::from_secs(60);
const SPARE_BURST_COUNT: u32 = 8;
/// Command may stand down or reassign a large fleet at once.
const FLEET_BURST_COUNT: u32 = 4096;
/// Twice the orders of one command key in a day of 600 units.
const ORDER_COUNT: usize = 1024;
const EMERGENCY_COUNT: usize = 16;

/// The key and the class whose rate a message uses.
pub(super) type Account = (KeyId, Class);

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

    /// `is_for_text` is true for the receipt of a text. Neither changes an alert, so neither withholds
    /// the all-clear. Command's acknowledgement of an emergency does not wait behind a fleet's receipts.
    pub fn get_collection(self, has_command_role: bool, is_for_text: bool) -> Collection {
        match self {
            Self::Emergency
            | Self::Cancellation
            | Self::Order
            | Self::Supersession
            | Self::Tally
            | Self::Zone(_) => Collection::UrgentMessages,
            Self::Receipt(_) if is_for_text || !has_command_role => Collection::Receipts,
            Self::Text => Collection::Receipts,
            _ => Collection::Messages,
        }
    }

    pub fn has_expiry(self) -> bool {
        matches!(self, Self::Order | Self::Supersession | Self::Text)
    }

    /// Returns whether a node holds it exactly while it holds the message that it answers.
    pub fn is_bound_to_target(self) -> bool {
        matches!(self, Self::Receipt(_) | Self::Tally | Self::Cancellation)
    }

    /// Returns the quota under which other nodes take a key's messages.
    pub fn get_receiver_quota(self, has_command_role: bool) -> Quota {
        let quota = self.get_quota(has_command_role);
        Quota {
            burst_count: quota.burst_count + quota.catch_up_count,
            catch_up_count: 0,
            interval: match self {
                Self::Emergency | Self::Cancellation => {
                    quota.interval.min(EMERGENCY_RECEIVER_INTERVAL)
                }
                _ => quota.interval,
            },
            ..quota
        }
    }

    pub fn get_quota(self, has_command_role: bool) -> Quota {
        let (held_count, burst_count, catch_up_count) = match (self, has_command_role) {
            // A target has one cancellation, and one receipt of each unit.
            (Self::Cancellation, _) => (usize::MAX, 12, EMERGENCY_COUNT as u32),
            (Self::Receipt(_), _) => (usize::MAX, 16, 0),
            (Self::Duty | Self::Division | Self::Name, true) => {
                (1, FLEET_BURST_COUNT, FLEET_BURST_COUNT)
            }
            (Self::Duty | Self::Division | Self::Name, false) => (1, 1, 1),
            (Self::Traffic, _) => (1, 1, 0),
            (Self::Emergency, _) => (EMERGENCY_COUNT, 4, EMERGENCY_COUNT as u32),
            (Self::Text, _) => (16, 4, 16),
            (Self::Zone(_), false) => (16, 16, 16),
            (Self::Zone(_), true) => (64, 64, 64),
            (Self::Order | Self::Supersession, _) => (ORDER_COUNT, 256, ORDER_COUNT as u32),
            // An order has one, until an issuer that has lost its disk merges those of its boots.
            (Self::Tally, _) => (8, 256, ORDER_COUNT as u32),
        };
        Quota {
            held_count,
            burst_count: burst_count + SPARE_BURST_COUNT,
            catch_up_count,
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
    refills: BTreeMap<Account, Monotonic>,
    /// For each neighbour that has offered more of a key than its rate allows, with the highest serial.
    sender_refills: BTreeMap<(Option<UnitId>, Account), (Monotonic, u64)>,
}

impl Quota {
    fn count_available(self, now: Monotonic, refill: Monotonic) -> u32 {
        let used_count = (refill - now).div_duration_f64(self.interval).ceil();
        self.burst_count.saturating_sub(used_count as u32)
    }
}

impl RateLimiter {
    pub fn count_available(&self, now: Monotonic, account: Account, quota: Quota) -> u32 {
        quota.count_available(now, self.refills.get(&account).copied().unwrap_or(now))
    }

    /// Returns whether the rate of `account` allows a new message with `serial` from `sender`.
    ///
    /// An honest neighbour passes on no more than that rate. One that offers more pays for refused
    /// messages too, and so gets nothing in while it floods. Otherwise each node would take other
    /// samples of the flood, and their sets would never agree.
    pub fn admit_message(
        &mut self,
        now: Monotonic,
        sender: Option<UnitId>,
        (account, serial): (Account, u64),
        quota: Quota,
    ) -> bool {
        let has_room = self.count_available(now, account, quota) > 0;
        if has_room && !self.sender_refills.contains_key(&(sender, account)) {
            return true;
        }
        let (refill, max_serial) = self.sender_refills.entry((sender, account)).or_default();
        // An answer repeats what this node has refused.
        if serial > *max_serial {
            *max_serial = serial;
            *refill = (now.max(*refill) + quota.interval)
                .min(now + quota.interval * quota.burst_count + MAX_PENALTY);
        }
        has_room && quota.count_available(now, *refill) > 0
    }

    /// An empty account stays empty, so that a message which needs no rate leaves no debt.
    pub fn charge_message(&mut self, now: Monotonic, account: Account, quota: Quota) {
        if self.count_available(now, account, quota) > 0 {
            let refill = self.refills.entry(account).or_default();
            *refill = now.max(*refill) + quota.interval;
        }
    }

    pub fn remove_refilled(&mut self, now: Monotonic) {
        self.refills.retain(|_, refill| *refill > now);
        self.sender_refills.retain(|_, (refill, _)| *refill > now);
    }
}
