//! Whether the node can read what it hears.

use crate::parameters::*;

pub struct Contact {
    /// When a frame last arrived on the hop key in use, and when an authentic one did.
    own_key_ms: Ms,
    authentic_ms: Ms,
    /// When a frame last arrived on another hop key, and when one did that the node could not read
    /// for any lack of keys.
    other_key_ms: Ms,
    unreadable_ms: Ms,
}

impl Contact {
    pub fn new(boot_ms: Ms) -> Self {
        Self {
            own_key_ms: NEVER,
            authentic_ms: boot_ms + FIRST_CONTACT_MS - ISOLATION_MS,
            other_key_ms: NEVER,
            unreadable_ms: NEVER,
        }
    }

    pub fn observe_own_key_frame(&mut self, now_ms: Ms) {
        self.own_key_ms = now_ms;
    }

    pub fn observe_authentic_frame(&mut self, now_ms: Ms) {
        self.authentic_ms = now_ms;
    }

    pub fn observe_undecryptable_frame(&mut self, now_ms: Ms) {
        (self.other_key_ms, self.unreadable_ms) = (now_ms, now_ms);
    }

    pub fn observe_unreadable_frame(&mut self, now_ms: Ms) {
        self.unreadable_ms = now_ms;
    }

    pub fn is_isolated(&self, now_ms: Ms) -> bool {
        now_ms - self.authentic_ms >= ISOLATION_MS
    }

    /// Returns whether the neighbours may use a hop key that this node lacks. Junk can cause it. An
    /// overloaded channel cannot, because its late frames still arrive.
    pub fn may_lack_hop_key(&self, now_ms: Ms) -> bool {
        self.is_isolated(now_ms) && now_ms - self.own_key_ms >= ISOLATION_MS
            || self.has_undecryptable_traffic(now_ms)
    }

    pub fn has_undecryptable_traffic(&self, now_ms: Ms) -> bool {
        now_ms - self.other_key_ms < ISOLATION_MS
    }

    pub fn has_only_unreadable_traffic(&self, now_ms: Ms) -> bool {
        self.is_isolated(now_ms) && self.has_unreadable_traffic(now_ms)
    }

    pub fn has_unreadable_traffic(&self, now_ms: Ms) -> bool {
        now_ms - self.unreadable_ms < ISOLATION_MS
    }
}
