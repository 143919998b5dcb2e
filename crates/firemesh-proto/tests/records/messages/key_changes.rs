//! Readmitted devices, and devices that still have a retired key.

use std::sync::Arc;

use firemesh_log::{MessageStamp, SignedMessage};
use firemesh_proto::wire::sync_frame::encode_sync_frame;
use firemesh_sync::{SyncMessage, encode_fragments};

use super::*;
use crate::radio::RadioKind;

/// Issues a new key to the stopped unit `index`, and starts it on its disk.
fn readmit_unit(mesh: &mut Mesh, index: usize) {
    let seed = mesh.make_seed();
    let identity = (mesh.authority.rotate(UnitId(index as u16), 0, &seed)).unwrap();
    mesh.submit_records(4, &[Record::Certificate(identity.certificate.clone())]);
    mesh.nodes[index].identity = Arc::new(identity);
    mesh.start_node(index);
}

#[test]
fn readmitted_device_repeats_nothing_of_its_revoked_key() {
    let mut mesh = start_mesh();
    let emergency = raise_emergency(&mut mesh, CREW_INDEX);
    wait_for_all(&mut mesh, 3, |node| is_open(node, emergency));
    mesh.nodes[COMMAND_INDEX].partition = 1;
    let revocation = mesh.revoke_unit(COMMAND_INDEX);
    mesh.submit_records(4, &revocation);
    let forged_ids = [
        send_order(&mut mesh),
        send_zone(&mut mesh, ZoneKind::SafetyZone, 100),
        cancel(&mut mesh, COMMAND_INDEX, emergency).unwrap(),
    ];
    mesh.run_for(20);
    mesh.kill_node(COMMAND_INDEX);
    readmit_unit(&mut mesh, COMMAND_INDEX);
    mesh.run_for(3);
    mesh.nodes[COMMAND_INDEX].partition = 0;
    let order = send_order(&mut mesh);
    wait_for_all(&mut mesh, 15, |node| is_shown(node, order));
    mesh.run_for(10);
    let shown = forged_ids.map(|id| is_shown(&mesh.nodes[CREW_INDEX], id));
    assert_eq!(shown, [false; 3]);
}

#[test]
fn replacement_of_a_revoked_device_answers_a_tallied_order_itself() {
    let mut mesh = start_mesh();
    let order = send_large_order(&mut mesh);
    wait_for_receipts(&mut mesh, order, [ReceiptState::Received; 4]);
    acknowledge_order(&mut mesh, CREW_INDEX, order);
    mesh.run_for(10);
    mesh.kill_node(CREW_INDEX);
    mesh.nodes[CREW_INDEX].files.clear();
    let revocation = mesh.revoke_unit(CREW_INDEX);
    mesh.submit_records(4, &revocation);
    mesh.run_for(20);
    readmit_unit(&mut mesh, CREW_INDEX);
    mesh.run_for(20);
    let has_new_receipt = |node: &Node| {
        let mut messages = list_messages(node).into_values();
        messages.any(|ShownMessage { message, .. }| {
            message.body.get_target() == Some(order) && message.key.epoch == 1
        })
    };
    assert!(mesh.nodes[..5].iter().all(has_new_receipt));
}

/// Returns a mesh that has changed the hop key for the retirement of the crew's key, which its device still has.
fn start_mesh_without_the_crew(radio_kind: RadioKind, is_revoked: bool) -> Mesh {
    let mut mesh = Mesh::start_on_radio(5, radio_kind);
    mesh.frame_loss = 0.3;
    let records = if is_revoked {
        mesh.revoke_unit(CREW_INDEX)
    } else {
        let units = [(UnitId(CREW_INDEX as u16), mesh.make_seed())];
        let (time_ms, seed) = (mesh.get_unix_ms() + 15_000, mesh.make_seed());
        let rotation = (mesh.authority).rotate_with_hop_key(&units, 0, time_ms, &seed);
        let (identities, mut records) = rotation.unwrap();
        records.push(Record::Certificate(identities[0].certificate.clone()));
        records
    };
    mesh.submit_records(4, &records);
    mesh.run_for(40);
    mesh
}

#[test]
fn alarms_of_a_retired_device_arrive_after_the_change_of_the_hop_key() {
    for radio_kind in [RadioKind::Udp, RadioKind::Hopping] {
        for is_revoked in [false, true] {
            let mut mesh = start_mesh_without_the_crew(radio_kind, is_revoked);
            let emergency = raise_emergency(&mut mesh, CREW_INDEX);
            wait_for_all(&mut mesh, 10, |node| is_open(node, emergency));
            let (unit, state) = (UnitId(CREW_INDEX as u16), DutyState::OnDuty);
            let on_duty = mesh.send_message(CREW_INDEX, MessageBody::Duty { unit, state });
            let on_duty = on_duty.unwrap();
            wait_for_all(&mut mesh, 20, |node| is_shown(node, on_duty));
        }
    }
}

#[test]
fn emergency_of_a_replaced_device_arrives_while_its_replacement_runs() {
    let (mut mesh, replacement_index) = (Mesh::start(3), 1);
    mesh.kill_node(replacement_index);
    let units = [(UnitId(CREW_INDEX as u16), mesh.make_seed())];
    let (time_ms, seed) = (mesh.get_unix_ms() + 15_000, mesh.make_seed());
    let rotation = (mesh.authority).rotate_with_hop_key(&units, 0, time_ms, &seed);
    let (mut identities, mut records) = rotation.unwrap();
    records.push(Record::Certificate(identities[0].certificate.clone()));
    mesh.submit_records(0, &records);
    let replacement = &mut mesh.nodes[replacement_index];
    replacement.identity = Arc::new(identities.remove(0));
    replacement.files.clear();
    mesh.start_node(replacement_index);
    mesh.run_for(40);
    let emergency = raise_emergency(&mut mesh, CREW_INDEX);
    mesh.run_for(10);
    assert!(is_open(&mesh.nodes[0], emergency));
}

#[test]
fn direct_frames_of_a_revoked_device_bring_only_its_alarms() {
    let mut mesh = start_mesh_without_the_crew(RadioKind::Udp, true);
    mesh.frame_loss = 0.0;
    let (identity, unit) = (
        mesh.nodes[CREW_INDEX].identity.clone(),
        UnitId(CREW_INDEX as u16),
    );
    let bodies =
        [DutyState::OnDuty, DutyState::OffShift].map(|state| MessageBody::Duty { unit, state });
    let mut serial = 0;
    let shown = bodies.map(|body| {
        serial += 1;
        let stamp = MessageStamp {
            serial,
            ..MessageStamp::default()
        };
        let signed = SignedMessage::sign(&identity, stamp, body, None).unwrap();
        for item in encode_fragments(false, signed.get_bytes(), 1000) {
            mesh.inject_frame(&encode_sync_frame(unit, &SyncMessage::Fragment(&item), 0));
        }
        mesh.run_for(1);
        is_shown(&mesh.nodes[0], signed.get_message().id)
    });
    assert_eq!(shown, [true, false]);
}

#[test]
fn acknowledgement_of_a_revoked_keys_order_reaches_its_holders_in_range() {
    for send in [send_order, send_large_order] {
        let mut mesh = start_mesh();
        let order = send(&mut mesh);
        wait_for_receipts(&mut mesh, order, [ReceiptState::Received; 4]);
        mesh.kill_node(COMMAND_INDEX);
        let revocation = mesh.revoke_unit(COMMAND_INDEX);
        mesh.submit_records(4, &revocation);
        mesh.run_for(20);
        mesh.frame_loss = 0.0;
        acknowledge_order(&mut mesh, CREW_INDEX, order);
        mesh.run_for(15);
        let states =
            [1, 2, 3, 4].map(|index| get_receipt_state(&mesh.nodes[index], order, CREW_INDEX));
        assert_eq!(states, [Some(ReceiptState::Acknowledged); 4]);
    }
}
