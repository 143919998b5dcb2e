//! Brings both first certificates of an id that the authority has issued twice to every node.
//!
//! Until then each side blames the other for its bundles, so the search also works between nodes
//! that ignore each other.

use std::sync::Arc;

use firemesh_dissemination::context::Context;
use firemesh_dissemination::tasks::puller::send_request;
use firemesh_dissemination::wire::broadcast::{Broadcast, ReceiverTags};
use firemesh_dissemination::wire::request::{Envelope, RecordFilter, Request};
use firemesh_link::budget::Budget;
use firemesh_link::frame::{FrameKind, HEADER_BYTES, SIGNATURE_BYTES, Stamp};
use firemesh_log::{Certificate, Record};
use firemesh_types::{Slot, UnitId};
use rand::Rng;

use crate::parameters::*;
use crate::tasks::key_spread::send_tagged_record;
use crate::tasks::synchronizer::Contention;

/// For the requests and for the answers, which a liar can cause.
const CONFLICT_SHARE: Share = Share {
    fraction: 0.005,
    burst_count: 2.0,
    frame_bytes: 350,
    double_cost_congestion: 0.5,
};
const ANSWER_BURST_COUNT: f64 = 4.0;
const IGNORED_FRAME_RATE_HZ: f64 = 20.0;

pub struct ConflictSearch {
    contention: Contention,
    answer_budget: Budget,
    ignored_frame_budget: Budget,
}

impl Default for ConflictSearch {
    fn default() -> Self {
        Self {
            contention: Contention::new(0),
            answer_budget: Budget::default(),
            ignored_frame_budget: Budget::new(IGNORED_FRAME_RATE_HZ, IGNORED_FRAME_RATE_HZ),
        }
    }
}

impl ConflictSearch {
    /// Takes `Digest::certificate_checksum` of `holder` for `slot`.
    pub fn observe_checksum(
        &mut self,
        context: &mut Context,
        holder: UnitId,
        slot: Slot,
        checksum: u8,
    ) {
        let search = &mut self.contention;
        if checksum != context.replica.compute_certificate_checksum(slot)
            && search.is_won(context, 0)
            && context.try_spend_share(
                &mut search.budget,
                CONFLICT_SHARE,
                CONFLICT_SHARE.frame_bytes,
            )
        {
            let ids = Vec::from_iter(
                iter_certificates(context).map(|certificate| certificate.get_fingerprint()),
            );
            let request = Request {
                certificates: Some(RecordFilter::new(&ids, context.rng.random())),
                ..Request::default()
            };
            send_request(context, holder, request);
        }
    }

    /// Answers in frames of their own, which a node takes from anyone.
    pub fn answer_request(
        &mut self,
        context: &mut Context,
        requester: UnitId,
        filter: &RecordFilter,
    ) {
        let missing = iter_certificates(context)
            .filter(|certificate| filter.is_missing(certificate.get_fingerprint()))
            .take(ANSWER_BURST_COUNT as usize)
            .map(|certificate| Record::Certificate(certificate.clone()).encode());
        let share = Share {
            burst_count: 2.0 * ANSWER_BURST_COUNT,
            ..CONFLICT_SHARE
        };
        for bytes in Vec::from_iter(missing) {
            if context.try_spend_share(&mut self.answer_budget, share, bytes.len()) {
                send_tagged_record(context, requester, &bytes);
            }
        }
    }

    /// Takes a frame in the name of a blamed `sender`. A digest is not verified, and only leads to a request.
    pub fn observe_ignored_frame(
        &mut self,
        context: &mut Context,
        kind: FrameKind,
        sender: UnitId,
        frame: &[u8],
    ) -> Option<()> {
        if context.replica.directory.get_trusted_kind(sender).is_none()
            || !self.ignored_frame_budget.try_spend(context.time.now, 1.0)
        {
            return None;
        }
        if kind == FrameKind::Request {
            let envelope = Envelope::decode(frame, context.time.unix_ms)
                .filter(|envelope| envelope.target == context.get_own_unit())?;
            (context.get_receive_key(sender)).filter(|key| envelope.is_authentic(key))?;
            let filter = envelope.read_request(context.time.slot)?.certificates?;
            self.answer_request(context, sender, &filter);
        } else if kind == FrameKind::Broadcast {
            let (message, _) = frame.split_last_chunk::<SIGNATURE_BYTES>()?;
            let (stamp, body) = Stamp::decode(message.get(HEADER_BYTES..)?)?;
            let broadcast =
                Broadcast::decode(stamp, ReceiverTags::decode(body)?.1, context.time.slot)?;
            let digest = broadcast.digest?;
            if digest.first_unknown_unit == context.replica.records.find_first_unknown_unit() {
                let slot = context.replica.get_incident().to_slot(broadcast.time_ms);
                self.observe_checksum(context, sender, slot, digest.certificate_checksum);
            }
        }
        Some(())
    }
}

fn iter_certificates(context: &Context) -> impl Iterator<Item = &Arc<Certificate>> {
    (context.replica.directory.iter_first_certificates())
        .chain(context.replica.iter_refused_certificates())
}
