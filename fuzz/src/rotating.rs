//! An enrolled unit that puts its valid tags, tokens and signatures around fuzzed content, in the
//! format of `rotating`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arbitrary::Arbitrary;
use firemesh_dissemination::wire::broadcast::{Broadcast, Digest, ReceiverTags};
use firemesh_dissemination::wire::item::{
    NoticeKind, compute_item_id, encode_fragments, encode_notice,
};
use firemesh_dissemination::wire::parity::{Parity, SYMBOL_BYTES};
use firemesh_dissemination::wire::poll::Poll;
use firemesh_dissemination::wire::proposal::Proposal;
use firemesh_dissemination::wire::request::Request;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::frame::{FrameKind, Header, SIGNATURE_BYTES, Stamp};
use firemesh_link::receipts::{MAX_RECEIPT_COUNT, Receipt};
use firemesh_link::token_chain::TokenChain;
use firemesh_log::aggsig::{Signature, add_signatures};
use firemesh_log::{Bundle, Identity, Scheme, Seal, encode_bundle, encode_bundle_proof};
use firemesh_proto::wire::fingerprints::{FingerprintGroup, Fingerprints, RunSpan};
use firemesh_proto::wire::inventory::{BundleList, Inventory};
use firemesh_proto::wire::sync_frame::{compute_request_tag, encode_sync_frame};
use firemesh_replica::coverage::Coverage;
use firemesh_replica::item::encode_bundle_item;
use firemesh_sync::{State, Summary, SyncMessage};
use firemesh_types::{KeyId, RadioProfile, Slot, UnitId};

use crate::fleet::{FLEET, get_unit, move_near, to_slot};
use crate::mesh::{Rogue, Scene};
use crate::patch::{Patch, apply_patches, select_element};
use crate::runs::RunPlan;

const FRAGMENT_BYTES: usize = 700;

pub struct RotatingRogue {
    identity: Arc<Identity>,
    /// Made on first use, because it takes milliseconds.
    tokens: Option<TokenChain>,
    /// Every item that it has made, sent or not.
    items: Vec<Vec<u8>>,
}

/// Each `u8` that names an item counts back through the captured items and the rogue's own.
#[derive(Arbitrary, Debug)]
pub enum RotatingAction {
    Uplink {
        age: i8,
        plan: RunPlan,
        is_flooded: bool,
        collectors: [u8; 2],
    },
    Poll {
        age: u8,
        received: BTreeSet<u8>,
    },
    Broadcast(BroadcastPlan),
    Request(RequestPlan),
    /// Sends one of the authority's records in a frame of its own.
    Record(u8),
    /// Sends any message of reconciliation. A request gets the time and the tag for that honest node.
    Sync(u8, Vec<u8>),
}

#[derive(Arbitrary, Debug, Default)]
pub struct BroadcastPlan {
    /// Each gets a frame of its own.
    items: Vec<ItemPlan>,
    /// Leaves the items to a later digest or parity.
    is_withheld: bool,
    is_unsigned: bool,
    digest: Option<DigestPlan>,
    parity: Option<ParityPlan>,
    /// Bytes that may decode as a proposal.
    proposal: Vec<u8>,
    time_offset_ms: i16,
    duty_mask: u8,
    signing_interval: u8,
    flags: [bool; 2],
    sensor_reports: u32,
    receipts: Vec<(u8, u16, u16)>,
    skipped_token_count: u8,
    /// Applied before the frame is signed.
    patches: Vec<Patch>,
}

#[derive(Arbitrary, Debug)]
struct DigestPlan {
    items: Vec<(u8, bool)>,
    states: [(u32, u32, u16); 7],
    silent_lag: u32,
    range_codes: [u8; 3],
    head_count: u16,
}

#[derive(Arbitrary, Debug, Default)]
struct ParityPlan {
    age: u8,
    is_live: bool,
    items: Vec<u8>,
    symbol_count: u8,
}

#[derive(Arbitrary, Debug)]
pub struct RequestPlan {
    target: u8,
    time_offset_ms: i16,
    is_flooded: bool,
    is_repeated: bool,
    is_signed: bool,
    delivery_eighths: u8,
    items: Vec<u8>,
    symbol_counts: Vec<(u8, u32)>,
}

#[derive(Arbitrary, Debug)]
enum ItemPlan {
    Earlier(u8, Vec<Patch>),
    /// One signed run of each of the first rogues, which share their keys.
    Bundle(i8, Vec<RunPlan>),
    /// The rogue's signature over a run in an honest node's name.
    Forgery(u8, RunPlan),
    Record(u8, Vec<Patch>),
    /// The accused unit, and earlier bundles.
    Proof(u8, Vec<u8>),
    Evidence(u8),
    /// The age and the length of the slots, and which units are held in all of them.
    Inventory(u8, u8, Vec<bool>, Vec<Patch>),
    /// By unit: the slot, and the fingerprint.
    Fingerprints(BTreeMap<u8, (u64, u16)>),
}

impl Rogue for RotatingRogue {
    type Action = RotatingAction;

    fn new(identity: &Arc<Identity>) -> Self {
        Self {
            identity: identity.clone(),
            tokens: None,
            items: Vec::new(),
        }
    }

    fn build_frames(&mut self, action: &Self::Action, scene: &Scene) -> Option<Vec<Vec<u8>>> {
        let (sender, slot) = (get_unit(&self.identity), to_slot(scene.now_ms));
        let mut frames = match action {
            RotatingAction::Uplink {
                age,
                plan,
                is_flooded,
                collectors,
            } => {
                let bundle = sign_runs([(&self.identity, plan)], subtract_age(slot, *age))?;
                let keys = collectors.map(|node| self.derive_send_key(node).1);
                vec![Uplink::encode(
                    &bundle,
                    *is_flooded,
                    Some(scene.now_ms as u16),
                    &keys,
                )]
            }
            RotatingAction::Poll { age, received } => {
                let poll = Poll {
                    slot: slot - Slot::from(*age),
                    round_trip_ms: Some((*age).into()),
                    received: received.iter().map(|&unit| UnitId(unit.into())).collect(),
                };
                let broadcast = Broadcast {
                    polls: vec![poll],
                    is_probe: true,
                    ..Broadcast::default()
                };
                vec![broadcast.encode_unsigned(sender, self.take_stamp(0, scene.now_ms))]
            }
            RotatingAction::Broadcast(plan) => self.build_broadcasts(plan, scene),
            RotatingAction::Request(plan) => vec![self.build_request(plan, scene)],
            RotatingAction::Record(index) => {
                let record = select_element(&FLEET.records, *index)?;
                let fragments = encode_fragments(false, &record.encode(), FRAGMENT_BYTES);
                (fragments.iter())
                    .map(|bytes| encode_sync_frame(sender, &SyncMessage::Fragment(bytes), 0))
                    .collect()
            }
            RotatingAction::Sync(target, bytes) => {
                let (mut message, (holder, key)) =
                    (SyncMessage::decode(bytes)?, self.derive_send_key(*target));
                if let SyncMessage::Request(request) = &mut message {
                    (request.holder, request.time) =
                        (holder, request.time.and(Some(scene.now_ms as u16)));
                }
                let tag = compute_request_tag(&key, scene.now_ms, &message);
                vec![encode_sync_frame(sender, &message, tag)]
            }
        };
        // No radio carries a longer one.
        frames.retain(|frame| frame.len() <= RadioProfile::default().max_frame_bytes.into());
        Some(frames)
    }
}

impl RotatingRogue {
    fn build_broadcasts(&mut self, plan: &BroadcastPlan, scene: &Scene) -> Vec<Vec<u8>> {
        let first_index = self.items.len();
        for item in &plan.items {
            let items = self.encode_items(item, scene);
            self.items.extend(items.into_iter().flatten());
        }
        let mut items = Vec::from_iter(self.items[first_index..].iter().cloned().map(Some));
        if plan.is_withheld || items.is_empty() {
            items = vec![None];
        }
        let known = self.list_items(scene);
        let build_frame = |item: Option<Vec<u8>>| {
            let time_ms = scene.now_ms + i64::from(plan.time_offset_ms);
            let stamp = self.take_stamp(plan.skipped_token_count, time_ms);
            let broadcast = Broadcast {
                time_ms,
                duty_mask: plan.duty_mask,
                signing_interval: plan.signing_interval,
                is_busy: plan.flags[0],
                is_flooded: plan.flags[1],
                sensor_reports: plan.sensor_reports,
                receipts: (plan.receipts.iter().take(MAX_RECEIPT_COUNT))
                    .map(|&(unit, sequence, mask)| {
                        Receipt::new(UnitId(unit.into()), sequence, mask)
                    })
                    .collect(),
                proposal: Proposal::decode(&plan.proposal),
                digest: plan.digest.as_ref().map(|plan| plan.build_digest(&known)),
                items: Vec::from_iter(item.as_deref()),
                parity: (plan.parity.as_ref())
                    .map(|plan| plan.build_parity(&known, to_slot(scene.now_ms), stamp)),
                ..Broadcast::default()
            };
            if plan.is_unsigned {
                return apply_patches(
                    &broadcast.encode_unsigned(get_unit(&self.identity), stamp),
                    &plan.patches,
                );
            }
            let message =
                broadcast.encode_message(get_unit(&self.identity), stamp, &ReceiverTags::EMPTY);
            let message = apply_patches(&message, &plan.patches);
            [&message[..], &self.identity.sign_frame(&message)].concat()
        };
        items.into_iter().map(build_frame).collect()
    }

    fn build_request(&self, plan: &RequestPlan, scene: &Scene) -> Vec<u8> {
        let (known, slot) = (self.list_items(scene), to_slot(scene.now_ms));
        let items = (plan.items.iter()).filter_map(|index| select_element(&known, *index));
        let request = Request {
            is_signed: plan.is_signed,
            is_flooded: plan.is_flooded,
            is_repeated: plan.is_repeated,
            delivery_eighths: plan.delivery_eighths,
            items: items.map(|item| compute_item_id(item)).collect(),
            symbol_counts: (plan.symbol_counts.iter())
                .map(|&(age, count)| (slot - Slot::from(age), count as usize))
                .collect(),
        };
        let (target, key) = self.derive_send_key(plan.target);
        let time_ms = scene.now_ms + i64::from(plan.time_offset_ms);
        let mut frame = request.encode(get_unit(&self.identity), target, time_ms, &key);
        if plan.is_signed {
            frame.extend(self.identity.sign_frame(&frame));
        }
        frame
    }

    fn encode_items(&self, plan: &ItemPlan, scene: &Scene) -> Option<Vec<Vec<u8>>> {
        let (known, slot) = (self.list_items(scene), to_slot(scene.now_ms));
        let get_bundle = |index: &u8| select_element(&known, *index)?.get(1..);
        let encode_item = |bundle| vec![encode_bundle_item(&encode_bundle(&bundle))];
        let to_key = |unit: u8| KeyId {
            unit: UnitId(unit.into()),
            epoch: 0,
        };
        Some(match plan {
            ItemPlan::Earlier(index, patches) => {
                vec![apply_patches(select_element(&known, *index)?, patches)]
            }
            ItemPlan::Bundle(age, plans) => {
                let [first, second, rotated, late] = &FLEET.rogues;
                let first = if Arc::ptr_eq(&self.identity, rotated) {
                    rotated
                } else {
                    first
                };
                let members = [first, second, late].into_iter().zip(plans);
                encode_item(sign_runs(members, subtract_age(slot, *age))?)
            }
            ItemPlan::Forgery(node, plan) => {
                let run = plan.build_run(&select_element(&FLEET.honest, *node)?.certificate, slot);
                let seal = self.identity.sign_update(Scheme::Aggregate, run.head());
                encode_item(Bundle::new(slot, vec![run], seal).ok()?)
            }
            ItemPlan::Record(index, patches) => {
                let record = select_element(&FLEET.records, *index)?.encode();
                encode_fragments(false, &apply_patches(&record, patches), FRAGMENT_BYTES)
            }
            ItemPlan::Proof(unit, indexes) => {
                let bundles = Vec::from_iter(indexes.iter().take(4).filter_map(get_bundle));
                let proof = encode_bundle_proof(to_key(*unit), &bundles);
                encode_fragments(true, &proof, FRAGMENT_BYTES)
            }
            ItemPlan::Evidence(index) => {
                vec![encode_notice(
                    &self.identity,
                    slot,
                    NoticeKind::Evidence,
                    get_bundle(index)?,
                )]
            }
            ItemPlan::Inventory(age, length, units, patches) => {
                let start = slot - Slot::from(*age);
                let slots = start..start + 1 + Slot::from(*length);
                let intervals = (units.iter())
                    .map(|is_held| Vec::from_iter(is_held.then(|| slots.clone())))
                    .collect();
                let inventory = Inventory {
                    coverage: Coverage { slots, intervals },
                    bundles: (age % 2 == 1).then(|| BundleList::new(0, std::iter::empty())),
                };
                let kind =
                    [NoticeKind::GapInventory, NoticeKind::Inventory][usize::from(length % 2)];
                let content = apply_patches(&inventory.encode(), patches);
                vec![encode_notice(&self.identity, slot, kind, &content)]
            }
            ItemPlan::Fingerprints(runs) => {
                let groups = runs.iter().map(|(&unit, &(run_slot, fingerprint))| {
                    let last_slot = move_near(run_slot >> 3, slot);
                    let span = RunSpan {
                        key: to_key(unit),
                        last_slot,
                        first_slot: last_slot.saturating_sub(run_slot % 4),
                    };
                    FingerprintGroup {
                        fingerprints: vec![(span, fingerprint % 4096)],
                        digest: [0; 16],
                    }
                });
                let fingerprints = Fingerprints {
                    salt: 0,
                    groups: groups.collect(),
                };
                vec![encode_notice(
                    &self.identity,
                    slot,
                    NoticeKind::Fingerprints,
                    &fingerprints.encode(),
                )]
            }
        })
    }

    /// Returns the items of the captured broadcasts, and then the rogue's own.
    fn list_items(&self, scene: &Scene) -> Vec<Vec<u8>> {
        let decode_items = |frame| {
            let (header, body) = Header::decode(frame)?;
            let (body, _) = body.split_last_chunk::<SIGNATURE_BYTES>()?;
            let (stamp, body) =
                Stamp::decode(body).filter(|_| header.kind == FrameKind::Broadcast)?;
            let (_, body) = ReceiverTags::decode(body)?;
            Some(Broadcast::decode(stamp, body, to_slot(scene.now_ms))?.items)
        };
        let frames = scene.captured_frames.iter().map(Vec::as_slice);
        let captured = frames.filter_map(decode_items).flatten();
        captured
            .map(<[u8]>::to_vec)
            .chain(self.items.clone())
            .collect()
    }

    fn take_stamp(&mut self, skipped_count: u8, time_ms: i64) -> Stamp {
        let unit = get_unit(&self.identity);
        let tokens = (self.tokens).get_or_insert_with(|| TokenChain::new(unit, 0, [0; 6]));
        let mut tokens = std::iter::from_fn(|| tokens.take_token());
        let (sequence, token) = tokens.nth(skipped_count.into()).unwrap_or_default();
        Stamp {
            time: time_ms as u16,
            sequence,
            token,
        }
    }

    fn derive_send_key(&self, node: u8) -> (UnitId, [u8; 16]) {
        let peer = &FLEET.honest[usize::from(node % 2)];
        (
            get_unit(peer),
            self.identity.derive_pair_keys(&peer.certificate).send,
        )
    }
}

impl DigestPlan {
    fn build_digest(&self, known: &[Vec<u8>]) -> Digest {
        let find_item = |&(index, is_pushed): &(u8, bool)| {
            Some((compute_item_id(select_element(known, index)?), is_pushed))
        };
        Digest {
            items: self.items.iter().filter_map(find_item).collect(),
            queued_count: 0,
            range_codes: self.range_codes,
            sync: Summary {
                salt: 0,
                states: (self.states).map(|(version, count, checksum)| State {
                    version,
                    count,
                    checksum,
                }),
                head_count: self.head_count,
                silent_lag: self.silent_lag.into(),
            },
        }
    }
}

impl ParityPlan {
    fn build_parity(&self, known: &[Vec<u8>], slot: Slot, stamp: Stamp) -> Parity {
        let mut parity = Parity {
            slot: slot - Slot::from(self.age),
            is_live: self.is_live,
            seed: stamp.sequence,
            symbols: vec![0; usize::from(self.symbol_count % 32) * SYMBOL_BYTES],
            window: Vec::new(),
        };
        for item in (self.items.iter()).filter_map(|index| select_element(known, *index)) {
            parity.window.push((compute_item_id(item), item.len()));
            parity.add_item(compute_item_id(item), item);
        }
        parity
    }
}

fn subtract_age(slot: Slot, age: i8) -> Slot {
    slot.wrapping_add_signed(-i64::from(age))
}

fn sign_runs<'a>(
    members: impl IntoIterator<Item = (&'a Arc<Identity>, &'a RunPlan)>,
    slot: Slot,
) -> Option<Bundle> {
    let (mut runs, mut signatures) = (Vec::new(), Vec::new());
    for (identity, plan) in members {
        let run = plan.build_run(&identity.certificate, slot);
        let seal = identity.sign_update(Scheme::Aggregate, run.head());
        signatures.push(Signature(seal.as_bytes().try_into().ok()?));
        runs.push(run);
    }
    Bundle::new(
        slot,
        runs,
        Seal::Aggregate(add_signatures(&signatures).ok()?),
    )
    .ok()
}

/// A target that stops at admission still runs without failing, so these tests guard its depth.
#[cfg(test)]
mod tests {
    use firemesh_proto::ProtocolKind;

    use super::*;
    use crate::mesh::{Action, Mesh};

    fn run_action(action: RotatingAction) -> Mesh<RotatingRogue> {
        let actions = [
            Action::SendAs { rogue: 0, action },
            Action::Wait { tick_count: 20 },
        ];
        Mesh::run(ProtocolKind::Rotating, &actions)
    }

    fn broadcast_items(items: Vec<ItemPlan>) -> Mesh<RotatingRogue> {
        run_action(RotatingAction::Broadcast(BroadcastPlan {
            items,
            ..BroadcastPlan::default()
        }))
    }

    fn build_bundle() -> ItemPlan {
        ItemPlan::Bundle(0, vec![RunPlan::default()])
    }

    #[test]
    fn honest_nodes_show_each_other_and_a_rogue_uplink() {
        let mesh = run_action(RotatingAction::Uplink {
            age: 0,
            plan: RunPlan::default(),
            is_flooded: false,
            collectors: [0, 1],
        });
        assert!(mesh.shown_slots.iter().all(|slots| slots.len() == 3));
    }

    #[test]
    fn bundle_in_a_rogue_broadcast_is_shown() {
        assert!(broadcast_items(vec![build_bundle()]).is_rogue_shown());
    }

    #[test]
    fn bundle_in_rogue_parity_is_shown() {
        let plan = BroadcastPlan {
            items: vec![build_bundle()],
            is_withheld: true,
            parity: Some(ParityPlan {
                items: vec![0],
                symbol_count: 8,
                ..ParityPlan::default()
            }),
            ..BroadcastPlan::default()
        };
        assert!(run_action(RotatingAction::Broadcast(plan)).is_rogue_shown());
    }

    #[test]
    fn forgery_in_a_rogue_broadcast_is_verified_and_refused() {
        let plan = RunPlan {
            later_fixes: vec![None],
            ..RunPlan::default()
        };
        let mesh = broadcast_items(vec![ItemPlan::Forgery(0, plan)]);
        assert!(mesh.nodes.iter().any(|node| node.refused_bundle_count > 0));
    }
}
