//! One hub, and scripted peers on its backhaul.

#[path = "backhaul/refusals.rs"]
mod refusals;

#[path = "backhaul/honest_peers.rs"]
mod honest_peers;

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_log::bits::BitWriter;
use firemesh_log::{Authority, Bundle, HashedUpdate, Identity, Record, Run, Scheme, encode_bundle};
use firemesh_proto::backhaul_wire::{BackhaulMessage, PeerStatus};
use firemesh_proto::{Boot, Input, Output, Protocol, ProtocolKind};
use firemesh_replica::item::encode_bundle_item;
use firemesh_sync::Collection;
use firemesh_sync::records::{HeldRecord, RecordSet};
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, CloseReason, ConnectionId, FeedEvent, GnssEpoch, Monotonic, Ms,
    Report, Slot, UnitId, UnitKind,
};

const START_MS: Ms = 1_800_000_000_000;
const SLOT_MS: Ms = 500;
/// A connection has the index of its peer's unit.
const SOURCE: usize = 1;
const CLIENT: usize = 2;
const ORIGIN: usize = 3;

struct Hub {
    node: Box<dyn Protocol>,
    authority: Authority,
    identities: Vec<Identity>,
    elapsed_ms: Ms,
    /// What each peer has received since it was last taken.
    sent: BTreeMap<usize, Vec<Arc<[u8]>>>,
    close_reasons: BTreeMap<usize, CloseReason>,
    feed: Vec<FeedEvent>,
}

impl Hub {
    fn start() -> Self {
        let mut authority = Authority::new(&[1; 32], SLOT_MS as u32);
        let identities = Vec::from_iter((0..6).map(|index| {
            (authority.enroll(&format!("Unit {index}"), UnitKind::Crew, &[index; 32])).unwrap()
        }));
        let node = ProtocolKind::Rotating.start(Boot {
            identity: Arc::new(identities[0].clone()),
            roster: Arc::new(authority.build_roster()),
            radio: Default::default(),
            may_relay: false,
            seed: [2; 32],
            now: Monotonic::default(),
            wall_clock_ms: START_MS,
            stored: Default::default(),
        });
        let mut hub = Self {
            node,
            authority,
            identities,
            elapsed_ms: 0,
            sent: BTreeMap::new(),
            close_reasons: BTreeMap::new(),
            feed: Vec::new(),
        };
        hub.handle_input(Input::BackhaulStarted { has_radio: false });
        hub.advance_slots(60);
        hub
    }

    fn handle_input(&mut self, input: Input<'_>) {
        let (now, mut outputs) = (
            Monotonic::from_micros(self.elapsed_ms as u64 * 1000),
            Vec::new(),
        );
        self.node.handle_input(now, input, &mut outputs);
        self.node.poll(now, &mut outputs);
        let mut jobs = Vec::new();
        for output in outputs {
            match output {
                Output::Backhaul(id, BackhaulRequest::Send(_, bytes)) => {
                    self.sent.entry(id.0 as usize).or_default().push(bytes)
                }
                Output::Backhaul(id, BackhaulRequest::Close(reason)) => {
                    _ = self.close_reasons.insert(id.0 as usize, reason)
                }
                Output::Verify { job_id, job, .. } => jobs.push((job_id, job.run())),
                Output::Feed(event) => self.feed.push(event),
                _ => {}
            }
        }
        for (job_id, verdicts) in jobs {
            self.handle_input(Input::Verified { job_id, verdicts });
        }
    }

    fn advance_slots(&mut self, slot_count: usize) {
        for _ in 0..slot_count {
            self.elapsed_ms += SLOT_MS;
            let epoch = GnssEpoch {
                time_ms: START_MS + self.elapsed_ms,
                fix: None,
            };
            self.handle_input(Input::Gnss {
                epoch,
                queue_delay: Default::default(),
            });
        }
    }

    fn get_slot(&self) -> Slot {
        ((START_MS + self.elapsed_ms) / SLOT_MS) as Slot
    }

    fn receive_message(&mut self, peer: usize, message: BackhaulMessage) {
        let event = BackhaulEvent::Received(message.encode());
        self.handle_input(Input::Backhaul(ConnectionId(peer as u64), event));
    }

    /// The connection's binding is `[1; 32]`, and the peer has dialed it.
    fn receive_hello(&mut self, peer: usize, signed_binding: [u8; 32], signed_is_dialer: bool) {
        let opened = BackhaulEvent::Opened {
            binding: [1; 32],
            is_dialer: false,
        };
        self.handle_input(Input::Backhaul(ConnectionId(peer as u64), opened));
        let identity = &self.identities[peer];
        let certificate = &Record::Certificate(identity.certificate.clone()).encode();
        let signature = identity.sign_binding(&signed_binding, signed_is_dialer);
        self.receive_message(
            peer,
            BackhaulMessage::Hello {
                certificate,
                signature,
            },
        );
    }

    fn connect_peer(&mut self, peer: usize) {
        self.receive_hello(peer, [1; 32], true);
        let inventory = BackhaulMessage::Inventory {
            record_ids: Vec::new(),
            enrolled_units: &[u8::MAX],
        };
        self.receive_message(peer, inventory);
    }

    fn acknowledge_bundles(&mut self, peer: usize, processed_count: u64) {
        let status = PeerStatus {
            sent_ms: self.elapsed_ms,
            echo_ms: None,
            processed_count,
            has_sent_heads: true,
            time: None,
            held_slot: 0,
        };
        self.receive_message(peer, BackhaulMessage::Status(status));
    }

    /// Returns the item of a run of `unit` that `signer` has signed.
    fn sign_item(&self, unit: usize, signer: usize, slot: Slot, report: Report) -> Vec<u8> {
        let certificate = self.identities[unit].certificate.clone();
        let update = HashedUpdate::open_run(&certificate, slot, report, None);
        let seal = self.identities[signer].sign_update(Scheme::Aggregate, &update);
        let run = Run {
            certificate,
            updates: [update].into_iter().collect(),
            preamble: None,
        };
        encode_bundle_item(&encode_bundle(&Bundle::new(slot, vec![run], seal).unwrap()))
    }

    fn receive_run(&mut self, unit: usize, slot: Slot) -> Vec<u8> {
        let item = self.sign_item(unit, unit, slot, Report::default());
        self.receive_message(SOURCE, BackhaulMessage::Bundle(&item));
        item
    }

    /// Returns the bundles and records that `peer` has received since the last call.
    fn take_payloads(&mut self, peer: usize) -> Vec<Vec<u8>> {
        let messages = self.sent.remove(&peer).unwrap_or_default();
        Vec::from_iter(
            messages
                .iter()
                .filter_map(|bytes| match BackhaulMessage::decode(bytes) {
                    Some(
                        BackhaulMessage::Bundle(bytes) | BackhaulMessage::Record { bytes, .. },
                    ) => Some(bytes.to_vec()),
                    _ => None,
                }),
        )
    }
}

fn start_connected_hub() -> Hub {
    let mut hub = Hub::start();
    hub.connect_peer(SOURCE);
    hub.connect_peer(CLIENT);
    hub
}

#[test]
fn a_hello_of_another_connection_or_side_is_refused_and_gets_no_message() {
    let mut hub = Hub::start();
    hub.receive_hello(SOURCE, [2; 32], true);
    hub.receive_hello(CLIENT, [1; 32], false);
    hub.receive_run(ORIGIN, hub.get_slot());
    let expected = [SOURCE, CLIENT].map(|peer| (peer, CloseReason::NotAuthentic));
    assert_eq!(hub.close_reasons, expected.into());
    assert!(hub.sent.is_empty());
    assert!(
        !hub.feed
            .iter()
            .any(|event| matches!(event, FeedEvent::Shown(_)))
    );
}

#[test]
fn a_bundle_crosses_once_byte_for_byte_and_an_old_replay_does_not() {
    let mut hub = start_connected_hub();
    let item = hub.receive_run(ORIGIN, hub.get_slot());
    hub.receive_run(ORIGIN, hub.get_slot());
    hub.receive_run(ORIGIN, hub.get_slot() - 40);
    assert_eq!(hub.take_payloads(CLIENT), [item]);
    assert!(hub.take_payloads(SOURCE).is_empty() && hub.close_reasons.is_empty());
}

#[test]
fn a_forged_bundle_is_not_passed_on_and_its_sender_is_refused() {
    let mut hub = start_connected_hub();
    let item = hub.sign_item(ORIGIN, SOURCE, hub.get_slot(), Report::default());
    hub.receive_message(SOURCE, BackhaulMessage::Bundle(&item));
    assert!(hub.take_payloads(CLIENT).is_empty());
    assert!(
        !hub.feed
            .iter()
            .any(|event| matches!(event, FeedEvent::Shown(_)))
    );
    let expected = BTreeMap::from([(SOURCE, CloseReason::InvalidMessage)]);
    assert_eq!(std::mem::take(&mut hub.close_reasons), expected);
    hub.connect_peer(SOURCE);
    assert_eq!(hub.close_reasons, expected);
}

#[test]
fn a_new_peer_gets_records_and_then_only_heads_with_the_newest_first() {
    let mut hub = Hub::start();
    hub.connect_peer(SOURCE);
    let slot = hub.get_slot();
    let silent_head = hub.receive_run(4, slot - 30);
    hub.receive_run(ORIGIN, slot - 1);
    let live_head = hub.receive_run(ORIGIN, slot);
    let perimeter = hub.authority.sign_perimeter(vec![1; 100]).unwrap();
    hub.handle_input(Input::VerifiedRecord(&perimeter));
    hub.connect_peer(CLIENT);
    assert_eq!(
        hub.take_payloads(CLIENT),
        [perimeter.encode(), live_head, silent_head]
    );
}

#[test]
fn a_congested_peer_gets_records_at_once_and_later_only_the_newest_run() {
    let mut hub = start_connected_hub();
    hub.receive_run(ORIGIN, hub.get_slot());
    hub.advance_slots(3);
    assert_eq!(hub.take_payloads(CLIENT).len(), 1);
    let mut head = Vec::new();
    for _ in 0..4 {
        hub.advance_slots(1);
        head = hub.receive_run(ORIGIN, hub.get_slot());
    }
    let perimeter = hub.authority.sign_perimeter(vec![1; 100]).unwrap();
    hub.handle_input(Input::VerifiedRecord(&perimeter));
    assert_eq!(hub.take_payloads(CLIENT), [perimeter.encode()]);
    hub.acknowledge_bundles(CLIENT, 1);
    hub.advance_slots(1);
    assert_eq!(hub.take_payloads(CLIENT), [head]);
}

#[test]
fn a_revoked_peer_is_closed_before_it_gets_anything_more_and_others_get_the_hop_key_first() {
    let mut hub = start_connected_hub();
    let records = (hub
        .authority
        .revoke(&[UnitId(SOURCE as u16)], START_MS + 90_000, &[9; 32]))
    .unwrap();
    let [revocation, hop_key] = &records[..] else {
        panic!("unexpected records {records:?}");
    };
    let now = Monotonic::from_micros(hub.elapsed_ms as u64 * 1000);
    (hub.node).handle_input(now, Input::VerifiedRecord(revocation), &mut Vec::new());
    hub.handle_input(Input::VerifiedRecord(hop_key));
    assert_eq!(
        hub.close_reasons,
        [(SOURCE, CloseReason::KeyNotTrusted)].into()
    );
    assert!(hub.take_payloads(SOURCE).is_empty());
    assert_eq!(
        hub.take_payloads(CLIENT),
        [hop_key.encode(), revocation.encode()]
    );
}

#[test]
fn a_lasting_difference_draws_an_inventory_and_withholds_the_all_clear() {
    let mut hub = start_connected_hub();
    let mut records = RecordSet::default();
    records.insert(&HeldRecord::new(Collection::UrgentMessages, b"order"), None);
    let mut writer = BitWriter::default();
    records.summarize(0).write(&mut writer);
    let summary = &writer.finish();
    let inventory_counts = [(); 4].map(|()| {
        hub.advance_slots(2);
        let inventory_count = 1;
        hub.receive_message(
            SOURCE,
            BackhaulMessage::Summary {
                inventory_count,
                summary,
            },
        );
        let messages =
            (hub.sent[&SOURCE].iter()).filter_map(|bytes| BackhaulMessage::decode(bytes));
        (messages.filter(|message| matches!(message, BackhaulMessage::Inventory { .. }))).count()
    });
    assert_eq!(inventory_counts, [1, 1, 2, 2]);
    let now = Monotonic::from_micros(hub.elapsed_ms as u64 * 1000);
    assert!(hub.node.get_status(now).has_missing_messages);
}

#[test]
fn a_peer_with_a_wrong_time_withholds_the_all_clear_only_until_its_first_answer() {
    let mut records = RecordSet::default();
    records.insert(&HeldRecord::new(Collection::UrgentMessages, b"zone"), None);
    let mut writer = BitWriter::default();
    records.summarize(0).write(&mut writer);
    let summary = &writer.finish();
    // The errors of the times of SOURCE and CLIENT, and the inventories that SOURCE has answered.
    for (errors_ms, inventory_count, is_missing_expected) in [
        ([-3_600_000, 0], 1, false),
        ([3_600_000, 0], 1, false),
        ([-3_600_000, 0], 0, true),
        ([0, 0], 1, true),
        ([-3_600_000, -3_600_000], 1, true),
    ] {
        let mut hub = start_connected_hub();
        let opened_ms = hub.elapsed_ms;
        for _ in 0..12 {
            hub.advance_slots(2);
            for (peer, error_ms) in [SOURCE, CLIENT].into_iter().zip(errors_ms) {
                let status = PeerStatus {
                    sent_ms: hub.elapsed_ms - opened_ms,
                    echo_ms: Some(hub.elapsed_ms - opened_ms),
                    processed_count: 0,
                    has_sent_heads: true,
                    time: Some((START_MS + hub.elapsed_ms + error_ms, 10, 0)),
                    held_slot: 0,
                };
                hub.receive_message(peer, BackhaulMessage::Status(status));
            }
            let message = BackhaulMessage::Summary {
                inventory_count,
                summary,
            };
            hub.receive_message(SOURCE, message);
        }
        let now = Monotonic::from_micros(hub.elapsed_ms as u64 * 1000);
        assert_eq!(
            hub.node.get_status(now).has_missing_messages,
            is_missing_expected,
            "errors_ms = {errors_ms:?}, inventory_count = {inventory_count}"
        );
    }
}
