//! Readmitted devices, and devices that still have a retired key.

use std::sync::Arc;

use super::*;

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
