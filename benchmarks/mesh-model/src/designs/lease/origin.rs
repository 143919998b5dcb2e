//! Signs this node's update, and repeats it when a lease holder polls for it.

use super::{Context, Message, Node, StreamHeader, TokenBucket, parameter};
use crate::node::{Bundle, hash_pair};
use crate::units::Unit;
use std::rc::Rc;

/// A self-contained uplink with two tags, two leases and a count of live units, and one with a delta fix.
pub const UPLINK_LENGTHS: [usize; 2] = [71, 64];

pub struct Origin {
    pub leases: [Option<Unit>; 2],
    pub next_leases: [Option<Unit>; 2],
    pub live_count: usize,
    update: Option<Rc<Bundle>>,
    /// The primary that is known to expect this node's uplinks.
    pub joined: Option<Unit>,
    send_ms: i64,
    sent_ms: i64,
    copy_count: u32,
    attempt_count: u32,
    budget: TokenBucket,
}

impl Origin {
    pub fn new() -> Self {
        Self {
            leases: [None; 2],
            next_leases: [None; 2],
            live_count: 0,
            update: None,
            joined: None,
            send_ms: 0,
            sent_ms: 0,
            copy_count: 0,
            attempt_count: 0,
            budget: TokenBucket::new(20.0),
        }
    }
}

impl Node {
    pub fn get_phase(&self, primary: Unit) -> i64 {
        (hash_pair(7, primary as u64) % self.cadence as u64) as i64
    }

    pub fn get_uplink_ms(&self) -> f64 {
        (UPLINK_LENGTHS[1] + self.config.frame_overhead) as f64 * 1000.0
            / self.config.bytes_per_second
    }
    pub fn get_stagger_ms(&self) -> i64 {
        (self.get_uplink_ms() * self.peers.len() as f64 * parameter!("STAGGER", 0.9)) as i64
            / self.cadence
    }

    pub fn start_turn(&mut self, context: &mut Context, is_urgent: bool) {
        let phase = self.get_phase(self.origin.next_leases[0].unwrap_or(self.config.unit));
        let stagger_ms = self.get_stagger_ms();
        let origin = &mut self.origin;
        origin
            .budget
            .add_tokens(parameter!("UPLINKS_PER_TURN", 3) / self.cadence as f64);
        let is_due = origin
            .update
            .as_ref()
            .is_some_and(|update| self.slot - update.slot >= self.cadence);
        if is_urgent || is_due || self.slot % self.cadence == phase {
            origin.leases = origin.next_leases;
            origin.update = Some(context.sign_update());
            origin.send_ms = context.now_ms + context.rng.i64(0..=stagger_ms);
            (origin.copy_count, origin.attempt_count) = (1, 0);
        }
    }

    pub fn answer_poll(&mut self, context: &mut Context, sender: Unit, header: &StreamHeader) {
        let (origin, unit) = (&mut self.origin, self.config.unit);
        let Some(poll) = header
            .poll
            .as_ref()
            .filter(|_| origin.leases.contains(&Some(sender)))
        else {
            return;
        };
        if origin.leases[0] == Some(sender) && poll.joined.contains(unit) {
            origin.joined = Some(sender);
        }
        let is_joining = origin.leases[0] == Some(sender) && origin.joined != Some(sender);
        if (is_joining || poll.missing.contains(unit))
            && origin.copy_count == 0
            && poll.time_ms
                >= origin.sent_ms
                    + if self.config.is_ip_radio {
                        (parameter!("IP_GUARD_MS", 30) + self.listener.frame_delay_ms) as i64
                    } else {
                        0
                    }
        {
            origin.attempt_count += 1;
            origin.copy_count = origin
                .attempt_count
                .saturating_sub(parameter!("SINGLE_RETRIES", 0) as u32)
                .clamp(1, 3);
            origin.send_ms = context.now_ms + context.rng.i64(0..15);
        }
    }

    pub fn send_uplink(&mut self, context: &mut Context) {
        let origin = &mut self.origin;
        let Some(update) = origin
            .update
            .clone()
            .filter(|update| update.slot > self.peers[self.config.unit].head)
        else {
            return;
        };
        if context.queue_depth > Some(0)
            && context.now_ms - origin.sent_ms <= 5
            && self.collector.followers.is_empty()
        {
            origin.sent_ms = context.now_ms;
            return;
        }
        // A new primary cannot poll for a unit that it has not heard.
        let is_joined = origin.joined == origin.leases[0];
        if !is_joined
            && origin.copy_count == 0
            && origin.attempt_count < 3
            && context.now_ms
                > origin.sent_ms
                    + (parameter!("JOIN_MS", 150) + 6.0 * self.listener.frame_delay_ms) as i64
        {
            origin.attempt_count += 1;
            origin.copy_count = 1;
        }
        if origin.copy_count > 0 && context.now_ms >= origin.send_ms {
            origin.copy_count -= 1;
            if origin.budget.take_token(0.0) {
                (origin.sent_ms, origin.send_ms) = (context.now_ms, context.now_ms + 15);
                context.transmit(
                    UPLINK_LENGTHS[usize::from(is_joined)],
                    Message::Uplink {
                        leases: origin.leases,
                        live_count: origin.live_count,
                    },
                    vec![update],
                );
            }
        }
    }
}
