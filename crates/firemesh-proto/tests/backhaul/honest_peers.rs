//! What honest peers with another time, other certificates or a long path send.

use firemesh_dissemination::wire::item::{NoticeKind, encode_notice};

use super::*;

impl Hub {
    fn get_status(&self) -> firemesh_types::ProtocolStatus {
        (self.node).get_status(Monotonic::from_micros(self.elapsed_ms as u64 * 1000))
    }

    /// The status echoes the node's at once, on a connection that opened at `opened_ms`.
    fn receive_status(&mut self, opened_ms: Ms, lead_ms: Ms, held_slot: Slot) {
        let age_ms = self.elapsed_ms - opened_ms;
        let status = PeerStatus {
            sent_ms: age_ms,
            echo_ms: Some(age_ms),
            processed_count: u64::MAX,
            has_sent_heads: true,
            time: Some((START_MS + self.elapsed_ms + lead_ms, 1500, 1)),
            held_slot,
        };
        self.receive_message(SOURCE, BackhaulMessage::Status(status));
    }

    /// Adds the id 6 at the node, and returns the identity that a copy of the authority gives that id.
    fn issue_id_twice(&mut self) -> Identity {
        let mut copy = Authority::new(&[1; 32], SLOT_MS as u32);
        for index in 0..6 {
            (copy.enroll(&format!("Unit {index}"), UnitKind::Crew, &[index; 32])).unwrap();
        }
        let own = (self.authority.enroll("Own", UnitKind::Crew, &[7; 32])).unwrap();
        self.handle_input(Input::VerifiedRecord(&Record::Certificate(own.certificate)));
        copy.enroll("Other", UnitKind::Crew, &[8; 32]).unwrap()
    }
}

#[test]
fn runs_that_keep_arriving_late_reach_the_radio() {
    let mut hub = Hub::start();
    hub.handle_input(Input::BackhaulStarted { has_radio: true });
    hub.connect_peer(SOURCE);
    for _ in 0..16 {
        hub.receive_run(ORIGIN, hub.get_slot() - 4);
        hub.advance_slots(1);
    }
    let sent_count = hub.get_status().backhaul.unwrap().sent_import_count;
    assert!(sent_count >= 14, "{sent_count} of 16 runs are sent");
}

#[test]
fn a_peer_whose_statuses_wait_behind_other_messages_stays_connected() {
    let mut hub = Hub::start();
    hub.connect_peer(SOURCE);
    for _ in 0..15 {
        hub.receive_run(ORIGIN, hub.get_slot());
        hub.advance_slots(2);
    }
    assert!(hub.close_reasons.is_empty());
    hub.advance_slots(20);
    assert_eq!(hub.close_reasons, [(SOURCE, CloseReason::Timeout)].into());
}

#[test]
fn a_run_under_a_refused_certificate_is_dropped_without_blame() {
    let mut hub = start_connected_hub();
    let other = hub.issue_id_twice();
    let bytes = &Record::Certificate(other.certificate.clone()).encode();
    let is_proof = false;
    hub.receive_message(SOURCE, BackhaulMessage::Record { is_proof, bytes });
    hub.take_payloads(CLIENT);
    hub.identities.push(other);
    hub.receive_run(6, hub.get_slot());
    assert!(hub.close_reasons.is_empty() && hub.take_payloads(CLIENT).is_empty());
    let forgery = hub.sign_item(6, SOURCE, hub.get_slot(), Report::default());
    hub.receive_message(SOURCE, BackhaulMessage::Bundle(&forgery));
    assert_eq!(
        hub.close_reasons,
        [(SOURCE, CloseReason::InvalidMessage)].into()
    );
}

#[test]
fn a_peer_with_other_certificates_is_asked_for_them_before_it_is_blamed() {
    let mut hub = Hub::start();
    hub.connect_peer(SOURCE);
    let other = hub.issue_id_twice();
    hub.identities.push(other);
    let mut writer = BitWriter::default();
    RecordSet::default().summarize(0).write(&mut writer);
    let (inventory_count, summary) = (1, &writer.finish());
    hub.receive_message(
        SOURCE,
        BackhaulMessage::Summary {
            inventory_count,
            summary,
        },
    );
    for _ in 0..29 {
        hub.receive_run(6, hub.get_slot());
        hub.advance_slots(2);
    }
    assert!(hub.close_reasons.is_empty());
    let fingerprint = hub.identities[1].certificate.get_fingerprint();
    assert!(hub.sent[&SOURCE].iter().any(|bytes| matches!(
        BackhaulMessage::decode(bytes),
        Some(BackhaulMessage::Inventory { record_ids, enrolled_units: [0] })
            if record_ids.contains(&fingerprint)
    )));
    hub.advance_slots(2);
    hub.receive_run(6, hub.get_slot());
    assert_eq!(
        hub.close_reasons,
        [(SOURCE, CloseReason::InvalidMessage)].into()
    );
}

#[test]
fn a_receiver_that_a_peer_contradicts_has_a_time_conflict() {
    for (lead_ms, has_conflict) in [(0, false), (1000, false), (-3000, true), (7_200_000, true)] {
        let mut hub = Hub::start();
        let opened_ms = hub.elapsed_ms;
        hub.connect_peer(SOURCE);
        for _ in 0..10 {
            hub.advance_slots(1);
            hub.receive_status(opened_ms, lead_ms, 0);
        }
        assert_eq!(
            hub.get_status().has_time_conflict,
            has_conflict,
            "{lead_ms}"
        );
    }
}

#[test]
fn a_connection_counts_as_heard_only_while_the_peer_holds_a_recent_run() {
    let mut hub = Hub::start();
    let opened_ms = hub.elapsed_ms;
    hub.connect_peer(SOURCE);
    for is_held in [false, true, false] {
        for _ in 0..30 {
            let (file, is_durable) = (firemesh_proto::StateFile::Counter, true);
            hub.handle_input(Input::Stored { file, is_durable });
            hub.advance_slots(1);
            hub.receive_status(opened_ms, 0, u64::from(is_held) * (hub.get_slot() - 4));
        }
        assert_eq!(hub.get_status().is_unheard, !is_held);
    }
}

#[test]
fn the_notice_of_a_unit_without_a_time_crosses_once_if_it_is_authentic() {
    let mut hub = start_connected_hub();
    let uptime = 5000_u32.to_be_bytes();
    let item = encode_notice(
        &hub.identities[ORIGIN],
        hub.get_slot() - 20,
        NoticeKind::NoTime,
        &uptime,
    );
    let mut forgery = encode_notice(
        &hub.identities[4],
        hub.get_slot(),
        NoticeKind::NoTime,
        &uptime,
    );
    forgery[12] ^= 1;
    for item in [&item[..], &forgery, &item, &item[..9], &[]] {
        hub.receive_message(SOURCE, BackhaulMessage::Notice(item));
        hub.advance_slots(1);
    }
    assert_eq!(
        hub.get_status().no_time_ages_ms,
        [(UnitId(ORIGIN as u16), 17_500)].into()
    );
    let notices =
        (hub.sent[&CLIENT].iter()).filter_map(|bytes| match BackhaulMessage::decode(bytes) {
            Some(BackhaulMessage::Notice(item)) => Some(item),
            _ => None,
        });
    assert_eq!(Vec::from_iter(notices), [&item]);
}

#[test]
fn a_revoked_hub_gets_its_revocation_to_pass_on_and_nothing_else() {
    let mut hub = Hub::start();
    let dial_peer = |hub: &mut Hub| {
        let (binding, is_dialer) = ([1; 32], true);
        let opened = BackhaulEvent::Opened { binding, is_dialer };
        hub.handle_input(Input::Backhaul(ConnectionId(SOURCE as u64), opened));
        let identity = &hub.identities[SOURCE];
        let certificate = &Record::Certificate(identity.certificate.clone()).encode();
        let signature = identity.sign_binding(&binding, false);
        hub.receive_message(
            SOURCE,
            BackhaulMessage::Hello {
                certificate,
                signature,
            },
        );
    };
    dial_peer(&mut hub);
    let units = [UnitId(SOURCE as u16)];
    let records = (hub.authority.revoke(&units, START_MS + 90_000, &[9; 32])).unwrap();
    let now = Monotonic::from_micros(hub.elapsed_ms as u64 * 1000);
    (hub.node).handle_input(now, Input::VerifiedRecord(&records[0]), &mut Vec::new());
    hub.handle_input(Input::VerifiedRecord(&records[1]));
    for _ in 0..2 {
        assert!(hub.close_reasons.is_empty());
        hub.advance_slots(6);
        assert_eq!(
            hub.take_payloads(SOURCE),
            [records[1].encode(), records[0].encode()]
        );
        let reasons = std::mem::take(&mut hub.close_reasons);
        assert_eq!(reasons, [(SOURCE, CloseReason::KeyNotTrusted)].into());
        dial_peer(&mut hub);
    }
}
