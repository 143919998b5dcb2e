//! Reads the time, and nothing else, from broadcasts that admission refuses as stale. The node's own
//! time may be the wrong one.

use firemesh_clock::TimeSource;
use firemesh_dissemination::define_context;
use firemesh_dissemination::view::parts::Replica;
use firemesh_dissemination::view::{Reads, View};
use firemesh_dissemination::wire::broadcast::{Broadcast, ReceiverTags};
use firemesh_link::budget::Budget;
use firemesh_link::frame::{HEADER_BYTES, SIGNATURE_BYTES, Stamp};
use firemesh_types::UnitId;

use crate::composition::observe_peer_time;

define_context! {
    read: [],
    write: [Link, Outputs, Replica],
}

const FRAME_CHECK_RATE_HZ: f64 = 20.0;

pub struct TimeEvidence {
    frame_budget: Budget,
}

impl Default for TimeEvidence {
    fn default() -> Self {
        Self {
            frame_budget: Budget::new(FRAME_CHECK_RATE_HZ, FRAME_CHECK_RATE_HZ),
        }
    }
}

impl TimeEvidence {
    /// Counts a signed broadcast as a vote on the time.
    pub fn observe_stale_frame(&mut self, context: &mut Context, unit: UnitId, frame: &[u8]) {
        let now = context.time.now;
        if self.frame_budget.try_spend(now, 1.0)
            && let Some(broadcast) = authenticate_broadcast(context, unit, frame)
        {
            observe_peer_time(context, unit, broadcast.time_ms, broadcast.time_source);
        }
    }
}

/// A node without GNSS time shows no update of a key whose rotation is scheduled, but takes its
/// broadcasts like any forwarder's. It takes only times before that rotation, which a replay has too.
pub fn verify_with_earlier_key(
    context: &View<impl Reads<Replica>>,
    unit: UnitId,
    broadcast: &Broadcast,
    message: &[u8],
    signature: &[u8; SIGNATURE_BYTES],
) -> bool {
    let replica = &context.replica;
    let slot = replica.get_incident().to_slot(broadcast.time_ms);
    !replica.clock.has_gnss_time()
        && broadcast.time_source > TimeSource::WallClock
        && (replica.directory.find_earlier_certificate(unit, slot))
            .is_some_and(|certificate| certificate.verify_frame(message, signature))
}

fn authenticate_broadcast<'a>(
    context: &Context,
    unit: UnitId,
    frame: &'a [u8],
) -> Option<Broadcast<'a>> {
    let (message, signature) = frame.split_last_chunk::<SIGNATURE_BYTES>()?;
    let (stamp, body) = Stamp::decode(message.get(HEADER_BYTES..)?)?;
    let broadcast = Broadcast::decode(stamp, ReceiverTags::decode(body)?.1, context.time.slot)?;
    let certificate = context.replica.directory.get_current(unit)?;
    certificate
        .verify_frame(message, signature)
        .then_some(broadcast)
}
