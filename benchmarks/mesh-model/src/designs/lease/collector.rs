//! Polls for and sums the uplinks of followers. A standby does the same later, for updates that it has not seen in a bundle.

use super::{Context, Message, Node, parameter};
use crate::node::{Bundle, Frame, SLOT_MS, Slot};
use crate::units::{Unit, UnitSet, estimate_set_length};
use std::{collections::BTreeMap, rc::Rc};

#[derive(Clone)]
pub struct Poll {
    pub time_ms: i64,
    pub missing: UnitSet,
    pub joined: UnitSet,
}

impl Poll {
    pub fn get_length(&self, unit_count: usize) -> usize {
        [self.missing, self.joined]
            .iter()
            .map(|set| estimate_set_length(set.len(), unit_count))
            .sum()
    }
}

pub struct Follower {
    slot: Slot,
    due_slot: Slot,
    pub is_primary: bool,
    is_new: bool,
    update: Option<Rc<Bundle>>,
}

#[derive(Default)]
pub struct Collector {
    pub followers: BTreeMap<Unit, Follower>,
    closed_ms: i64,
    backlog_delay_ms: i64,
}

impl Collector {
    pub fn get_primary_count(&self) -> usize {
        self.followers
            .values()
            .filter(|follower| follower.is_primary)
            .count()
    }
}

impl Node {
    pub fn collect_uplink(&mut self, frame: &Frame<Message>, leases: &[Option<Unit>; 2]) {
        let update = &frame.bundles[0];
        let Some(rank) = leases
            .iter()
            .position(|&lease| lease == Some(self.config.unit))
            .filter(|_| !update.members.is_empty())
        else {
            return;
        };
        let phase = self.get_phase(leases[0].unwrap_or(0));
        let due_slot = update.slot + 1 + (phase - update.slot - 1).rem_euclid(self.cadence);
        let is_new = rank == 0 && frame.length == super::origin::UPLINK_LENGTHS[0];
        self.collector.followers.insert(
            frame.sender,
            Follower {
                slot: update.slot,
                due_slot,
                is_primary: rank == 0,
                is_new,
                update: Some(update.clone()),
            },
        );
    }

    pub fn expire_followers(&mut self) {
        let (peers, oldest_slot) = (&self.peers, self.slot - 2 * self.cadence - 1);
        // A later update that came another way shows, in its signed leases, that the follower has moved.
        self.collector.followers.retain(|&unit, follower| {
            follower.slot >= oldest_slot
                && !(follower.is_primary && peers[unit].head > follower.slot)
        });
    }

    pub fn get_standby_delay_ms(&self) -> i64 {
        self.collector.backlog_delay_ms
            + (parameter!("MARGIN_MS", 100)
                + parameter!("TIMEOUT_GAIN", 1.5) * self.listener.arrival_age_ms)
                as i64
    }

    pub fn create_poll(&self, now_ms: i64) -> Option<Poll> {
        let mut poll = Poll {
            time_ms: now_ms,
            missing: UnitSet::default(),
            joined: UnitSet::default(),
        };
        for (&unit, follower) in &self.collector.followers {
            let delay_ms = if follower.is_primary {
                self.get_stagger_ms() + 25
            } else {
                self.get_standby_delay_ms()
            };
            if self.peers[unit].head <= follower.slot
                && now_ms >= follower.due_slot * SLOT_MS + delay_ms
            {
                poll.missing.insert(unit);
            }
            if follower.is_new
                && follower.update.is_some()
                && now_ms >= follower.slot * SLOT_MS + delay_ms
            {
                poll.joined.insert(unit);
            }
        }
        (!poll.missing.is_empty() || !poll.joined.is_empty()).then_some(poll)
    }

    pub fn close_bundles(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        if now_ms % 20 == 0 {
            self.collector.backlog_delay_ms =
                if !self.collector.followers.is_empty() && self.is_primary_backlogged(now_ms) {
                    parameter!("BACKLOG_DELAY_MS", 3000) as i64
                } else {
                    0
                };
        }
        if now_ms % 10 != 0
            || now_ms < self.collector.closed_ms + parameter!("BATCH_MS", 150) as i64
        {
            return;
        }
        let standby_delay_ms = self.get_standby_delay_ms();
        let mut ready: BTreeMap<Slot, Vec<Rc<Bundle>>> = BTreeMap::new();
        let is_complete = !self.collector.followers.is_empty()
            && self
                .create_poll(now_ms)
                .is_none_or(|poll| poll.missing.is_empty() && poll.joined.len() < 3);
        for (&unit, follower) in &mut self.collector.followers {
            follower
                .update
                .take_if(|update| update.slot <= self.peers[unit].head);
            let wait_ms = if is_complete {
                100
            } else {
                parameter!("CLOSE_MS", 330) as i64
            };
            if now_ms
                >= follower.slot * SLOT_MS
                    + wait_ms
                    + if follower.is_primary {
                        0
                    } else {
                        standby_delay_ms - 90
                    }
                && let Some(update) = follower.update.take()
            {
                ready.entry(follower.slot).or_default().push(update);
            }
        }
        for updates in ready.values() {
            self.collector.closed_ms = now_ms;
            let bundle = context.sum_bundles(updates);
            self.accept_bundle(context, self.config.unit, &bundle);
        }
    }
}
