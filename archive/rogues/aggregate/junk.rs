//! The junk of a `flood`: each kind gets as far through admission as an insider can take it.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_alternatives::aggregate::wire::bundle::WireBundle;
use firemesh_alternatives::aggregate::wire::header::{FrameKind, HEADER_BYTES, Header};
use firemesh_alternatives::aggregate::wire::key_request::{KeyRequest, MAX_RESPONDER_COUNT};
use firemesh_alternatives::aggregate::wire::uplink::Uplink;
use firemesh_log::{HashedUpdate, Record, Update};
use firemesh_proto::Output;
use firemesh_types::{MAX_UNIT_COUNT, Monotonic, UnitId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::leech::{build_lagging_announce, encode_greedy_pull};
use super::observer::Observer;
use super::stream_writer::{StreamWriter, build_bundle, encode_symbol};
use crate::rogue::behavior::Context;
use crate::rogue::flood::{
    JunkSource, corrupt_tail, create_foreign_identity, create_random_junk, draw_junk_kind,
};
use crate::scenario::Junk;

const UPLINK_BYTES: usize = 64;
/// A signature costs the rogue about 0.3 ms and a key 2 ms, so frames reuse the newest ones.
const SIGNATURE_INTERVAL: Duration = Duration::from_millis(20);
const KEY_INTERVAL: Duration = Duration::from_millis(250);
const KEPT_BUNDLE_COUNT: usize = 32;

pub struct AggregateJunk {
    kind: Junk,
    observer: Observer,
    writer: StreamWriter,
    /// The honest log's newest update, which all junk updates are variations of.
    head: Option<HashedUpdate>,
    /// Valid under the rogue's own key. Nearly all conflict, since a slot has one honest update.
    signed_bundles: VecDeque<WireBundle>,
    next_signature_at: Monotonic,
    /// The rogue's signed call for a relay, renewed with each signature.
    own_announce: Vec<u8>,
    stranger: Option<Stranger>,
    overheard_uplink: Vec<u8>,
}

/// A key that the rogue has certified by itself, and what it has signed.
struct Stranger {
    created_at: Monotonic,
    certificate: Vec<u8>,
    announce: Vec<u8>,
    bundle: WireBundle,
}

impl AggregateJunk {
    pub fn new(kind: Junk, context: &mut Context) -> Self {
        Self {
            kind,
            observer: Observer::default(),
            writer: StreamWriter::new(context),
            head: None,
            signed_bundles: VecDeque::new(),
            next_signature_at: context.now,
            own_announce: Vec::new(),
            stranger: None,
            overheard_uplink: Vec::new(),
        }
    }

    fn create_spoofed(&mut self, context: &mut Context) -> Option<Vec<u8>> {
        let victim = *context
            .situation
            .honest_neighbours
            .choose(&mut context.rng)?;
        let relay = self.observer.relays.values().choose(&mut context.rng);
        let mut frame = match (context.rng.random_range(0..10), relay) {
            // The relay's last token, claimed for one of its next frames.
            (0..2, Some(relay)) if relay.stream_frame.len() > HEADER_BYTES => {
                let mut frame = relay.stream_frame.clone();
                frame[HEADER_BYTES] =
                    frame[HEADER_BYTES].wrapping_add(context.rng.random_range(0..8));
                frame.truncate(UPLINK_BYTES);
                frame
            }
            // The relay's announce with a later time, and so a signature that no longer fits.
            (2, Some(relay)) => {
                let mut frame = relay.announce_frame.clone();
                let time_ms = context.get_unix_ms() + context.rng.random_range(0..1000);
                frame
                    .get_mut(ANNOUNCE_TIME_BYTES)?
                    .copy_from_slice(&(time_ms as u32).to_be_bytes());
                return Some(frame);
            }
            (3..5, _) => return replace_sender(&self.own_announce, victim),
            (5, _) => {
                let neighbours = &context.situation.honest_neighbours;
                let responders: Vec<_> = (neighbours
                    .choose_multiple(&mut context.rng, MAX_RESPONDER_COUNT))
                .map(|unit| (*unit, context.rng.random()))
                .collect();
                return Some(KeyRequest::encode(
                    victim,
                    0,
                    context.get_unix_ms(),
                    &responders,
                ));
            }
            (6, _) => {
                return replace_sender(
                    &encode_greedy_pull(context, &mut self.observer, 0)?,
                    victim,
                );
            }
            (7, _) => self.overheard_uplink.clone(),
            _ => replace_sender(&self.overheard_uplink, victim)?,
        };
        corrupt_tail(context, &mut frame);
        Some(frame).filter(|frame| !frame.is_empty())
    }

    fn create_unknown(&mut self, context: &mut Context) -> Option<Vec<u8>> {
        if self
            .stranger
            .as_ref()
            .is_none_or(|stranger| context.now - stranger.created_at > KEY_INTERVAL)
        {
            self.stranger = Stranger::create(context, self.head?.update());
        }
        let stranger = self.stranger.as_ref()?;
        let first_unknown = context
            .boot
            .roster
            .certificates
            .len()
            .min(MAX_UNIT_COUNT - 1);
        let sender = UnitId(context.rng.random_range(first_unknown..MAX_UNIT_COUNT) as u16);
        match context.rng.random_range(0..20) {
            0 => {
                // A changed byte makes it a record that no receiver has judged before.
                let mut certificate = stranger.certificate.clone();
                corrupt_tail(context, &mut certificate);
                Some(
                    Header {
                        kind: FrameKind::Record,
                        flags: [false; 5],
                        sender,
                    }
                    .encode(&certificate),
                )
            }
            1..5 => replace_sender(&stranger.announce, sender),
            _ => Some(build_uplink(&stranger.bundle).encode(sender, &context.rng.random())),
        }
    }

    fn create_signed(&mut self, context: &mut Context) -> Option<Vec<u8>> {
        let bundle = self.signed_bundles.iter().choose(&mut context.rng)?;
        match context.rng.random_range(0..100) {
            0 => Some(self.writer.encode_announce(context)),
            1..10 => Some(self.own_announce.clone()),
            10..20 => encode_greedy_pull(context, &mut self.observer, 0),
            // Every listener reads a relay's stream, and not only the relays.
            20..50 => {
                self.writer.begin_symbol();
                Some(
                    self.writer
                        .encode_frame(context, &encode_symbol(bundle.clone()), false),
                )
            }
            _ => {
                let (_, send_key) = self.observer.draw_relay(context)?;
                Some(build_uplink(bundle).encode(context.get_unit(), &send_key))
            }
        }
    }

    fn renew_signatures(&mut self, context: &mut Context) {
        self.next_signature_at = context.now + SIGNATURE_INTERVAL;
        self.own_announce = build_lagging_announce(context).encode(&context.boot.identity);
        let Some(head) = self
            .head
            .filter(|_| matches!(self.kind, Junk::Signed | Junk::Mixed))
        else {
            return;
        };
        let mut update = *head.update();
        if let Some(fix) = &mut update.report.fix {
            fix.altitude_hae_m = Some(context.rng.random_range(0..10_000));
        }
        let update = context.hash_update(update);
        context.report_update(&update);
        self.signed_bundles.push_front(build_bundle(
            &context.boot.identity,
            context.scheme,
            &update,
        ));
        self.signed_bundles.truncate(KEPT_BUNDLE_COUNT);
    }
}

/// After the header and the length.
const ANNOUNCE_TIME_BYTES: std::ops::Range<usize> = HEADER_BYTES + 2..HEADER_BYTES + 6;

impl JunkSource for AggregateJunk {
    fn observe_frame(&mut self, context: &Context, frame: &[u8]) {
        self.observer.observe_frame(context, frame);
        if let Some((header, body)) = Header::decode(frame)
            && header.kind == FrameKind::Uplink
            && Uplink::peek_slot(body, context.get_slot()) == Some(context.get_slot())
        {
            frame.clone_into(&mut self.overheard_uplink);
        }
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Output {
        self.head = context.read_made_update(&output).or(self.head);
        output
    }

    fn create_junk(&mut self, context: &mut Context) -> Vec<u8> {
        if context.now >= self.next_signature_at {
            self.renew_signatures(context);
        }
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
    fn create(context: &mut Context, update: &Update) -> Option<Self> {
        let identity = create_foreign_identity(context)?;
        Some(Self {
            created_at: context.now,
            certificate: Record::Certificate(identity.certificate.clone()).encode(),
            announce: build_lagging_announce(context).encode(&identity),
            bundle: build_bundle(
                &identity,
                context.scheme,
                &HashedUpdate::new(&identity.certificate, *update),
            ),
        })
    }
}

fn build_uplink(bundle: &WireBundle) -> Uplink {
    let run = bundle.members[0].1.clone();
    Uplink {
        slot: bundle.slot,
        signature: bundle.signature.clone(),
        run,
        is_joining: true,
        is_dependent: true,
        signs_every_slot: true,
    }
}

fn replace_sender(frame: &[u8], sender: UnitId) -> Option<Vec<u8>> {
    let (header, body) = Header::decode(frame)?;
    Some(Header { sender, ..header }.encode(body))
}
