//! The junk of a `flood`: each kind gets as far through admission as an insider can take it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use firemesh_dissemination::parameters::MAX_TAG_COUNT;
use firemesh_dissemination::wire::broadcast::Broadcast;
use firemesh_dissemination::wire::broadcast::{ReceiverTags, is_unsigned};
use firemesh_dissemination::wire::poll::Poll;
use firemesh_dissemination::wire::request::Request;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::frame::{FrameKind, HEADER_BYTES, Header, SIGNATURE_BYTES, Stamp};
use firemesh_log::{Bundle, Identity, Record, Run, compress_record};
use firemesh_proto::Output;
use firemesh_proto::wire::sync_frame::encode_sync_frame;
use firemesh_sync::{SyncMessage, encode_fragments};
use firemesh_types::{MAX_UNIT_COUNT, Monotonic, UnitId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::frames::{encode_item, replace_sender};
use super::leech::{
    SYNC_REQUEST_PROBABILITY, build_false_digest, encode_greedy_request, encode_greedy_sync_request,
};
use super::observer::Observer;
use super::runs::{OwnRuns, build_run, list_reports, sign_false_run, sign_run};
use super::transmitter::{Transmitter, build_broadcast};
use crate::rogue::Role;
use crate::rogue::behavior::Context;
use crate::rogue::flood::{
    JunkSource, corrupt_tail, create_foreign_identity, create_random_junk, draw_junk_kind,
};
use crate::scenario::Junk;

const UPLINK_BYTES: usize = 76;
/// A run's signature costs the rogue about 0.3 ms and a key 2 ms, so frames reuse the newest ones.
const SIGNATURE_INTERVAL: Duration = Duration::from_millis(40);
const KEY_INTERVAL: Duration = Duration::from_millis(250);
/// A frame's signature costs 20 µs. This is more often than a listener checks one sender's.
const BROADCAST_INTERVAL: Duration = Duration::from_millis(4);
const KEPT_BUNDLE_COUNT: usize = 32;
/// As many receiver tags as keep a frame near an ordinary update's size.
const TAG_COUNT: usize = 16;

pub struct RotatingJunk {
    kind: Junk,
    transmitter: Transmitter,
    observer: Observer,
    own_runs: OwnRuns,
    identities: Vec<Arc<Identity>>,
    /// False for a flooder that repeats its genuine runs, so that it is never marked.
    signs_conflicts: bool,
    /// The honest log's newest run, which all junk updates are variations of.
    head: Option<Run>,
    /// Valid under the rogue's own key.
    signed_bundles: VecDeque<Bundle>,
    next_signature_at: Monotonic,
    next_broadcast_at: Monotonic,
    stranger: Option<Stranger>,
    overheard_uplink: Vec<u8>,
    /// A record that the authority has signed.
    record_frame: Vec<u8>,
}

/// A key that the rogue has certified by itself, and what it has signed.
struct Stranger {
    created_at: Monotonic,
    certificate_frame: Vec<u8>,
    broadcast: Vec<u8>,
    uplink: Vec<u8>,
}

impl RotatingJunk {
    pub fn new(role: &Role, context: &mut Context) -> Self {
        Self {
            kind: role.entry.junk.unwrap_or_default(),
            transmitter: Transmitter::default(),
            observer: Observer::default(),
            own_runs: OwnRuns::default(),
            identities: role.decode_identities(&context.boot.identity),
            signs_conflicts: context.rng.random(),
            head: None,
            signed_bundles: VecDeque::new(),
            next_signature_at: context.now,
            next_broadcast_at: context.now,
            stranger: None,
            overheard_uplink: Vec::new(),
            record_frame: encode_certificate_frame(&context.boot.identity),
        }
    }

    fn create_spoofed(&mut self, context: &mut Context) -> Option<Vec<u8>> {
        let victim = *context
            .situation
            .honest_neighbours
            .choose(&mut context.rng)?;
        let choice = context.rng.random_range(0..12);
        let broadcaster = (choice < 7)
            .then(|| self.observer.draw_broadcaster(context))
            .flatten();
        let mut frame = match (choice, broadcaster) {
            (0..2, Some((_, broadcaster))) if is_unsigned(&broadcaster.frame) => {
                broadcaster.frame.clone()
            }
            // The real stamp and tags on another body.
            (0..2, Some((_, broadcaster))) => {
                let body = &broadcaster.frame[HEADER_BYTES + Stamp::BYTES..];
                let tag_length = body.len() - ReceiverTags::decode(body)?.1.len();
                let header = Header::decode(&broadcaster.frame)?.0;
                let mut frame = encode_unsigned(
                    context,
                    header.sender,
                    broadcaster.stamp,
                    &body[..tag_length],
                );
                // A malformed body must not use up the budget of the tag either.
                if choice == 1 {
                    frame.push(0);
                }
                return Some(frame);
            }
            // The last token claimed for a later frame, or a guessed one, with guessed tags.
            (2..5, Some((sender, broadcaster))) => {
                let stamp = Stamp {
                    time: context.get_unix_ms() as u16,
                    sequence: broadcaster
                        .stamp
                        .sequence
                        .wrapping_add(context.rng.random_range(1..=16)),
                    token: if choice == 2 {
                        broadcaster.stamp.token
                    } else {
                        context.rng.random()
                    },
                };
                let sender = if choice == 4 { victim } else { sender };
                let tags = Vec::from_iter(
                    draw_tagged_units(context)
                        .into_iter()
                        .map(|unit| (unit, context.rng.random())),
                );
                return Some(encode_unsigned(
                    context,
                    sender,
                    stamp,
                    &ReceiverTags::encode(&tags),
                ));
            }
            (5, Some((sender, broadcaster))) => {
                let poll = build_false_poll(context);
                return Some(poll.encode_unsigned(sender, broadcaster.stamp));
            }
            (6, Some((target, _))) => {
                return Some(Request::default().encode(
                    victim,
                    target,
                    context.get_unix_ms(),
                    &context.rng.random(),
                ));
            }
            (7, _) => self.record_frame.clone(),
            (8..10, _) => self.overheard_uplink.clone(),
            _ => replace_sender(&self.overheard_uplink, victim)?,
        };
        corrupt_tail(context, &mut frame);
        Some(frame).filter(|frame| !frame.is_empty())
    }

    fn create_unknown(&mut self, context: &mut Context) -> Option<Vec<u8>> {
        if (self.stranger.as_ref())
            .is_none_or(|stranger| context.now - stranger.created_at > KEY_INTERVAL)
        {
            self.stranger = Stranger::create(context, self.head.as_ref()?);
        }
        let stranger = self.stranger.as_ref()?;
        let first_unknown = context
            .boot
            .roster
            .certificates
            .len()
            .min(MAX_UNIT_COUNT - 1);
        let sender = UnitId(context.rng.random_range(first_unknown..MAX_UNIT_COUNT) as u16);
        match context.rng.random_range(0..10) {
            0 => {
                // A changed byte makes it a record that no receiver has judged before.
                let mut frame = replace_sender(&stranger.certificate_frame, sender)?;
                corrupt_tail(context, &mut frame);
                Some(frame)
            }
            1..4 => replace_sender(&stranger.broadcast, sender),
            _ => replace_sender(&stranger.uplink, sender),
        }
    }

    fn create_signed(&mut self, context: &mut Context) -> Option<Vec<u8>> {
        if context.now >= self.next_signature_at {
            self.next_signature_at = context.now + SIGNATURE_INTERVAL;
            self.sign_variation(context);
        }
        let bundle = self.signed_bundles.iter().choose(&mut context.rng)?;
        if context.now >= self.next_broadcast_at {
            self.next_broadcast_at = context.now + BROADCAST_INTERVAL;
            let item = encode_item(bundle);
            let broadcast = match context.rng.random_bool(0.25) {
                true => build_false_digest(context),
                false => build_broadcast(context, vec![&item]),
            };
            let tagged_units = draw_tagged_units(context);
            return Some(
                self.transmitter
                    .encode_broadcast(context, broadcast, &tagged_units),
            );
        }
        match context.rng.random_range(0..10) {
            0..2 => {
                let poll = build_false_poll(context);
                Some(poll.encode_unsigned(context.get_unit(), self.transmitter.take_stamp(context)))
            }
            2..4 => {
                let sender = self.identities.choose(&mut context.rng)?;
                let encode = match context.rng.random_bool(SYNC_REQUEST_PROBABILITY) {
                    true => encode_greedy_sync_request,
                    false => encode_greedy_request,
                };
                encode(context, &self.observer, &mut self.transmitter, sender)
            }
            choice => {
                let mut units = self.observer.draw_units(context, MAX_TAG_COUNT);
                if choice == 4 || units.is_empty() {
                    units = vec![
                        *context
                            .situation
                            .honest_neighbours
                            .choose(&mut context.rng)?,
                    ];
                }
                let keys = self.transmitter.list_send_keys(context, &units);
                (!keys.is_empty()).then(|| Uplink::encode(bundle, true, None, &keys))
            }
        }
    }

    fn sign_variation(&mut self, context: &mut Context) {
        let Some(head) = &self.head else { return };
        if self.signs_conflicts {
            let altitude_hae_m = Some(context.rng.random_range(0..10_000));
            let reports = list_reports(head).map(|mut report| {
                report
                    .fix
                    .iter_mut()
                    .for_each(|fix| fix.altitude_hae_m = altitude_hae_m);
                report
            });
            let run = build_run(&head.certificate, head.updates[0].slot(), reports, None);
            self.signed_bundles.push_front(sign_false_run(context, run));
            self.signed_bundles.truncate(KEPT_BUNDLE_COUNT);
        } else if self
            .signed_bundles
            .front()
            .is_none_or(|bundle| bundle.slot() < head.head().slot())
        {
            self.signed_bundles
                .push_front(sign_run(&context.boot.identity, head.clone()));
            self.signed_bundles.truncate(3);
        }
    }
}

impl JunkSource for RotatingJunk {
    fn observe_frame(&mut self, context: &Context, frame: &[u8]) {
        let Some((header, _)) = Header::decode(frame) else {
            return;
        };
        match header.kind {
            FrameKind::Uplink
                if context.is_honest_neighbour(header.sender)
                    && Uplink::decode(frame, context.get_slot())
                        .is_some_and(|uplink| uplink.slot == context.get_slot()) =>
            {
                frame.clone_into(&mut self.overheard_uplink);
            }
            FrameKind::Broadcast => _ = self.observer.observe_frame(context, frame),
            _ => {}
        }
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Output {
        if let Some(run) = self.own_runs.find_new_run(context, &output) {
            self.head = Some(run);
        }
        self.transmitter.restamp_output(context, output)
    }

    fn create_junk(&mut self, context: &mut Context) -> Vec<u8> {
        let frame = match draw_junk_kind(context, self.kind) {
            Junk::Spoofed => self.create_spoofed(context),
            Junk::Unknown => self.create_unknown(context),
            Junk::Signed => self.create_signed(context),
            Junk::Random | Junk::Mixed => None,
        };
        // Also while the rogue has not yet heard what the other kinds are made from.
        frame.unwrap_or_else(|| create_random_junk(context, UPLINK_BYTES))
    }
}

impl Stranger {
    fn create(context: &mut Context, head: &Run) -> Option<Self> {
        let identity = create_foreign_identity(context)?;
        let run = build_run(
            &identity.certificate,
            head.updates[0].slot(),
            list_reports(head),
            None,
        );
        let stamp = Stamp {
            time: context.get_unix_ms() as u16,
            sequence: 0,
            token: context.rng.random(),
        };
        Some(Self {
            created_at: context.now,
            certificate_frame: encode_certificate_frame(&identity),
            broadcast: build_broadcast(context, Vec::new()).encode(
                &identity,
                stamp,
                &ReceiverTags::EMPTY,
            ),
            uplink: Uplink::encode(
                &sign_run(&identity, run),
                true,
                None,
                &[context.rng.random()],
            ),
        })
    }
}

/// Returns a broadcast whose signature is well formed, so that rejecting it costs a whole check.
fn encode_unsigned(context: &mut Context, sender: UnitId, stamp: Stamp, tags: &[u8]) -> Vec<u8> {
    /// The encoding of Ed25519's base point.
    const POINT: [u8; 32] = {
        let mut bytes = [0x66; 32];
        bytes[0] = 0x58;
        bytes
    };
    let mut frame = build_broadcast(context, Vec::new()).encode_message(sender, stamp, tags);
    let mut signature = [0; SIGNATURE_BYTES];
    signature[..32].copy_from_slice(&POINT);
    context.rng.fill(&mut signature[32..SIGNATURE_BYTES - 1]);
    frame.extend(signature);
    frame
}

fn encode_certificate_frame(identity: &Identity) -> Vec<u8> {
    let record = Record::Certificate(identity.certificate.clone()).encode();
    let fragment = encode_fragments(false, &compress_record(&record), usize::MAX).remove(0);
    encode_sync_frame(
        identity.certificate.key.unit,
        &SyncMessage::Fragment(&fragment),
        0,
    )
}

/// Acknowledges some neighbours, and asks the others to repeat and for receipts.
fn build_false_poll(context: &mut Context) -> Broadcast<'static> {
    let poll = Poll {
        slot: context.get_slot(),
        round_trip_ms: Some(0),
        received: draw_tagged_units(context),
    };
    Broadcast {
        polls: vec![poll],
        is_probe: true,
        ..build_broadcast(context, Vec::new())
    }
}

/// Returns consecutive honest neighbours, whose bitmap is short.
fn draw_tagged_units(context: &mut Context) -> Vec<UnitId> {
    let neighbours = &context.situation.honest_neighbours;
    let first_index = context
        .rng
        .random_range(0..=neighbours.len().saturating_sub(TAG_COUNT));
    let is_near = |unit: &UnitId| unit.0 - neighbours[first_index].0 < 256;
    neighbours[first_index..]
        .iter()
        .copied()
        .take(TAG_COUNT)
        .take_while(is_near)
        .collect()
}
