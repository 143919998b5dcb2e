//! The merge rule of messages: its algebra, its quotas and rates, and whose word counts.

#[path = "messages/key_changes.rs"]
mod key_changes;
#[path = "messages/quotas.rs"]
mod quotas;
#[path = "messages/retired_keys.rs"]
mod retired_keys;
#[path = "messages/traffic.rs"]
mod traffic;
#[path = "messages/zones.rs"]
mod zones;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{
    Authority, Identity, MessageError, MessageStamp, Record, RunReceipt, SignedMessage,
    UnitDescription,
};
use firemesh_replica::directory::Directory;
use firemesh_replica::messages::{
    MessageAuthor, MessageChange, MessageContext, MessageStore, Origin, Signatory,
};
use firemesh_replica::record_file::load_directory;
use firemesh_types::{
    DutyState, MessageBody, MessageId, Monotonic, ReceiptState, UnitId, UnitKind, UnitRole, UnixMs,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NOW_MS: UnixMs = 1_800_000_000_000;
const DAY_MS: UnixMs = 24 * 3_600_000;
const COMMAND: usize = 0;
const CREW: usize = 2;
const EMERGENCY_QUOTA: u64 = 16;

/// Units 0 and 1 have the command role, and 2 and 3 none.
struct Fleet {
    authority: Authority,
    identities: Vec<Identity>,
}

struct Node {
    store: MessageStore,
    directory: Directory,
    sender: Option<UnitId>,
    now: Monotonic,
    time_ms: Option<UnixMs>,
}

impl Fleet {
    fn enroll() -> Self {
        let mut authority = Authority::new(&[1; 32], 500);
        let units = (0..4).map(|index| {
            let description = UnitDescription {
                role: (index < 2).then_some(UnitRole::Command),
                ..UnitDescription::new(&format!("Unit {index}"), UnitKind::Crew)
            };
            (description, [2 + index; 32])
        });
        let identities = authority.enroll_units(units.collect()).unwrap();
        Self {
            authority,
            identities,
        }
    }

    fn load_directory(&self) -> Directory {
        load_directory(&self.authority.build_roster(), &[], &[0; 32])
    }

    fn start_node(&self) -> Node {
        Node {
            store: MessageStore::default(),
            directory: self.load_directory(),
            sender: None,
            now: Monotonic::default(),
            time_ms: Some(NOW_MS),
        }
    }

    fn sign(&self, index: usize, serial: u64, body: MessageBody) -> SignedMessage {
        SignedMessage::sign(&self.identities[index], create_stamp(serial), body, None).unwrap()
    }

    fn raise_emergency(&self, index: usize, serial: u64) -> SignedMessage {
        let text = String::new();
        self.sign(index, serial, MessageBody::Emergency { text })
    }

    fn cancel(&self, index: usize, emergency: &SignedMessage) -> SignedMessage {
        let body = MessageBody::Cancellation {
            target: get_id(emergency),
            on_behalf_of: None,
        };
        SignedMessage::sign(
            &self.identities[index],
            create_stamp(0),
            body,
            Some(emergency),
        )
        .unwrap()
    }

    fn send_order(&self, index: usize, serial: u64) -> SignedMessage {
        let body = MessageBody::Order {
            text: "Withdraw".to_owned(),
            addressees: (0..4).map(UnitId).collect(),
            supersedes: None,
        };
        self.sign(index, serial, body)
    }

    fn revoke(&mut self, index: usize) -> Vec<Record> {
        (self
            .authority
            .revoke(&[UnitId(index as u16)], NOW_MS, &[9; 32]))
        .unwrap()
    }

    /// Draws messages that refer to each other, with many equal serials.
    fn draw_messages(&self, rng: &mut ChaCha8Rng, count: usize) -> Vec<SignedMessage> {
        let orders = [0, 1].map(|index| self.send_order(index, 0));
        let mut emergencies = vec![self.raise_emergency(CREW, 0)];
        let mut messages = Vec::from_iter(orders.iter().chain(&emergencies).cloned());
        while messages.len() < count {
            let (index, serial) = (rng.random_range(0..4), rng.random_range(0..6));
            let (order, unit) = (get_id(orders.choose(rng).unwrap()), UnitId(index as u16));
            messages.push(match rng.random_range(0..7) {
                0 => {
                    emergencies.push(self.raise_emergency(CREW, serial));
                    emergencies[emergencies.len() - 1].clone()
                }
                1 => self.cancel(index % 3, emergencies.choose(rng).unwrap()),
                2 => {
                    let state = *[DutyState::OnDuty, DutyState::Landed].choose(rng).unwrap();
                    let signer = *[COMMAND, index].choose(rng).unwrap();
                    self.sign(signer, serial, MessageBody::Duty { unit, state })
                }
                3 => {
                    let [received, acknowledged] = [(); 2].map(|()| {
                        (0..4)
                            .filter(|_| rng.random_bool(0.3))
                            .map(UnitId)
                            .collect()
                    });
                    self.sign(
                        index % 2,
                        serial,
                        MessageBody::Tally {
                            order,
                            received,
                            acknowledged,
                        },
                    )
                }
                4 => self.sign(
                    index,
                    serial,
                    MessageBody::Text {
                        text: "Water".to_owned(),
                    },
                ),
                _ => {
                    let state = *[ReceiptState::Received, ReceiptState::Acknowledged]
                        .choose(rng)
                        .unwrap();
                    self.sign(
                        index,
                        serial,
                        MessageBody::Receipt {
                            message: order,
                            state,
                        },
                    )
                }
            });
        }
        messages
    }
}

impl Node {
    fn merge(&mut self, message: &SignedMessage) -> bool {
        self.merge_bytes(message.get_bytes())
    }

    fn merge_bytes(&mut self, bytes: &[u8]) -> bool {
        let signed = SignedMessage::verify(bytes, &|key| self.directory.get_certificate(key));
        let context = MessageContext {
            directory: &self.directory,
            now: self.now,
            time_ms: self.time_ms,
        };
        self.store
            .merge_message(context, self.sender, signed.unwrap())
    }

    /// Leaves a minute between them, so that no rate applies.
    fn merge_slowly<'a>(&mut self, messages: impl IntoIterator<Item = &'a SignedMessage>) {
        for message in messages {
            self.now = self.now + Duration::from_secs(60);
            self.merge(message);
        }
    }

    fn refresh(&mut self) {
        self.store.refresh_messages(MessageContext {
            directory: &self.directory,
            now: self.now,
            time_ms: self.time_ms,
        });
    }

    /// Lets `act` sign as the crew.
    fn run_author<T>(
        &mut self,
        fleet: &Fleet,
        act: impl FnOnce(&mut MessageStore, Signatory) -> T,
    ) -> T {
        let signatory = Signatory {
            context: MessageContext {
                directory: &self.directory,
                now: self.now,
                time_ms: self.time_ms,
            },
            identity: &fleet.identities[CREW],
            wall_clock_ms: 0,
        };
        act(&mut self.store, signatory)
    }

    fn list_shared(&self) -> BTreeSet<Arc<[u8]>> {
        self.store.iter_shared().cloned().collect()
    }

    #[track_caller]
    fn assert_shares(&self, expected: &[&SignedMessage]) {
        let expected = expected.iter().map(|message| message.get_bytes().clone());
        assert!(
            self.list_shared() == expected.collect(),
            "the node shares {} messages",
            self.list_shared().len()
        );
    }
}

fn create_stamp(serial: u64) -> MessageStamp {
    MessageStamp {
        time_ms: Some(NOW_MS),
        serial,
        nonce: 0,
    }
}

fn get_id(message: &SignedMessage) -> MessageId {
    message.get_message().id
}

#[test]
fn result_depends_on_neither_order_nor_repeats_nor_grouping() {
    let fleet = Fleet::enroll();
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut messages = fleet.draw_messages(&mut rng, 50);
        let mut expected = fleet.start_node();
        expected.merge_slowly(&messages);
        assert!(
            messages.iter().all(|message| !expected.merge(message)),
            "seed {seed}"
        );

        let orders = messages[..2].to_vec();
        messages.shuffle(&mut rng);
        // A receipt's holder has its order, and offers again what was refused without that.
        let [mut first, second] = [&messages[..30], &messages[20..]].map(|part| {
            let mut offered = [part, &orders].concat();
            offered.shuffle(&mut rng);
            let mut node = fleet.start_node();
            node.merge_slowly(offered.iter().chain(&offered));
            node
        });
        for bytes in second.list_shared() {
            first.now = first.now + Duration::from_secs(60);
            first.merge_bytes(&bytes);
        }
        assert!(first.list_shared() == expected.list_shared(), "seed {seed}");
    }
}

#[test]
fn nodes_share_the_same_whenever_each_learned_of_a_revocation() {
    for seed in 0..40 {
        let (mut fleet, mut rng) = (Fleet::enroll(), ChaCha8Rng::seed_from_u64(seed));
        let messages = fleet.draw_messages(&mut rng, 40);
        let mut late_node = fleet.start_node();
        late_node.merge_slowly(&messages);
        fleet.revoke(seed as usize % 4);
        late_node.directory = fleet.load_directory();
        late_node.refresh();
        let mut early_node = fleet.start_node();
        early_node.merge_slowly(&messages);
        let mut nodes = [late_node, early_node];
        for _ in 0..2 {
            nodes.reverse();
            for bytes in nodes[0].list_shared() {
                nodes[1].now = nodes[1].now + Duration::from_secs(60);
                nodes[1].merge_bytes(&bytes);
            }
        }
        assert!(
            nodes[0].list_shared() == nodes[1].list_shared(),
            "seed {seed}"
        );
    }
}

#[test]
fn replayed_emergency_stays_away_after_its_cancellation_is_displaced() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    let emergencies = Vec::from_iter((0..22).map(|serial| fleet.raise_emergency(CREW, serial)));
    let cancellations = Vec::from_iter(
        emergencies
            .iter()
            .map(|emergency| fleet.cancel(COMMAND, emergency)),
    );
    node.merge_slowly(&cancellations);
    node.time_ms = Some(NOW_MS + 400 * DAY_MS);
    node.refresh();
    node.merge_slowly(&emergencies);
    node.assert_shares(&Vec::from_iter(&cancellations[6..]));
}

#[test]
fn flooder_is_refused_and_delays_no_other_sender_key_or_class() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    let count_taken = |node: &mut Node, serials: std::ops::Range<u64>| {
        let emergencies = serials.map(|serial| fleet.raise_emergency(CREW, serial));
        // A cancellation would carry its emergency in too.
        (emergencies.filter(|emergency| {
            node.merge(emergency) || node.merge(&fleet.cancel(CREW, emergency))
        }))
        .count()
    };
    assert_eq!(count_taken(&mut node, 0..200), 72);
    node.now = node.now + Duration::from_secs(25);
    assert_eq!(count_taken(&mut node, 200..300), 0);
    node.sender = Some(UnitId(3));
    assert_eq!(count_taken(&mut node, 200..228), 24);
    assert_eq!(node.list_shared().len(), EMERGENCY_QUOTA as usize);
    assert!(node.merge(&fleet.raise_emergency(3, 0)));
    assert!(node.merge(&fleet.sign(
        CREW,
        0,
        MessageBody::Text {
            text: "Water".to_owned()
        }
    )));
    assert!(node.merge(&fleet.cancel(COMMAND, &fleet.raise_emergency(CREW, 211))));
}

#[test]
fn revoked_key_cancels_and_orders_nothing() {
    let mut fleet = Fleet::enroll();
    fleet.revoke(COMMAND);
    let mut node = fleet.start_node();
    let emergencies = [CREW, COMMAND].map(|index| fleet.raise_emergency(index, 0));
    node.merge_slowly(&emergencies);
    for message in [
        fleet.cancel(COMMAND, &emergencies[0]),
        fleet.cancel(COMMAND, &emergencies[1]),
        fleet.send_order(COMMAND, 0),
    ] {
        assert!(!node.merge(&message));
    }
    node.assert_shares(&emergencies.each_ref());
}

#[test]
fn return_to_duty_outlasts_its_key_so_that_no_earlier_stand_down_returns() {
    let mut fleet = Fleet::enroll();
    let (unit, state) = (UnitId(CREW as u16), DutyState::OnDuty);
    let on_duty = fleet.sign(COMMAND, 1, MessageBody::Duty { unit, state });
    let mut node = fleet.start_node();
    node.merge(&on_duty);
    fleet.revoke(COMMAND);
    node.directory = fleet.load_directory();
    node.refresh();
    node.assert_shares(&[&on_duty]);
    assert!(fleet.start_node().merge(&on_duty));
}

#[test]
fn cancellation_by_a_revoked_command_key_lapses_unless_it_is_repeated() {
    for (canceller, is_lapsed) in [(COMMAND, true), (CREW, false)] {
        let mut fleet = Fleet::enroll();
        let cancellation = fleet.cancel(canceller, &fleet.raise_emergency(CREW, 0));
        let mut node = fleet.start_node();
        node.merge(&cancellation);
        fleet.revoke(canceller);
        node.directory = fleet.load_directory();
        let removals = [100, 29, 1].map(|step_s| {
            node.now = node.now + Duration::from_secs(step_s);
            node.refresh();
            (node.store.take_changes().iter())
                .any(|change| matches!(change, MessageChange::Removed(_)))
        });
        assert_eq!(removals, [false, false, is_lapsed]);
    }
}

#[test]
fn stored_emergency_is_raised_again_if_those_of_a_lost_disk_displace_it() {
    let fleet = Fleet::enroll();
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    node.run_author(&fleet, |store, signatory| {
        store.add_message(
            signatory.context,
            fleet.raise_emergency(CREW, 0),
            Origin::Own,
        );
        author.resume_emergencies(store);
    });
    for serial in 1..=EMERGENCY_QUOTA {
        node.merge(&fleet.cancel(CREW, &fleet.raise_emergency(CREW, serial)));
    }
    repeat_displaced(&fleet, &mut node, &mut author);
    let messages = author.take_signed_messages();
    assert!(
        matches!(&messages[..], [message] if message.body.is_alarming() && message.serial > EMERGENCY_QUOTA)
    );
}

#[test]
fn only_the_issuers_tally_replaces_a_receipt() {
    let fleet = Fleet::enroll();
    let (mut node, order) = (fleet.start_node(), fleet.send_order(COMMAND, 0));
    let (message, state) = (get_id(&order), ReceiptState::Received);
    let receipt = fleet.sign(CREW, 0, MessageBody::Receipt { message, state });
    let [tally, foreign_tally] = [COMMAND, 1].map(|index| {
        let body = MessageBody::Tally {
            order: message,
            received: [UnitId(CREW as u16)].into_iter().collect(),
            acknowledged: Default::default(),
        };
        fleet.sign(index, 0, body)
    });
    node.merge_slowly([&order, &receipt, &foreign_tally]);
    node.assert_shares(&[&order, &receipt]);
    node.merge(&tally);
    node.assert_shares(&[&order, &tally]);
}

#[test]
fn order_expires_after_a_day_at_a_node_that_knows_the_time() {
    let fleet = Fleet::enroll();
    let (mut node, order) = (fleet.start_node(), fleet.send_order(COMMAND, 0));
    node.merge(&order);
    for (time_ms, expected_count) in [
        (None, 1),
        (Some(NOW_MS + DAY_MS - 1), 1),
        (Some(NOW_MS + DAY_MS), 0),
    ] {
        node.time_ms = time_ms;
        node.refresh();
        node.merge(&order);
        assert_eq!(node.list_shared().len(), expected_count);
    }
}

#[test]
fn any_changed_bit_or_length_fails_verification() {
    let fleet = Fleet::enroll();
    let directory = fleet.load_directory();
    let verify = |bytes: &[u8]| SignedMessage::verify(bytes, &|key| directory.get_certificate(key));
    let cancellation = fleet.cancel(COMMAND, &fleet.raise_emergency(CREW, 0));
    let bytes = cancellation.get_bytes();
    assert_eq!(verify(bytes).as_ref(), Ok(&cancellation));
    for index in 0..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[index] ^= 1 << (index % 8);
        assert!(
            verify(&changed).is_err() && verify(&bytes[..index]).is_err(),
            "byte {index}"
        );
    }
}

#[test]
fn receiver_checks_the_certified_role_itself() {
    let mut fleet = Fleet::enroll();
    let emergency = fleet.raise_emergency(3, 0);
    // The same keys, under a certificate with the role that no other node has.
    let mut forger = Authority::new(&[1; 32], 500);
    let units = (0..3).map(|index| {
        let description = UnitDescription {
            role: Some(UnitRole::Command),
            ..UnitDescription::new(&format!("Unit {index}"), UnitKind::Crew)
        };
        (description, [2 + index; 32])
    });
    fleet.identities[CREW] = forger.enroll_units(units.collect()).unwrap().remove(CREW);
    let directory = fleet.load_directory();
    let verify = |message: SignedMessage| {
        SignedMessage::verify(message.get_bytes(), &|key| directory.get_certificate(key)).err()
    };
    assert_eq!(verify(fleet.raise_emergency(CREW, 0)), None);
    let (unit, state, name) = (UnitId(3), DutyState::Released, "Chief".to_owned());
    for message in [
        fleet.send_order(CREW, 0),
        fleet.cancel(CREW, &emergency),
        fleet.sign(CREW, 0, MessageBody::Duty { unit, state }),
        fleet.sign(CREW, 0, MessageBody::Name { unit, name }),
    ] {
        assert_eq!(verify(message), Some(MessageError::Invalid));
    }
}

fn send_order_to(fleet: &Fleet, addressee_count: u16, serial: u64) -> SignedMessage {
    let body = MessageBody::Order {
        text: "Withdraw".to_owned(),
        addressees: (0..addressee_count).map(UnitId).collect(),
        supersedes: None,
    };
    fleet.sign(COMMAND, serial, body)
}

/// Returns a crew that holds `orders`, and has signed its receipts.
fn receive_orders(fleet: &Fleet, orders: &[SignedMessage]) -> (Node, MessageAuthor) {
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    orders.iter().for_each(|order| assert!(node.merge(order)));
    poll_author(fleet, &mut node, &mut author);
    poll_author(fleet, &mut node, &mut author);
    (node, author)
}

fn repeat_displaced(fleet: &Fleet, node: &mut Node, author: &mut MessageAuthor) {
    node.run_author(fleet, |store, signatory| {
        author.repeat_displaced(store, signatory)
    });
    node.now = node.now + Duration::from_secs(1);
    poll_author(fleet, node, author);
}

fn poll_author(fleet: &Fleet, node: &mut Node, author: &mut MessageAuthor) {
    node.run_author(fleet, |store, signatory| {
        for change in store.take_changes() {
            if let MessageChange::Shown(shown, _) = change {
                author.observe_message(store, signatory, &shown.message, 0);
            }
        }
        author.poll(store, signatory, 0);
    });
}

/// Begins a run 2 s after the last, and returns its receipts.
fn begin_run(fleet: &Fleet, node: &mut Node, author: &mut MessageAuthor) -> Vec<RunReceipt> {
    node.now = node.now + Duration::from_secs(2);
    poll_author(fleet, node, author);
    author.take_run_receipts(&node.store, node.now)
}

#[test]
fn runs_repeat_a_receipt_until_a_tally_lists_it() {
    let fleet = Fleet::enroll();
    let order = send_order_to(&fleet, 9, 0);
    let (mut node, mut author) = receive_orders(&fleet, std::slice::from_ref(&order));
    let counts = [(); 9].map(|()| begin_run(&fleet, &mut node, &mut author).len());
    assert_eq!(counts, [1, 1, 1, 0, 1, 0, 1, 0, 1]);
    node.assert_shares(&[&order]);
    let body = MessageBody::Tally {
        order: get_id(&order),
        received: [UnitId(CREW as u16)].into_iter().collect(),
        acknowledged: Default::default(),
    };
    assert!(node.merge(&fleet.sign(COMMAND, 1, body)));
    for _ in 0..3 {
        assert_eq!(begin_run(&fleet, &mut node, &mut author), []);
    }
    assert_eq!(author.get_deadline(0), None);
}

#[test]
fn receipts_that_exceed_one_run_take_turns() {
    let fleet = Fleet::enroll();
    let orders = Vec::from_iter((0..12).map(|serial| send_order_to(&fleet, 9, serial)));
    let (mut node, mut author) = receive_orders(&fleet, &orders);
    for _ in 0..2 {
        let receipts = (0..3).flat_map(|_| begin_run(&fleet, &mut node, &mut author));
        let prefixes = BTreeSet::from_iter(receipts.map(|receipt| receipt.order));
        assert_eq!(prefixes.len(), orders.len());
    }
}

#[test]
fn receipt_becomes_a_record_when_no_run_begins() {
    let fleet = Fleet::enroll();
    let (mut node, mut author) = receive_orders(&fleet, &[send_order_to(&fleet, 9, 0)]);
    assert_eq!(node.list_shared().len(), 1);
    node.now = author.get_deadline(0).unwrap();
    poll_author(&fleet, &mut node, &mut author);
    assert_eq!(node.list_shared().len(), 2);
    assert_eq!(begin_run(&fleet, &mut node, &mut author), []);
}

#[test]
fn receipt_is_a_record_at_once_if_few_are_missing() {
    let fleet = Fleet::enroll();
    let order = send_order_to(&fleet, 600, 0);
    let body = MessageBody::Tally {
        order: get_id(&order),
        received: (8..600).map(UnitId).collect(),
        acknowledged: Default::default(),
    };
    let tally = fleet.sign(COMMAND, 1, body);
    for messages in [vec![send_order_to(&fleet, 8, 0)], vec![order, tally]] {
        let (mut node, mut author) = receive_orders(&fleet, &messages);
        assert_eq!(node.list_shared().len(), messages.len() + 1);
        assert_eq!(begin_run(&fleet, &mut node, &mut author), []);
    }
}

#[test]
fn every_press_is_a_new_emergency_until_the_rate_ends() {
    let fleet = Fleet::enroll();
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    let mut send_message = |body| {
        node.run_author(&fleet, |store, signatory| {
            author.sign_bodies(store, signatory, &[body])
        })
        .unwrap()[0]
    };
    let body = MessageBody::Emergency {
        text: String::new(),
    };
    let mut ids = Vec::from_iter((0..30).map(|_| send_message(body.clone())));
    ids.dedup();
    assert_eq!(ids.len(), 12);
    let (emergency, on_behalf_of) = (ids[11], None);
    send_message(MessageBody::Cancellation {
        target: emergency,
        on_behalf_of,
    });
    assert!(!ids.contains(&send_message(body)));
}
