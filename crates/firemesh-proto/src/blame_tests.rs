//! No insider can make a node blame an honest one.

use std::sync::Arc;

use firemesh_dissemination::context::Received;
use firemesh_dissemination::state::verifications::Verification;
use firemesh_dissemination::tasks::decoder::Decoder;
use firemesh_dissemination::view::NodeState;
use firemesh_dissemination::wire::item::{Item, compute_item_id, encode_fragments};
use firemesh_dissemination::wire::parity::{Parity, SYMBOL_BYTES};
use firemesh_log::{
    Authority, Bundle, HashedUpdate, Identity, Record, Run, Scheme, Update, VerifiedBundle,
    VerifyJob, encode_bundle,
};
use firemesh_replica::item::encode_bundle_item;
use firemesh_sync::MAX_ASSEMBLY_BYTES;
use firemesh_types::{Report, Slot, UnitId, UnitKind};

use crate::Boot;
use crate::composition::{add_record, start_context};
use crate::parameters::LIVE_MS;
use crate::tasks::acceptance::{Acceptance, Source};
use crate::tasks::intake::Intake;
use crate::tasks::sync::Reconciler;

const SLOT: Slot = 100;
const SENDER: UnitId = UnitId(1);

/// Returns the context of unit 0 at the start of `SLOT`, and the identity of an insider.
fn create_listener() -> (NodeState, Identity) {
    let mut authority = Authority::new(&[1; 32], 500);
    let [listener, _, insider] = [2, 3, 4].map(|seed| {
        (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
    });
    let mut context = start_context(&Boot {
        identity: Arc::new(listener),
        roster: Arc::new(authority.build_roster()),
        radio: Default::default(),
        may_relay: true,
        seed: [5; 32],
        now: Default::default(),
        wall_clock_ms: 0,
        stored: Default::default(),
    });
    context.time.slot = SLOT;
    context.time.unix_ms = context.replica.get_incident().to_start_ms(SLOT);
    (context, insider)
}

fn sign_bundle(identity: &Identity, update: HashedUpdate) -> (VerifiedBundle, Received) {
    let run = Run {
        certificate: identity.certificate.clone(),
        updates: [update].into_iter().collect(),
        preamble: None,
    };
    let seal = identity.sign_update(Scheme::Aggregate, &update);
    let bundle = Bundle::new(update.slot(), vec![run], seal).unwrap();
    let bytes = encode_bundle_item(&encode_bundle(&bundle));
    let job = VerifyJob {
        bundles: vec![bundle],
        weight_seed: [6; 32],
    };
    let item = Received {
        id: compute_item_id(&bytes),
        bytes: bytes.into(),
        sender: None,
        is_signed: true,
    };
    (job.run().remove(0).unwrap(), item)
}

/// An insider finds an unverified item with the id of its own next bundle in about 2^16 hashes.
#[test]
fn a_collector_sends_its_bundle_and_not_a_stored_item_with_the_same_id() {
    let (mut context, insider) = create_listener();
    let update = HashedUpdate::open_run(&insider.certificate, SLOT, Report::default(), None);
    let (bundle, item) = sign_bundle(&insider, update);
    context.store.insert(0, item.id, &Arc::from([0; 60]));
    Acceptance::default().accept_bundle(&mut context.narrow(), &bundle, &item, Source::Collector);
    let queued = context.outbox.queue.iter().map(|queued| &queued.bytes);
    assert_eq!(Vec::from_iter(queued), [&item.bytes]);
}

/// An insider can send a false fragment of an honest sender's record.
#[test]
fn a_sender_is_blamed_only_for_fragments_whose_bytes_it_sent() {
    for (first_sender, is_credible) in [(UnitId(2), true), (SENDER, false)] {
        let (mut context, _) = create_listener();
        let mut reconciler = Reconciler::new(context.replica.identity.clone());
        let items = encode_fragments(false, &[1; 200], 120);
        for (bytes, sender) in std::iter::zip(&items, [first_sender, SENDER]) {
            reconciler.add_fragment(&mut context.narrow(), sender, bytes, true);
        }
        assert_eq!(context.is_credible(SENDER), is_credible, "{first_sender}");
    }
}

/// A node takes a cut run once it is no longer live, and can then push it as a silent unit's head.
#[test]
fn a_cut_run_that_is_live_only_by_the_listeners_clock_brings_no_blame() {
    for (age_ms, is_taken) in [(LIVE_MS, true), (LIVE_MS - 1, false)] {
        let (mut context, insider) = create_listener();
        context.time.unix_ms += age_ms;
        let update = Update {
            slot: SLOT,
            report: Report::default(),
            previous: None,
        };
        let (_, mut item) = sign_bundle(&insider, HashedUpdate::new(&insider.certificate, update));
        item.sender = Some(SENDER);
        let id = item.id;
        Intake::default().add_bundle(&mut context.narrow(), item, true);
        assert_eq!(context.store.contains(id), is_taken);
        assert!(context.is_credible(SENDER));
    }
}

/// A second copy of the authority has given the insider's id to another unit.
#[test]
fn a_bundle_with_a_conflicting_id_brings_blame_only_if_neither_certificate_verifies_it() {
    for (kind, is_forged) in [UnitKind::Crew, UnitKind::Drone]
        .into_iter()
        .flat_map(|kind| [(kind, false), (kind, true)])
    {
        let (mut context, _) = create_listener();
        let enroll_third = |last_seed| {
            let mut authority = Authority::new(&[1; 32], 500);
            let [.., identity] = [2, 3, last_seed].map(|seed| {
                (authority.enroll(&format!("Unit {seed}"), kind, &[seed; 32])).unwrap()
            });
            identity
        };
        let (other, forger) = (enroll_third(7), enroll_third(8));
        let record = Record::Certificate(other.certificate.clone());
        add_record(&mut context, false, &record.encode()).unwrap();
        let signer = if is_forged { &forger } else { &other };
        let update = HashedUpdate::open_run(&signer.certificate, SLOT, Report::default(), None);
        let (_, mut item) = sign_bundle(signer, update);
        item.sender = Some(SENDER);
        let mut intake = Intake::default();
        intake.add_bundle(&mut context.narrow(), item, true);
        for _ in 0..2 {
            context.now_ms += LIVE_MS;
            intake.poll(&mut context.narrow());
            for Verification { job, .. } in std::mem::take(&mut *context.verifications) {
                intake.handle_verdicts(
                    &mut context.narrow(),
                    &mut Acceptance::default(),
                    job.run(),
                );
            }
        }
        assert_eq!(context.is_credible(SENDER), !is_forged, "{kind:?}");
        assert_eq!(context.replica.ledger.iter_heads().count(), 0);
    }
}

#[test]
fn the_longest_assembly_has_valid_fragments_on_the_shortest_frames() {
    let items = encode_fragments(false, &[0; MAX_ASSEMBLY_BYTES], 128);
    assert!(items.iter().all(|bytes| Item::decode(bytes).is_some()));
}

/// Known issue "Colliding item ids". The two items of the window each have a twin with the same id,
/// and both pairs differ in the same bits. The listener holds the first item's twin.
#[test]
#[should_panic(expected = "the sender is held responsible for bytes that it did not send")]
fn parity_yields_only_items_that_its_sender_combined() {
    let create_item = |prefix: u8, value: u32| {
        let mut bytes = [0; SYMBOL_BYTES];
        bytes[1] = prefix;
        bytes[2..6].copy_from_slice(&value.to_be_bytes());
        bytes
    };
    let sent = [create_item(1, 1_280_142), create_item(2, 76_677)];
    let twin = create_item(1, 1_280_142 ^ 1_023_625);
    assert_eq!(compute_item_id(&twin), compute_item_id(&sent[0]));
    let is_misattributed = |held: &[u8], seed| {
        let (mut context, _) = create_listener();
        (context.store).insert(0, compute_item_id(held), &held.into());
        let mut parity = Parity {
            window: Vec::from_iter(sent.map(|bytes| (compute_item_id(&bytes), SYMBOL_BYTES))),
            seed,
            symbols: vec![0; SYMBOL_BYTES],
            ..Parity::default()
        };
        (sent.iter()).for_each(|bytes| parity.add_item(compute_item_id(bytes), bytes));
        let mut decoder = Decoder::default();
        decoder.add_parity(&context.narrow(), SENDER, parity, true);
        let (_, is_signed, items) = decoder.take_items(&context.narrow()).unwrap();
        is_signed && items.iter().any(|bytes| *bytes != sent[1])
    };
    assert!(!is_misattributed(&sent[0], 0));
    assert!(
        !(0..1000).any(|seed| is_misattributed(&twin, seed)),
        "the sender is held responsible for bytes that it did not send"
    );
}
