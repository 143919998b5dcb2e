//! An enrolled unit that puts its valid tags, tokens and signatures around fuzzed content, in the
//! formats of the frozen protocols.

use std::sync::Arc;

use arbitrary::Arbitrary;
use firemesh_alternatives::aggregate::stream::fragments::{Fragmenter, Lane};
use firemesh_alternatives::aggregate::wire::announce::{Announce, Envelope, RelayState};
use firemesh_alternatives::aggregate::wire::bundle::WireBundle;
use firemesh_alternatives::aggregate::wire::header::{
    FRAME_SIGNATURE_BYTES, FrameKind, HEADER_BYTES, Header, append_tag,
};
use firemesh_alternatives::aggregate::wire::item::{Item, Tip};
use firemesh_alternatives::aggregate::wire::key_request::KeyRequest;
use firemesh_alternatives::aggregate::wire::pull::Pull;
use firemesh_alternatives::aggregate::wire::run::WireRun;
use firemesh_alternatives::aggregate::wire::stream_frame::{StreamFrame, Symbol, compute_check};
use firemesh_alternatives::aggregate::wire::uplink::Uplink;
use firemesh_alternatives::signed_heads::encode_head_frame;
use firemesh_log::{HashedUpdate, Identity, Link, MAX_RUN_LENGTH, Run, Scheme, Update};
use firemesh_proto::WireFormat;
use firemesh_proto::common::token_chain::{Token, TokenChain};
use firemesh_types::{Fix, Report, Slot, UnitId, UnixMs};

use crate::fleet::{FLEET, get_unit, move_near, to_slot};
use crate::mesh::{Content, Rogue, Scene};
use crate::patch::{Patch, apply_patches, select_element};

const SESSION: u16 = 1;

pub struct AlternativeRogue {
    identity: Arc<Identity>,
    /// Made on first use, because it takes milliseconds.
    tokens: Option<TokenChain>,
    previous_stream_frame: Vec<u8>,
    symbol_count: u16,
    signed_updates: Vec<HashedUpdate>,
}

#[derive(Arbitrary, Debug)]
pub enum AlternativeAction {
    /// Delivers a frame with the rogue's valid tag, token or signature.
    SendSealed { content: Content },
    /// Delivers an item in the rogue's stream.
    StreamItem { item: ItemPlan, patches: Vec<Patch> },
    /// Delivers updates that the rogue really signed, as an origin does.
    SendUpdates { plan: RunPlan, flags: [bool; 3] },
}

#[derive(Arbitrary, Debug)]
pub enum ItemPlan {
    Bytes(Vec<u8>),
    Bundle {
        hop_count: u8,
        plan: RunPlan,
    },
    Record(u8),
    Tips(Vec<(u8, u8)>),
    /// The rogue's signature over updates in an honest node's name.
    Forgery {
        node: u8,
        plan: RunPlan,
    },
}

/// Consecutive updates to sign, which may contradict earlier ones.
#[derive(Arbitrary, Debug)]
pub struct RunPlan {
    start: RunStart,
    first_fix: Option<FixPlan>,
    later_fixes: Vec<Option<FixPlan>>,
}

#[derive(Arbitrary, Debug)]
enum RunStart {
    /// Continues an earlier update, in the implicit form.
    Implicit {
        index: u8,
    },
    /// Links to an earlier update's hash, under a slot that may be another one's.
    Linked {
        age: i8,
        index: u8,
        distance: u8,
    },
    Unlinked {
        age: i8,
    },
}

#[derive(Arbitrary, Debug)]
struct FixPlan {
    has_fix: bool,
    age_ms: u16,
    coordinates: [i32; 2],
    altitude_hae_m: Option<i16>,
    ground_velocity: Option<[i16; 2]>,
    climb: Option<i16>,
}

impl Rogue for AlternativeRogue {
    type Action = AlternativeAction;

    fn new(identity: &Arc<Identity>) -> Self {
        Self {
            identity: identity.clone(),
            tokens: None,
            previous_stream_frame: Vec::new(),
            symbol_count: 0,
            signed_updates: Vec::new(),
        }
    }

    fn build_frames(&mut self, action: &Self::Action, scene: &Scene) -> Option<Vec<Vec<u8>>> {
        let now_ms = scene.now_ms;
        match action {
            AlternativeAction::SendSealed { content } => {
                self.seal_frame(&content.build_frame(scene.captured_frames)?, now_ms)
            }
            AlternativeAction::StreamItem { item, patches } => {
                let item = apply_patches(&item.encode(self, now_ms)?, patches);
                Some(self.stream_item(item, now_ms))
            }
            AlternativeAction::SendUpdates { plan, flags } => Some(match scene.format {
                WireFormat::SignedHeads => vec![self.sign_head_frame(plan, now_ms)?],
                _ => {
                    let bundle = self.sign_bundle(plan, now_ms)?;
                    self.encode_uplinks(bundle, *flags)
                }
            }),
        }
    }
}

impl AlternativeRogue {
    /// Returns `frame` in this unit's name, fresh and authenticated, once for each honest node that
    /// needs a tag of its own. Returns `None` if the body cannot be decoded.
    fn seal_frame(&mut self, frame: &[u8], now_ms: UnixMs) -> Option<Vec<Vec<u8>>> {
        let (mut header, body) = Header::decode(frame)?;
        header.sender = get_unit(&self.identity);
        let slot = to_slot(now_ms);
        Some(match header.kind {
            FrameKind::Uplink => {
                let uplink_slot = Uplink::peek_slot(body, slot)?;
                self.tag_for_each(|key| append_tag(header.encode(body), key, uplink_slot))
            }
            FrameKind::Pull => {
                let mut pull = Pull::decode(&header, body, now_ms)?;
                pull.time_ms = now_ms;
                let lists = [&mut pull.heads, &mut pull.bundles, &mut pull.members];
                for (_, requested_slot) in lists.into_iter().flatten() {
                    *requested_slot = move_near(*requested_slot, slot);
                }
                self.tag_for_each(|key| pull.encode(header.sender, key))
            }
            FrameKind::Announce => {
                let mut frame = header.encode(body);
                let signed_length = u16::try_from(frame.len()).ok()?;
                *frame[HEADER_BYTES..].first_chunk_mut()? = signed_length.to_be_bytes();
                frame.extend([0; FRAME_SIGNATURE_BYTES]);
                let envelope = Envelope::decode(&header, &frame, now_ms)?;
                vec![self.seal_announce(Announce::decode(&header, &envelope)?, now_ms)]
            }
            FrameKind::Stream => {
                let is_signed = StreamFrame::split_signature(&header, frame).is_some();
                let mut decoded = StreamFrame::decode(&header, body, now_ms)?;
                // Most frames continue the stream, and a few jump ahead.
                let step_count = decoded.symbol_count.trailing_ones().pow(3);
                decoded.symbol_count = self.symbol_count.wrapping_add(step_count as u16);
                self.seal_stream_frame(decoded, is_signed, now_ms)
            }
            FrameKind::KeyRequest => {
                let epoch = KeyRequest::decode(body)?.epoch;
                vec![KeyRequest::encode(
                    header.sender,
                    epoch,
                    now_ms,
                    &self.derive_send_keys(),
                )]
            }
            FrameKind::Record => self.tag_for_each(|key| append_tag(header.encode(body), key, 0)),
            FrameKind::Direct => vec![header.encode(body)],
        })
    }

    /// Returns the frames that carry `item` in this unit's stream.
    fn stream_item(&mut self, item: Vec<u8>, now_ms: UnixMs) -> Vec<Vec<u8>> {
        let (mut fragmenter, mut frames) = (Fragmenter::default(), Vec::new());
        fragmenter.push_item(Lane::Live, item);
        let mut data = Vec::new();
        while fragmenter.fill_symbol(Lane::Live, &mut data, 1000) > 0 {
            let frame = StreamFrame {
                symbol_count: self.symbol_count.wrapping_add(1),
                symbol: Some(Symbol {
                    span: 0,
                    data: &data,
                }),
                ..StreamFrame::default()
            };
            frames.extend(self.seal_stream_frame(frame, false, now_ms));
            data.clear();
        }
        frames
    }

    /// Returns a bundle of one member, with a valid signature.
    fn sign_bundle(&mut self, plan: &RunPlan, now_ms: UnixMs) -> Option<WireBundle> {
        let (base, run) = self.append_run(plan, now_ms)?;
        let updates: Vec<_> = run.updates.iter().map(HashedUpdate::update).collect();
        let wire_run = WireRun::new(&run.certificate, base.as_ref(), &updates);
        let seal = self.identity.sign_update(Scheme::Aggregate, run.head());
        Some(WireBundle {
            slot: run.head().slot(),
            signature: seal,
            members: vec![(get_unit(&self.identity), wire_run)],
        })
    }

    fn encode_uplinks(&self, mut bundle: WireBundle, flags: [bool; 3]) -> Vec<Vec<u8>> {
        let (unit, run) = bundle.members.remove(0);
        let [is_joining, is_dependent, signs_every_slot] = flags;
        let uplink = Uplink {
            slot: bundle.slot,
            signature: bundle.signature,
            run,
            is_joining,
            is_dependent,
            signs_every_slot,
        };
        self.tag_for_each(|key| uplink.encode(unit, key))
    }

    /// Returns a frame of the comparison protocols, with a valid signature.
    fn sign_head_frame(&mut self, plan: &RunPlan, now_ms: UnixMs) -> Option<Vec<u8>> {
        let (_, run) = self.append_run(plan, now_ms)?;
        let seal = self.identity.sign_update(Scheme::Ed25519, run.head());
        Some(encode_head_frame(&run, &seal))
    }

    /// Returns the base of the implicit form, and the run.
    fn append_run(&mut self, plan: &RunPlan, now_ms: UnixMs) -> Option<(Option<Update>, Run)> {
        let compute_slot = |age: i8| to_slot(now_ms).wrapping_add_signed(-i64::from(age));
        let (base, first_slot, mut previous) = match plan.start {
            RunStart::Implicit { index } => {
                let base = select_element(&self.signed_updates, index)?;
                (Some(*base.update()), base.slot() + 1, Some(base.to_link()))
            }
            RunStart::Linked {
                age,
                index,
                distance,
            } => {
                let link = Link {
                    slot: compute_slot(age) - 1 - Slot::from(distance),
                    hash: *select_element(&self.signed_updates, index)?.hash(),
                };
                (None, compute_slot(age), Some(link))
            }
            RunStart::Unlinked { age } => (None, compute_slot(age), None),
        };
        let certificate = self.identity.certificate.clone();
        let fixes = [&plan.first_fix].into_iter().chain(&plan.later_fixes);
        let updates = (first_slot..).zip(fixes).take(MAX_RUN_LENGTH);
        let updates = updates.map(|(slot, fix)| {
            let update = Update {
                slot,
                report: (fix.as_ref()).map_or_else(Report::default, |fix| fix.to_report(slot)),
                previous,
            };
            let hashed = HashedUpdate::new(&certificate, update);
            previous = Some(hashed.to_link());
            hashed
        });
        let run = Run {
            updates: updates.collect(),
            certificate,
            preamble: None,
        };
        self.signed_updates.extend(&run.updates);
        Some((base, run))
    }

    fn seal_announce(&mut self, mut announce: Announce, now_ms: UnixMs) -> Vec<u8> {
        announce.time_ms = now_ms;
        if let Some(relay) = &mut announce.relay {
            relay.session = SESSION;
            (relay.token_index, relay.token) = self.take_token();
        }
        announce.encode(&self.identity)
    }

    /// The first frame of a stream is preceded by the announce that makes it admissible.
    fn seal_stream_frame(
        &mut self,
        mut frame: StreamFrame,
        is_signed: bool,
        now_ms: UnixMs,
    ) -> Vec<Vec<u8>> {
        let mut frames = Vec::new();
        if self.tokens.is_none() {
            let announce = Announce {
                relay: Some(RelayState::default()),
                ..Announce::default()
            };
            frames.push(self.seal_announce(announce, now_ms));
        }
        let (index, token) = self.take_token();
        (frame.index, frame.token) = (index as u8, token);
        frame.previous_check = compute_check(&token, &self.previous_stream_frame);
        self.symbol_count = frame.symbol_count;
        let signer = is_signed.then_some(&*self.identity);
        self.previous_stream_frame = frame.encode(get_unit(&self.identity), signer);
        frames.push(self.previous_stream_frame.clone());
        frames
    }

    fn take_token(&mut self) -> (u16, Token) {
        let create_chain = || TokenChain::new(get_unit(&self.identity), SESSION, Token::default());
        let tokens = self.tokens.get_or_insert_with(create_chain);
        tokens.take_token().expect("no input outlasts the chain")
    }

    fn tag_for_each(&self, encode: impl Fn(&[u8; 16]) -> Vec<u8>) -> Vec<Vec<u8>> {
        self.derive_send_keys()
            .iter()
            .map(|(_, key)| encode(key))
            .collect()
    }

    fn derive_send_keys(&self) -> [(UnitId, [u8; 16]); 2] {
        FLEET.honest.each_ref().map(|peer| {
            (
                get_unit(peer),
                self.identity.derive_pair_keys(&peer.certificate).send,
            )
        })
    }
}

impl FixPlan {
    fn to_report(&self, slot: Slot) -> Report {
        let fix = Fix {
            time_ms: FLEET.roster.incident.to_start_ms(slot) - UnixMs::from(self.age_ms),
            latitude: self.coordinates[0] % 9_000_001,
            longitude: self.coordinates[1] % 18_000_001,
            altitude_hae_m: self.altitude_hae_m,
            ground_velocity: self.ground_velocity,
            climb: self.climb,
        };
        Report {
            fix: Some(fix),
            has_fix: self.has_fix,
        }
    }
}

impl ItemPlan {
    fn encode(&self, rogue: &mut AlternativeRogue, now_ms: UnixMs) -> Option<Vec<u8>> {
        let slot = to_slot(now_ms);
        Some(match self {
            Self::Bytes(bytes) => bytes.clone(),
            Self::Bundle { hop_count, plan } => Item::Bundle {
                hop_count: *hop_count,
                bundle: rogue.sign_bundle(plan, now_ms)?,
            }
            .encode(slot),
            Self::Forgery { node, plan } => {
                let mut bundle = rogue.sign_bundle(plan, now_ms)?;
                bundle.members[0].0 = get_unit(select_element(&FLEET.honest, *node)?);
                Item::Bundle {
                    hop_count: 0,
                    bundle,
                }
                .encode(slot)
            }
            Self::Record(index) => {
                Item::Record(&select_element(&FLEET.records, *index)?.encode()).encode(slot)
            }
            Self::Tips(tips) => {
                let tips = tips.iter().map(|&(unit, age)| Tip {
                    unit: UnitId((unit % 8).into()),
                    slot: move_near(age.into(), slot),
                    checksum: 0,
                });
                let tips = tips.collect();
                Item::Tips { salt: 0, tips }.encode(slot)
            }
        })
    }
}

/// A target that stops at admission still runs without failing, so these tests guard its depth.
#[cfg(test)]
mod tests {
    use arbitrary::Unstructured;
    use firemesh_alternatives::ProtocolKind;

    use super::*;
    use crate::mesh::{Action, Mesh};

    fn build_plan() -> RunPlan {
        // The first four bytes select the last variant, which is an unlinked start.
        Unstructured::new(&[0xff; 4]).arbitrary().unwrap()
    }

    fn run_action(kind: ProtocolKind, action: AlternativeAction) -> Mesh<AlternativeRogue> {
        Mesh::run(kind, &[Action::SendAs { rogue: 0, action }])
    }

    fn stream_item(item: ItemPlan) -> Mesh<AlternativeRogue> {
        let patches = Vec::new();
        run_action(
            ProtocolKind::Aggregate,
            AlternativeAction::StreamItem { item, patches },
        )
    }

    #[test]
    fn honest_nodes_show_each_other_and_a_rogue_origin() {
        for kind in [
            ProtocolKind::Aggregate,
            ProtocolKind::DigestPull,
            ProtocolKind::Flood,
        ] {
            let (plan, flags) = (build_plan(), [true, false, false]);
            let mesh = run_action(kind, AlternativeAction::SendUpdates { plan, flags });
            assert!(
                mesh.shown_slots.iter().all(|slots| slots.len() >= 2),
                "{kind}"
            );
            assert!(mesh.is_rogue_shown(), "{kind}");
        }
    }

    #[test]
    fn bundle_in_a_rogue_stream_is_shown() {
        let (hop_count, plan) = (0, build_plan());
        assert!(stream_item(ItemPlan::Bundle { hop_count, plan }).is_rogue_shown());
    }

    #[test]
    fn forgery_in_a_rogue_stream_is_verified_and_refused() {
        let (node, plan) = (0, build_plan());
        let mesh = stream_item(ItemPlan::Forgery { node, plan });
        assert!(mesh.nodes.iter().any(|node| node.refused_bundle_count > 0));
    }

    #[test]
    fn sealed_copy_of_an_honest_announce_makes_a_rogue_a_relay() {
        let count_relays = |mesh: Mesh<AlternativeRogue>| -> usize {
            let statuses = (mesh.nodes.iter()).map(|node| node.protocol.get_status(mesh.get_now()));
            statuses.map(|status| status.heard_relay_count).sum()
        };
        let seal_copy = |index| {
            let patches = Vec::new();
            let content = Content::Captured { index, patches };
            run_action(
                ProtocolKind::Aggregate,
                AlternativeAction::SendSealed { content },
            )
        };
        let honest_count = count_relays(Mesh::run(ProtocolKind::Aggregate, &[]));
        assert!((0..=u8::MAX).any(|index| count_relays(seal_copy(index)) > honest_count));
    }
}
