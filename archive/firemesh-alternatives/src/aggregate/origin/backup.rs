//! Sends the node's updates to a second relay while that relay gets them from nowhere else.
//!
//! It blames nobody, so it needs no evidence beyond the lack. That covers a censor, a stream that
//! others cannot read, and a primary that others have suspended. Only fleets that sign in every
//! slot have the airtime.

use std::time::Duration;

use firemesh_types::{FrameType, Monotonic, Slot, UnitId};
use rand::Rng;

use super::{MAX_UPLINK_RUN_LENGTH, encode_own_run};
use crate::aggregate::context::{Context, Ticket, ms};
use crate::aggregate::peers::Peers;
use crate::aggregate::wire::uplink::Uplink;

/// On the activity clock. A unit is overdue for less than this after a lost uplink or a jamming burst.
const LACK_DELAY: Duration = ms(200);
/// A relay announces several times in this span.
const LACK_MEMORY: Duration = ms(1000);
const MIN_DURATION: Duration = ms(2000);
const MAX_DURATION: Duration = ms(32_000);
/// A backup that is needed again this soon after its end lasts four times as long.
const RELAPSE_SPAN: Duration = ms(3000);
/// The delay before each repeat in one slot. The long one leaves time for the relay's bundle.
const REPEAT_DELAYS: [Duration; 3] = [ms(30), ms(220), ms(30)];
/// Later repeats are explicit, in case the relay cannot resolve the run.
const IMPLICIT_SEND_COUNT: usize = 2;

#[derive(Default)]
pub struct Backup {
    lack: Option<Lack>,
    relay: Option<UnitId>,
    until: Monotonic,
    duration: Duration,
    slot: Slot,
    send_count: usize,
    send_at: Option<Monotonic>,
    ticket: Ticket,
}

/// A relay whose digests lack this unit, with the activity clock at the first and the last of them.
struct Lack {
    relay: UnitId,
    since: Duration,
    seen_at: Duration,
}

impl Backup {
    /// Takes the new digest of a relay other than the primary.
    pub fn check_digest(&mut self, context: &Context, peers: &Peers, relay: UnitId) -> Option<()> {
        let (now, activity, peer) = (
            context.time.now,
            peers.get_activity(),
            peers.heard.get(&relay)?,
        );
        let is_held = (peer.announce.digest.live).contains(context.get_own_unit().to_index());
        self.lack.take_if(|lack| {
            lack.relay == relay && is_held || activity > lack.seen_at + LACK_MEMORY
        });
        if is_held || context.schedule.cadence > 1 || peers.is_congested() || peers.is_merging(now)
        {
            return None;
        }
        let lack = self.lack.get_or_insert(Lack {
            relay,
            since: activity,
            seen_at: activity,
        });
        if lack.relay == relay {
            lack.seen_at = activity;
        }
        if lack.relay != relay || activity < lack.since + LACK_DELAY {
            return None;
        }
        if now >= self.until {
            tracing::debug!(%relay, "backup");
            self.duration = if now - self.until < RELAPSE_SPAN {
                (self.duration * 4).clamp(MIN_DURATION, MAX_DURATION)
            } else {
                MIN_DURATION
            };
        }
        if self.relay.replace(relay) != Some(relay) {
            self.slot = 0;
        }
        // Another relay that lacks this unit too gets the next turn.
        (self.until, self.lack) = (now + self.duration, None);
        Some(())
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        primary: Option<UnitId>,
    ) -> Option<()> {
        let now = context.time.now;
        (self.relay).take_if(|relay| now >= self.until || primary == Some(*relay));
        let relay = self.relay?;
        let slot = context.replica.own_log.get_segment().last()?.slot();
        if slot != self.slot {
            let delay_ms = (context.replica.rng).random_range(0..=context.schedule.stagger_ms);
            (self.slot, self.send_count) = (slot, 0);
            self.send_at = Some(now + ms(delay_ms as u64));
        }
        let coverage = &peers.heard.get(&relay)?.coverage;
        let held_slot = coverage.get_supplied_slot(context.get_own_unit());
        if held_slot >= slot || !context.is_due(self.send_at?) || !context.is_sent(self.ticket) {
            return None;
        }
        let send_key = context.get_send_key(relay)?;
        let run_length = (slot - held_slot).min(MAX_UPLINK_RUN_LENGTH) as usize;
        let uplink = Uplink {
            slot,
            signature: (context.replica.own_log.sign_head(run_length)?)
                .seal()
                .clone(),
            run: encode_own_run(context, run_length, |base_slot| {
                base_slot == held_slot && self.send_count < IMPLICIT_SEND_COUNT
            }),
            is_joining: false,
            is_dependent: true,
            signs_every_slot: false,
        };
        let frame = uplink.encode(context.get_own_unit(), &send_key);
        self.ticket = context.transmit(frame, FrameType::Uplink);
        self.send_at = (REPEAT_DELAYS.get(self.send_count)).map(|delay| now + *delay);
        self.send_count += 1;
        Some(())
    }
}
