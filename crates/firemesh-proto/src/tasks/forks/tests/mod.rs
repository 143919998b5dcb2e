//! One node's part in the audit, and the conflicts that it finds by itself.

mod colluders;
mod evicted_history;

use firemesh_dissemination::context::to_own_item;
use firemesh_dissemination::view::NodeState;
use firemesh_dissemination::wire::broadcast::OVERHEAD_BYTES;
use firemesh_dissemination::wire::item::{NOTICE_OVERHEAD_BYTES, compute_item_id, encode_notice};
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_log::{
    Authority, Bundle, Checkpoint, HashedUpdate, Identity, Link, Preamble, Run, Scheme, Update,
    encode_bundle,
};
use firemesh_replica::coverage::Coverage;
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::{Monotonic, RadioProfile, Report, Slot, UnitKind};

use super::*;
use crate::Boot;
use crate::composition::start_context;
use crate::tasks::intake::Intake;
use crate::wire::fingerprints::{FingerprintGroup, RunHash};
use crate::wire::inventory::BundleList;

const SENDER: UnitId = UnitId(1);

/// Returns the keys that `create_listener` enrols for `SENDER`.
fn create_sender() -> Identity {
    enroll_units(2).1.remove(1)
}

/// Returns the context of unit 0, and a bundle of units 1 to 4 from `SENDER`.
fn create_listener(radio: RadioProfile) -> (NodeState, Received) {
    let mut authority = Authority::new(&[1; 32], 500);
    let [listener, signers @ ..] = [2, 3, 4, 5, 6].map(|index| {
        (authority.enroll(&format!("unit-{index}"), UnitKind::Crew, &[index; 32])).unwrap()
    });
    let context = start_context(&Boot {
        identity: Arc::new(listener),
        roster: Arc::new(authority.build_roster()),
        radio,
        may_relay: true,
        seed: [7; 32],
        now: Default::default(),
        wall_clock_ms: 0,
        stored: Default::default(),
    });
    let runs = signers.each_ref().map(|signer| {
        let update = HashedUpdate::open_run(&signer.certificate, 100, Report::default(), None);
        Run {
            certificate: signer.certificate.clone(),
            updates: [update].into_iter().collect(),
            preamble: None,
        }
    });
    // These tests end before the verification.
    let seal = signers[0].sign_update(Scheme::Aggregate, runs[0].head());
    let bytes = encode_bundle_item(&encode_bundle(
        &Bundle::new(100, runs.into(), seal).unwrap(),
    ));
    let item = Received {
        id: compute_item_id(&bytes),
        bytes: bytes.into(),
        is_signed: true,
        sender: Some(SENDER),
    };
    (context, item)
}

/// Moves the time to `now_ms` after the start of slot 110. The node has just heard a neighbour.
fn set_time(context: &mut NodeState, now_ms: Ms) {
    (context.now_ms, context.peers.heard_ms, context.joined_ms) = (now_ms, now_ms, -60_000);
    context.time.now = Monotonic::from_micros(1000 * now_ms as u64);
    (context.time.unix_ms, context.time.slot) = (110 * 500 + now_ms, 110 + now_ms as Slot / 500);
}

fn add_to_history(context: &mut NodeState, item: &Arc<[u8]>) {
    let bundle = context.decode_bundle(&item[1..]).unwrap();
    (context.replica.history).add_coverage(&bundle, 1, false, &context.replica.directory);
    (context.replica.history).append_item(110, bundle.slot(), item, &mut context.outputs);
}

fn make_run(identity: &Identity, slots: std::ops::RangeInclusive<Slot>, has_fix: bool) -> Run {
    let (certificate, report) = (identity.certificate.clone(), Report { fix: None, has_fix });
    let mut updates = vec![HashedUpdate::open_run(
        &certificate,
        *slots.start(),
        report,
        None,
    )];
    for slot in slots.skip(1) {
        let previous = updates.last().map(HashedUpdate::to_link);
        updates.push(HashedUpdate::new(
            &certificate,
            Update {
                slot,
                report,
                previous,
            },
        ));
    }
    Run {
        certificate,
        updates: updates.into(),
        preamble: None,
    }
}

fn encode_fingerprint(salt: u32, run: &Run) -> Vec<u8> {
    let hash = RunHash::new(run, run.head().slot()).unwrap();
    let groups = vec![FingerprintGroup::new(salt, &[hash])];
    Fingerprints { salt, groups }.encode()
}

/// Returns an inventory of slot 100 that has the units 0 to 4.
fn encode_inventory(encoded_bundles: &[&[u8]]) -> Vec<u8> {
    let coverage = Coverage {
        slots: 100..101,
        intervals: vec![Vec::from_iter(std::iter::once(100..101)); 5],
    };
    let bundles = Some(BundleList::new(0, encoded_bundles.iter().copied()));
    Inventory { coverage, bundles }.encode()
}

struct Node {
    context: NodeState,
    audit: ForkAudit,
}

impl Node {
    /// Returns a node that holds the bundle of `create_listener`, and that item.
    fn create_holder(congestion: f64) -> (Self, Received) {
        let (mut context, item) = create_listener(RadioProfile::default());
        context.load.update(60, 60, 3.0, [1.0, 0.1], 0.4, false);
        context.load.congestion = congestion;
        set_time(&mut context, 0);
        add_to_history(&mut context, &item.bytes);
        (
            Self {
                context,
                audit: ForkAudit::default(),
            },
            item,
        )
    }

    /// Returns whether the node forwards the notice.
    fn receive_notice(&mut self, author: &Identity, kind: NoticeKind, content: &[u8]) -> bool {
        self.receive_item(encode_notice(author, self.context.time.slot, kind, content).into())
    }

    fn receive_item(&mut self, bytes: Arc<[u8]>) -> bool {
        let item = Received {
            sender: Some(SENDER),
            ..to_own_item(bytes)
        };
        let Some(Item::Notice(notice)) = Item::decode(&item.bytes) else {
            panic!("the notice does not decode");
        };
        self.audit
            .handle_notice(&mut self.context.narrow(), &notice, &item);
        self.context.store.contains(item.id)
    }

    /// Advances by 25 ms, and returns the notices that the node publishes.
    fn run_step(&mut self) -> Vec<Arc<[u8]>> {
        let now_ms = self.context.now_ms + 25;
        set_time(&mut self.context, now_ms);
        if now_ms % 500 == 0 {
            self.audit.start_slot(&mut self.context.narrow());
        }
        self.audit.poll(&mut self.context.narrow());
        Vec::from_iter(self.context.outbox.queue.drain(..).map(|item| item.bytes))
    }

    /// Returns the contents of the notices of `kinds` within 40 s. A neighbour lists them if `is_listed`.
    fn list_published(&mut self, kinds: &[NoticeKind], is_listed: bool) -> Vec<(Ms, Vec<u8>)> {
        let mut published = Vec::new();
        for _ in 0..1600 {
            for bytes in self.run_step() {
                self.audit.observe_listing(SENDER, |_| is_listed);
                if let Some(Item::Notice(notice)) = Item::decode(&bytes)
                    && kinds.contains(&notice.kind)
                {
                    published.push((self.context.now_ms, notice.content.to_vec()));
                }
            }
        }
        published
    }

    fn count_fingerprints(&mut self) -> usize {
        let kinds = [NoticeKind::Fingerprints, NoticeKind::BackgroundFingerprints];
        (self.list_published(&kinds, true).iter())
            .flat_map(|(_, content)| Fingerprints::decode(content).unwrap().groups)
            .map(|group| group.fingerprints.len())
            .sum()
    }
}

#[test]
fn an_inventory_is_answered_under_any_congestion() {
    for congestion in [0.0, 2.0, 20.0] {
        for (is_listed, expected_count) in [(false, 4), (true, 0)] {
            let (mut node, item) = Node::create_holder(congestion);
            let listed = Vec::from_iter(is_listed.then_some(&item.bytes[1..]));
            node.receive_notice(
                &create_sender(),
                NoticeKind::Inventory,
                &encode_inventory(&listed),
            );
            assert_eq!(node.count_fingerprints(), expected_count, "{congestion}");
        }
    }
}

#[test]
fn inventories_that_list_both_branches_do_not_prevent_a_later_fingerprint() {
    let (mut node, item) = Node::create_holder(0.0);
    let other_branch = sign_item(&create_sender(), 100..=100, true);
    let [_, _, first, second, honest] = &enroll_units(5).1[..] else {
        unreachable!()
    };
    for colluder in [first, second] {
        let content = encode_inventory(&[&item.bytes[1..], &other_branch[1..]]);
        node.receive_notice(colluder, NoticeKind::Inventory, &content);
    }
    assert_eq!(node.count_fingerprints(), 0);
    node.receive_notice(
        honest,
        NoticeKind::Inventory,
        &encode_inventory(&[&other_branch[1..]]),
    );
    assert_eq!(node.count_fingerprints(), 4);
}

#[test]
fn a_large_request_does_not_displace_a_small_one() {
    let (mut node, _) = Node::create_holder(2.0);
    let bytes = encode_notice(&create_sender(), 110, NoticeKind::Inventory, &[]);
    let Some(Item::Notice(notice)) = Item::decode(&bytes) else {
        panic!("the notice does not decode");
    };
    let key = create_sender().certificate.key;
    for slots in [100..101, 1000..20_000, 20_000..40_000] {
        let request = fingerprints::Request {
            runs: slots.map(|slot| (slot, key)).collect(),
            is_urgent: false,
        };
        let ForkAudit {
            fingerprints,
            notices,
            ..
        } = &mut node.audit;
        fingerprints.add_request(&mut node.context.narrow(), notices, &notice, request);
    }
    assert_eq!(node.count_fingerprints(), 1);
}

#[test]
fn a_colliding_fingerprint_cancels_no_pending_one() {
    for congestion in [0.0, 2.0] {
        for (has_fix, expected_count) in [(false, 3), (true, 4)] {
            let (mut node, _) = Node::create_holder(congestion);
            let signer = enroll_units(3).1.remove(2);
            let [held, published] =
                [false, has_fix].map(|has_fix| make_run(&signer, 100..=100, has_fix));
            let compute = |run, salt| RunHash::new(run, 100).unwrap().compute_fingerprint(salt);
            let salt = (0..).find(|salt| compute(&held, *salt) == compute(&published, *salt));
            let content = encode_fingerprint(salt.unwrap(), &published);
            node.receive_notice(
                &create_sender(),
                NoticeKind::Inventory,
                &encode_inventory(&[]),
            );
            node.receive_notice(&create_sender(), NoticeKind::Fingerprints, &content);
            assert_eq!(node.count_fingerprints(), expected_count, "{congestion}");
        }
    }
}

#[test]
fn the_holder_of_a_shorter_run_answers_with_its_own_fingerprint() {
    let (mut node, _) = Node::create_holder(0.0);
    let content = encode_fingerprint(0, &make_run(&create_sender(), 99..=102, true));
    node.receive_notice(&create_sender(), NoticeKind::Fingerprints, &content);
    assert_eq!(node.count_fingerprints(), 1);
}

/// Returns the times at which a node publishes a bundle that contradicts a fingerprint.
fn list_evidence_times_ms(congestion: f64, is_listed: bool) -> Vec<Ms> {
    let (mut node, item) = Node::create_holder(congestion);
    let content = encode_fingerprint(0, &make_run(&create_sender(), 100..=100, true));
    node.receive_notice(&create_sender(), NoticeKind::Fingerprints, &content);
    let published = node.list_published(&[NoticeKind::Evidence], is_listed);
    assert!(published.iter().all(|(_, bytes)| *bytes == item.bytes[1..]));
    Vec::from_iter(published.into_iter().map(|(time_ms, _)| time_ms))
}

#[test]
fn evidence_is_published_again_until_a_neighbour_lists_it() {
    assert_eq!(list_evidence_times_ms(1.2, true).len(), 1);
    assert_eq!(list_evidence_times_ms(1.2, false).len(), 4);
}

#[test]
fn evidence_is_published_under_any_congestion() {
    for congestion in [4.0, 20.0] {
        let times_ms = list_evidence_times_ms(congestion, true);
        assert!(matches!(times_ms[..], [0..=7000]), "{times_ms:?}");
    }
}

#[test]
fn a_late_witness_ends_the_evidence_of_a_bundle_under_congestion() {
    for (lister, expected_count) in [(SENDER, 1), (UnitId(2), 0)] {
        let (mut context, _) = create_listener(RadioProfile::default());
        context.load.congestion = 2.0;
        set_time(&mut context, 0);
        (context.peers).observe_broadcast(0, UnitId(2), 0, &Default::default(), 55);
        let bytes = sign_item(&create_sender(), 110..=110, false);
        add_to_history(&mut context, &bytes);
        let item = Received {
            sender: Some(SENDER),
            ..to_own_item(bytes)
        };
        let (mut node, id) = (
            Node {
                context,
                audit: ForkAudit::default(),
            },
            item.id,
        );
        node.audit.observe_bundle(&node.context.narrow(), item);
        assert!((0..32).all(|_| node.run_step().is_empty()));
        node.audit.observe_listing(lister, |other| other == id);
        assert_eq!(
            node.list_published(&[NoticeKind::Evidence], true).len(),
            expected_count
        );
    }
}

#[test]
fn a_large_bundle_from_outside_the_forwarder_set_awaits_a_witness_on_an_idle_channel() {
    let (mut context, item) = create_listener(RadioProfile::default());
    (context.load.idle_share, context.now_ms) = (0.1, STARTUP_MS);
    assert!(EvidenceQueue::default().observe_bundle(&context.narrow(), item));
}

/// `SENDER` publishes a burst of inventories, and after `delay_ms` one notice of `kind`.
fn is_forwarded_after_burst(idle_share: f64, delay_ms: Ms, kind: NoticeKind) -> bool {
    let (mut context, _) = create_listener(RadioProfile::default());
    (context.load.idle_share, context.load.forwarder_set_size) = (idle_share, 4.0);
    set_time(&mut context, 0);
    let (mut node, sender) = (
        Node {
            context,
            audit: ForkAudit::default(),
        },
        create_sender(),
    );
    let results = Vec::from_iter(
        (0..20).map(|index| node.receive_notice(&sender, NoticeKind::GapInventory, &[index])),
    );
    assert!(results[0] && !results[19]);
    set_time(&mut node.context, delay_ms);
    node.receive_notice(&sender, kind, &[20])
}

#[test]
fn evidence_is_forwarded_although_its_author_has_spent_its_budget_on_inventories() {
    assert!(is_forwarded_after_burst(0.0, 0, NoticeKind::Evidence));
}

#[test]
fn an_authors_budget_refills_within_a_second_on_an_idle_channel() {
    assert!(is_forwarded_after_burst(
        0.45,
        1000,
        NoticeKind::GapInventory
    ));
    assert!(!is_forwarded_after_burst(0.0, 0, NoticeKind::GapInventory));
}

#[test]
fn an_honest_author_loses_no_notice_to_its_budget_on_a_busy_channel() {
    let [mut author, mut forwarder] = [0, 1].map(|index| {
        let mut context = start_node(&enroll_units(5), index, 7);
        (context.load.idle_share, context.load.forwarder_set_size) = (0.0, 4.0);
        Node {
            context,
            audit: ForkAudit::default(),
        }
    });
    let mut notice_count = 0u32;
    for step in 0..2400 {
        [&mut author, &mut forwarder]
            .into_iter()
            .for_each(|node| set_time(&mut node.context, 25 * step));
        let notices = &mut author.audit.notices;
        if notices.is_turn(
            &mut author.context.narrow(),
            NoticeKind::Fingerprints,
            Some(100),
        ) {
            notice_count += 1;
            notices.publish(
                &mut author.context.narrow(),
                NoticeKind::Fingerprints,
                &notice_count.to_be_bytes(),
            );
            let item = author.context.outbox.queue.remove(0);
            assert!(
                forwarder.receive_item(item.bytes),
                "notice {notice_count} is dropped"
            );
        }
    }
    assert!(notice_count > 10, "{notice_count} notices");
}

fn enroll_units(unit_count: u8) -> (Authority, Vec<Identity>) {
    let mut authority = Authority::new(&[1; 32], 500);
    let identities = Vec::from_iter((2..2 + unit_count).map(|index| {
        (authority.enroll(&format!("unit-{index}"), UnitKind::Crew, &[index; 32])).unwrap()
    }));
    (authority, identities)
}

fn sign_item(signer: &Identity, slots: std::ops::RangeInclusive<Slot>, has_fix: bool) -> Arc<[u8]> {
    let run = make_run(signer, slots, has_fix);
    let seal = signer.sign_update(Scheme::Aggregate, run.head());
    let bundle = Bundle::new(run.head().slot(), vec![run], seal).unwrap();
    encode_bundle_item(&encode_bundle(&bundle)).into()
}

fn start_node(
    (authority, identities): &(Authority, Vec<Identity>),
    index: usize,
    seed: u8,
) -> NodeState {
    start_context(&Boot {
        identity: Arc::new(identities[index].clone()),
        roster: Arc::new(authority.build_roster()),
        radio: RadioProfile::default(),
        may_relay: true,
        seed: std::array::from_fn(|byte_index| [seed, index as u8][byte_index % 2]),
        now: Default::default(),
        wall_clock_ms: 0,
        stored: Default::default(),
    })
}

/// The limit "Lies without a proof". Neither node can tell the checkpoint from a true one.
#[test]
#[should_panic(expected = "a false checkpoint is not found without its whole span")]
fn a_false_checkpoint_is_found_by_one_of_two_nodes_that_each_lack_a_run() {
    let is_found = |slots: &[Slot]| {
        let (mut context, _) = create_listener(RadioProfile::default());
        let certificate = context.replica.directory.get_current(SENDER).unwrap();
        slots.iter().any(|&slot| {
            let preamble = (slot == 102).then(|| Preamble {
                max_used_slot: None,
                checkpoint: Some(Checkpoint {
                    slot_count: 2,
                    digest: [0; 16],
                }),
                ..Preamble::default()
            });
            let update =
                HashedUpdate::open_run(certificate, slot, Report::default(), preamble.as_ref());
            let run = Run {
                certificate: certificate.clone(),
                updates: [update].into_iter().collect(),
                preamble: preamble.map(Into::into),
            };
            context.replica.ledger.insert_run(&run).is_some()
        })
    };
    assert!(is_found(&[100, 101, 102]));
    assert!(
        is_found(&[100, 102]) || is_found(&[101, 102]),
        "a false checkpoint is not found without its whole span"
    );
}

/// Returns a bundle of `SENDER` whose update in slot 100 links to `link_slot`.
fn create_linked_bundle(context: &NodeState, item: &Received, link_slot: Slot) -> Bundle {
    let certificate = context.replica.directory.get_current(SENDER).unwrap();
    let update = Update {
        slot: 100,
        report: Report::default(),
        previous: Some(Link {
            slot: link_slot,
            hash: [0; 16],
        }),
    };
    let run = Run {
        certificate: certificate.clone(),
        updates: [HashedUpdate::new(certificate, update)]
            .into_iter()
            .collect(),
        preamble: None,
    };
    let other = context.decode_bundle(&item.bytes[1..]).unwrap();
    Bundle::new(100, vec![run], other.seal().clone()).unwrap()
}

#[test]
fn an_old_bundle_is_refused_if_a_link_skips_a_slot() {
    for (link_slot, is_accepted) in [(99, true), (98, false)] {
        let (mut context, mut item) = create_listener(RadioProfile::default());
        (context.time.slot, context.time.unix_ms) = (110, 110 * 500);
        let bundle = create_linked_bundle(&context, &item, link_slot);
        item.bytes = encode_bundle_item(&encode_bundle(&bundle)).into();
        let id = item.id;
        Intake::default().add_bundle(&mut context.narrow(), item, true);
        assert_eq!(context.store.contains(id), is_accepted);
    }
}

#[test]
fn an_update_inside_a_long_link_is_proved() {
    let (mut context, mut item) = create_listener(RadioProfile::default());
    (context.time.slot, context.time.unix_ms) = (110, 110 * 500);
    let signer = create_sender();
    let mut runs = create_linked_bundle(&context, &item, 90).runs().to_vec();
    runs.push(runs[0].clone());
    runs[1].updates[0] = HashedUpdate::open_run(&signer.certificate, 95, Report::default(), None);
    let mut items = runs.into_iter().map(|run| {
        let seal = signer.sign_update(Scheme::Aggregate, run.head());
        let bundle = Bundle::new(run.head().slot(), vec![run], seal).unwrap();
        Arc::from(encode_bundle_item(&encode_bundle(&bundle)))
    });
    item.bytes = items.next().unwrap();
    (context.replica.history).append_item(110, 95, &items.next().unwrap(), &mut Vec::new());
    Intake::default().add_bundle(&mut context.narrow(), item, true);
    assert!(
        context
            .replica
            .directory
            .get_proof(signer.certificate.key)
            .is_some()
    );
}

#[test]
fn an_uplink_is_refused_unless_its_run_is_self_contained() {
    let (context, item) = create_listener(RadioProfile::default());
    let linked = create_linked_bundle(&context, &item, 99);
    let run = context.decode_bundle(&item.bytes[1..]).unwrap().runs()[0].clone();
    let self_contained = Bundle::new(100, vec![run], linked.seal().clone()).unwrap();
    for (bundle, is_accepted) in [(self_contained, true), (linked, false)] {
        let frame = Uplink::encode(&bundle, false, None, &[[0; 16]]);
        let certificate = bundle.runs()[0].certificate.clone();
        let result = Uplink::decode(&frame, 100)
            .unwrap()
            .read_bundle(certificate);
        assert_eq!(result.is_some(), is_accepted);
    }
}

#[test]
fn a_bundle_that_fits_no_notice_of_evidence_is_refused() {
    let item_length = create_listener(RadioProfile::default()).1.bytes.len();
    for (spare_length, is_accepted) in [(NOTICE_OVERHEAD_BYTES, true), (0, false)] {
        let (mut context, item) = create_listener(RadioProfile {
            max_frame_bytes: (OVERHEAD_BYTES + item_length + spare_length) as u16,
            ..RadioProfile::default()
        });
        (context.time.slot, context.time.unix_ms) = (100, 50_000);
        let id = item.id;
        Intake::default().add_bundle(&mut context.narrow(), item, false);
        assert_eq!(context.store.contains(id), is_accepted);
    }
}
