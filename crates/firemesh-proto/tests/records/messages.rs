//! Emergencies, duty states and orders on a lossy mesh, through restarts, lost disks and key changes.

mod key_changes;

use std::collections::{BTreeMap, BTreeSet};

use firemesh_log::Record;
use firemesh_types::{
    DutyState, FeedEvent, MessageBody, MessageId, MessageRefusal, PerimeterVertex, ReceiptState,
    ReportedTrack, ShownMessage, Trust, UnitId, Zone, ZoneKind, ZoneShape,
};

use crate::mesh::{COMMAND_INDEX, Mesh, Node};

const CREW_INDEX: usize = 2;

fn start_mesh() -> Mesh {
    let mut mesh = Mesh::start(5);
    mesh.frame_loss = 0.3;
    mesh
}

fn list_messages(node: &Node) -> BTreeMap<MessageId, &ShownMessage> {
    let mut messages = BTreeMap::new();
    for event in &node.feed {
        match event {
            FeedEvent::MessageShown(shown) => _ = messages.insert(shown.message.id, &**shown),
            FeedEvent::MessageRemoved(id) => _ = messages.remove(id),
            _ => {}
        }
    }
    messages
}

fn is_shown(node: &Node, id: MessageId) -> bool {
    list_messages(node).contains_key(&id)
}

fn is_cancelled(node: &Node, id: MessageId) -> bool {
    (list_messages(node).values()).any(|shown| {
        matches!(shown.message.body, MessageBody::Cancellation { target: emergency, .. } if emergency == id)
    })
}

fn is_open(node: &Node, id: MessageId) -> bool {
    is_shown(node, id) && !is_cancelled(node, id)
}

fn get_receipt_state(node: &Node, order: MessageId, index: usize) -> Option<ReceiptState> {
    let unit = UnitId(index as u16);
    let answers = (list_messages(node)
        .into_values()
        .map(|shown| &shown.message))
    .filter(|message| message.body.get_target() == Some(order));
    (answers.filter_map(|message| match message.body {
        MessageBody::Receipt { state, .. } => (message.key.unit == unit).then_some(state),
        _ => message.body.get_tallied_state(unit),
    }))
    .max()
}

fn raise_emergency(mesh: &mut Mesh, index: usize) -> MessageId {
    let text = "Overrun".to_owned();
    (mesh.send_message(index, MessageBody::Emergency { text })).unwrap()
}

fn cancel(
    mesh: &mut Mesh,
    index: usize,
    emergency: MessageId,
) -> Result<MessageId, MessageRefusal> {
    let on_behalf_of = None;
    mesh.send_message(
        index,
        MessageBody::Cancellation {
            target: emergency,
            on_behalf_of,
        },
    )
}

fn send_order(mesh: &mut Mesh) -> MessageId {
    let body = MessageBody::Order {
        text: "Withdraw".to_owned(),
        addressees: (1..5).map(UnitId).collect(),
        supersedes: None,
    };
    mesh.send_message(COMMAND_INDEX, body).unwrap()
}

fn restart_with_empty_disk(mesh: &mut Mesh, index: usize) {
    mesh.kill_node(index);
    mesh.nodes[index].files.clear();
    mesh.start_node(index);
}

fn rotate_key(mesh: &mut Mesh, index: usize) {
    let seed = mesh.make_seed();
    let identity = (mesh.authority.rotate(UnitId(index as u16), 0, &seed)).unwrap();
    mesh.submit_records(4, &[Record::Certificate(identity.certificate.clone())]);
    mesh.reload_identity(index, identity);
}

#[track_caller]
fn wait_for_all(mesh: &mut Mesh, timeout_s: u64, is_expected: impl Fn(&Node) -> bool) {
    mesh.run_until(timeout_s, |nodes| nodes.iter().all(&is_expected));
    let results = Vec::from_iter(mesh.nodes.iter().map(is_expected));
    assert!(results.iter().all(|result| *result), "by node: {results:?}");
}

#[test]
fn emergency_outlasts_its_unit_and_returns_to_an_empty_disk() {
    let mut mesh = start_mesh();
    let id = raise_emergency(&mut mesh, CREW_INDEX);
    wait_for_all(&mut mesh, 3, |node| is_open(node, id));
    for index in [CREW_INDEX, COMMAND_INDEX] {
        restart_with_empty_disk(&mut mesh, index);
        wait_for_all(&mut mesh, 10, |node| is_open(node, id));
    }
}

#[test]
fn emergency_of_a_lone_node_survives_a_kill_and_spreads_at_the_heal() {
    let mut mesh = start_mesh();
    mesh.nodes[CREW_INDEX].partition = 1;
    let id = raise_emergency(&mut mesh, CREW_INDEX);
    mesh.run_step();
    mesh.kill_node(CREW_INDEX);
    mesh.start_node(CREW_INDEX);
    mesh.run_for(20);
    assert!(!is_shown(&mesh.nodes[COMMAND_INDEX], id));
    mesh.nodes[CREW_INDEX].partition = 0;
    wait_for_all(&mut mesh, 10, |node| is_open(node, id));
}

#[test]
fn emergency_needs_no_fix_no_time_and_no_disk() {
    let mut mesh = start_mesh();
    let node = &mut mesh.nodes[CREW_INDEX];
    (node.has_gnss, node.is_disk_full) = (false, true);
    node.wall_clock_error_ms = -1_700_000_000_000;
    restart_with_empty_disk(&mut mesh, CREW_INDEX);
    let id = raise_emergency(&mut mesh, CREW_INDEX);
    wait_for_all(&mut mesh, 10, |node| is_open(node, id));
    assert_eq!(list_messages(&mesh.nodes[0])[&id].message.time_ms, None);
}

#[test]
fn only_its_unit_or_command_cancels_an_emergency() {
    let mut mesh = start_mesh();
    for canceller_index in [CREW_INDEX, COMMAND_INDEX] {
        let id = raise_emergency(&mut mesh, CREW_INDEX);
        wait_for_all(&mut mesh, 3, |node| is_open(node, id));
        let refusal = cancel(&mut mesh, 3, id);
        assert!(matches!(refusal, Err(MessageRefusal::NoCommandRole(_))));
        cancel(&mut mesh, canceller_index, id).unwrap();
        wait_for_all(&mut mesh, 3, |node| is_cancelled(node, id));
    }
}

#[test]
fn node_that_missed_a_cancellation_does_not_bring_the_emergency_back() {
    let mut mesh = start_mesh();
    let id = raise_emergency(&mut mesh, CREW_INDEX);
    wait_for_all(&mut mesh, 3, |node| is_open(node, id));
    mesh.nodes[3].partition = 1;
    cancel(&mut mesh, COMMAND_INDEX, id).unwrap();
    mesh.run_for(10);
    mesh.nodes[3].partition = 0;
    wait_for_all(&mut mesh, 10, |node| is_cancelled(node, id));
    restart_with_empty_disk(&mut mesh, 3);
    assert!(!mesh.run_until(10, |nodes| nodes.iter().any(|node| is_open(node, id))));
    assert!(is_cancelled(&mesh.nodes[3], id));
}

#[test]
fn emergency_stays_through_a_rotation_and_the_new_key_cancels_it() {
    let mut mesh = start_mesh();
    let id = raise_emergency(&mut mesh, CREW_INDEX);
    mesh.run_for(3);
    rotate_key(&mut mesh, CREW_INDEX);
    mesh.run_for(10);
    restart_with_empty_disk(&mut mesh, 3);
    wait_for_all(&mut mesh, 10, |node| {
        is_open(node, id) && list_messages(node)[&id].trust == Trust::Replaced
    });
    cancel(&mut mesh, CREW_INDEX, id).unwrap();
    wait_for_all(&mut mesh, 3, |node| is_cancelled(node, id));
}

#[test]
fn successor_key_repeats_its_order_duty_state_and_cancellation() {
    let mut mesh = start_mesh();
    let emergency = raise_emergency(&mut mesh, CREW_INDEX);
    mesh.run_for(3);
    let (unit, state) = (UnitId(1), DutyState::Released);
    let ids = [
        send_order(&mut mesh),
        cancel(&mut mesh, COMMAND_INDEX, emergency).unwrap(),
        (mesh.send_message(COMMAND_INDEX, MessageBody::Duty { unit, state })).unwrap(),
    ];
    mesh.run_for(5);
    rotate_key(&mut mesh, COMMAND_INDEX);
    mesh.run_for(10);
    restart_with_empty_disk(&mut mesh, 3);
    wait_for_all(&mut mesh, 10, |node| {
        let messages = list_messages(node);
        (ids.iter()).all(|id| {
            messages
                .get(id)
                .is_some_and(|shown| shown.message.key.epoch == 1)
        })
    });
}

/// Returns an emergency that command has cancelled at every node.
fn cancel_crew_emergency(mesh: &mut Mesh) -> MessageId {
    let id = raise_emergency(mesh, CREW_INDEX);
    wait_for_all(mesh, 3, |node| is_open(node, id));
    cancel(mesh, COMMAND_INDEX, id).unwrap();
    wait_for_all(mesh, 3, |node| is_cancelled(node, id));
    id
}

/// Ends the command node, and submits the `records` that retire its key.
#[track_caller]
fn assert_stays_cancelled(mesh: &mut Mesh, id: MessageId, records: &[Record]) {
    mesh.kill_node(COMMAND_INDEX);
    mesh.submit_records(1, records);
    let is_open_anywhere = |nodes: &[Node]| nodes.iter().any(|node| is_open(node, id));
    assert!(!mesh.run_until(20, is_open_anywhere));
    mesh.nodes[3].roster = mesh.authority.build_roster().into();
    restart_with_empty_disk(mesh, 3);
    assert!(!mesh.run_until(25, is_open_anywhere));
    assert!(is_cancelled(&mesh.nodes[3], id));
}

#[test]
fn cancellation_outlasts_the_replacement_of_its_signers_device() {
    let mut mesh = start_mesh();
    let id = cancel_crew_emergency(&mut mesh);
    let rotation = mesh.rotate_key(COMMAND_INDEX);
    assert_stays_cancelled(&mut mesh, id, &[rotation]);
}

#[test]
fn cancellation_of_an_earlier_day_outlasts_the_revocation_of_its_signer() {
    let mut mesh = start_mesh();
    let id = cancel_crew_emergency(&mut mesh);
    for index in 0..5 {
        mesh.kill_node(index);
    }
    mesh.skip_time(DAY_MS);
    (0..5).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    let revocation = mesh.revoke_unit(COMMAND_INDEX);
    assert_stays_cancelled(&mut mesh, id, &revocation);
}

#[test]
fn duty_state_set_on_an_empty_disk_without_time_beats_the_earlier_one() {
    let mut mesh = start_mesh();
    let unit = UnitId(CREW_INDEX as u16);
    let set_duty = |mesh: &mut Mesh, state| {
        (mesh.send_message(CREW_INDEX, MessageBody::Duty { unit, state })).unwrap()
    };
    let earlier_id = set_duty(&mut mesh, DutyState::OffShift);
    wait_for_all(&mut mesh, 10, |node| is_shown(node, earlier_id));
    mesh.nodes[CREW_INDEX].wall_clock_error_ms = -1_700_000_000_000;
    restart_with_empty_disk(&mut mesh, CREW_INDEX);
    set_duty(&mut mesh, DutyState::OnDuty);
    mesh.run_for(15);
    let state = DutyState::OnDuty;
    for node in &mesh.nodes {
        let bodies = (list_messages(node).into_values()).map(|shown| shown.message.body.clone());
        assert_eq!(Vec::from_iter(bodies), [MessageBody::Duty { unit, state }]);
    }
}

#[test]
fn order_is_received_only_where_it_is_on_disk_and_a_tally_replaces_the_receipts() {
    let mut mesh = start_mesh();
    mesh.nodes[3].is_disk_full = true;
    let order = send_order(&mut mesh);
    wait_for_all(&mut mesh, 3, |node| is_shown(node, order));
    let state = ReceiptState::Acknowledged;
    (mesh.send_message(
        1,
        MessageBody::Receipt {
            message: order,
            state,
        },
    ))
    .unwrap();
    mesh.run_for(10);
    let list_states = |node| [1, 2, 3, 4].map(|index| get_receipt_state(node, order, index));
    let received = Some(ReceiptState::Received);
    assert_eq!(
        list_states(&mesh.nodes[COMMAND_INDEX]),
        [Some(state), received, None, received]
    );

    mesh.nodes[3].is_disk_full = false;
    mesh.run_for(10);
    restart_with_empty_disk(&mut mesh, COMMAND_INDEX);
    mesh.run_for(10);
    for node in &mesh.nodes {
        let states = [1, 2, 3, 4].map(|index| get_receipt_state(node, order, index));
        assert_eq!(states, [Some(state), received, received, received]);
        assert_eq!(
            list_messages(node).len(),
            2,
            "expected the order and one tally"
        );
    }
}

/// It also addresses ten units that never start, so that its receipts travel in runs.
fn send_large_order(mesh: &mut Mesh) -> MessageId {
    let certificates = mesh.enroll_units(10);
    mesh.submit_records(COMMAND_INDEX, &certificates);
    let body = MessageBody::Order {
        text: "Withdraw".to_owned(),
        addressees: (1..15).map(UnitId).collect(),
        supersedes: None,
    };
    mesh.send_message(COMMAND_INDEX, body).unwrap()
}

fn acknowledge_order(mesh: &mut Mesh, index: usize, message: MessageId) {
    let state = ReceiptState::Acknowledged;
    (mesh.send_message(index, MessageBody::Receipt { message, state })).unwrap();
}

#[track_caller]
fn wait_for_receipts(mesh: &mut Mesh, order: MessageId, states: [ReceiptState; 4]) {
    let list_states = |node: &Node| [1, 2, 3, 4].map(|index| get_receipt_state(node, order, index));
    mesh.run_until(10, |nodes| {
        list_states(&nodes[COMMAND_INDEX]) == states.map(Some)
    });
    assert_eq!(list_states(&mesh.nodes[COMMAND_INDEX]), states.map(Some));
}

/// Returns the units whose receipts have reached the issuer as records.
fn list_record_senders(mesh: &Mesh) -> BTreeSet<usize> {
    let senders = (mesh.nodes[COMMAND_INDEX].feed.iter()).filter_map(|event| match event {
        FeedEvent::MessageShown(shown) => matches!(shown.message.body, MessageBody::Receipt { .. })
            .then_some(shown.message.key.unit.to_index()),
        _ => None,
    });
    senders.collect()
}

#[test]
fn only_units_that_sign_no_run_send_their_receipts_as_records() {
    let mut mesh = start_mesh();
    (mesh.nodes[1].has_fix, mesh.nodes[2].has_gnss) = (false, false);
    (1..3).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    let order = send_large_order(&mut mesh);
    wait_for_receipts(&mut mesh, order, [ReceiptState::Received; 4]);
    (1..5).for_each(|index| acknowledge_order(&mut mesh, index, order));
    wait_for_receipts(&mut mesh, order, [ReceiptState::Acknowledged; 4]);
    assert_eq!(list_record_senders(&mesh), [2].into());
}

#[test]
fn receipts_outlast_a_partition_a_restart_and_the_disk_of_the_issuer() {
    let mut mesh = start_mesh();
    let order = send_large_order(&mut mesh);
    wait_for_receipts(&mut mesh, order, [ReceiptState::Received; 4]);
    mesh.nodes[COMMAND_INDEX].partition = 1;
    acknowledge_order(&mut mesh, CREW_INDEX, order);
    mesh.run_for(1);
    mesh.kill_node(CREW_INDEX);
    mesh.start_node(CREW_INDEX);
    mesh.run_for(30);
    mesh.nodes[COMMAND_INDEX].partition = 0;
    let mut states = [ReceiptState::Received; 4];
    states[CREW_INDEX - 1] = ReceiptState::Acknowledged;
    wait_for_receipts(&mut mesh, order, states);

    mesh.kill_node(COMMAND_INDEX);
    (1..5).for_each(|index| acknowledge_order(&mut mesh, index, order));
    mesh.run_for(20);
    restart_with_empty_disk(&mut mesh, COMMAND_INDEX);
    wait_for_receipts(&mut mesh, order, [ReceiptState::Acknowledged; 4]);
}

#[test]
fn run_under_a_revoked_key_confirms_no_order() {
    let mut mesh = start_mesh();
    let order = send_large_order(&mut mesh);
    wait_for_receipts(&mut mesh, order, [ReceiptState::Received; 4]);
    mesh.nodes[COMMAND_INDEX].partition = 1;
    acknowledge_order(&mut mesh, CREW_INDEX, order);
    acknowledge_order(&mut mesh, 1, order);
    let revocation = mesh.revoke_unit(CREW_INDEX);
    mesh.submit_records(COMMAND_INDEX, &revocation);
    mesh.nodes[COMMAND_INDEX].partition = 0;
    mesh.run_for(10);
    let mut states = [ReceiptState::Received; 4];
    states[0] = ReceiptState::Acknowledged;
    wait_for_receipts(&mut mesh, order, states);
}

const DAY_MS: i64 = 24 * 3_600_000;

/// Restarts the issuer with a receiver and a wall clock that are two days behind, and sends an order.
fn send_order_under_a_past_time(mesh: &mut Mesh) -> MessageId {
    let node = &mut mesh.nodes[COMMAND_INDEX];
    (node.gnss_error_ms, node.wall_clock_error_ms) = (-2 * DAY_MS, -2 * DAY_MS);
    restart_with_empty_disk(mesh, COMMAND_INDEX);
    mesh.run_for(10);
    send_order(mesh)
}

#[test]
fn order_under_a_disputed_time_does_not_expire_unseen() {
    let mut mesh = start_mesh();
    let order = send_order_under_a_past_time(&mut mesh);
    assert!(mesh.get_status(COMMAND_INDEX).has_time_conflict);
    wait_for_all(&mut mesh, 10, |node| is_shown(node, order));
}

#[test]
fn order_of_a_lone_node_under_a_past_time_arrives_at_the_heal() {
    let mut mesh = start_mesh();
    mesh.nodes[COMMAND_INDEX].partition = 1;
    let order = send_order_under_a_past_time(&mut mesh);
    mesh.nodes[COMMAND_INDEX].partition = 0;
    let is_delivered = mesh.run_until(15, |nodes| is_shown(&nodes[CREW_INDEX], order));
    assert!(is_delivered, "the order has expired unseen");
}

/// Returns the units whose trusted keys report that `successor` has superseded `order`.
fn list_witnesses(node: &Node, order: MessageId, successor: MessageId) -> Vec<UnitId> {
    let body = MessageBody::Supersession { order, successor };
    let reports = (list_messages(node).into_values())
        .filter(|shown| shown.message.body == body && shown.trust == Trust::Trusted);
    Vec::from_iter(reports.map(|shown| shown.message.key.unit))
}

/// Returns an order and its successor, which the crew has missed.
fn supersede_order_without_the_crew(mesh: &mut Mesh) -> (MessageId, MessageId) {
    let order = send_order(mesh);
    wait_for_all(mesh, 3, |node| is_shown(node, order));
    mesh.nodes[CREW_INDEX].partition = 1;
    let body = MessageBody::Order {
        text: "Hold".to_owned(),
        addressees: (1..5).map(UnitId).collect(),
        supersedes: Some(order),
    };
    let successor = mesh.send_message(COMMAND_INDEX, body).unwrap();
    assert!(mesh.run_until(3, |nodes| is_shown(&nodes[1], successor)));
    (order, successor)
}

#[test]
fn node_that_was_away_learns_of_a_withdrawal_whose_key_is_revoked() {
    let mut mesh = start_mesh();
    let (order, successor) = supersede_order_without_the_crew(&mut mesh);
    mesh.kill_node(COMMAND_INDEX);
    let revocation = mesh.revoke_unit(COMMAND_INDEX);
    mesh.submit_records(1, &revocation);
    mesh.run_for(5);
    mesh.nodes[CREW_INDEX].partition = 0;
    let is_withdrawn = mesh.run_until(20, |nodes| {
        !list_witnesses(&nodes[CREW_INDEX], order, successor).is_empty()
    });
    assert!(is_withdrawn, "the withdrawn order stands");
    assert!(!is_shown(&mesh.nodes[CREW_INDEX], successor));
}

#[test]
fn rotation_on_the_same_device_delivers_the_successor_and_needs_no_witness() {
    let mut mesh = start_mesh();
    let (order, successor) = supersede_order_without_the_crew(&mut mesh);
    rotate_key(&mut mesh, COMMAND_INDEX);
    mesh.run_for(10);
    mesh.nodes[CREW_INDEX].partition = 0;
    wait_for_all(&mut mesh, 20, |node| is_shown(node, successor));
    assert_eq!(list_witnesses(&mesh.nodes[1], order, successor), []);
}

#[test]
fn revocation_of_a_stolen_command_key_reopens_what_it_has_cancelled() {
    let mut mesh = start_mesh();
    let id = cancel_crew_emergency(&mut mesh);
    let revocation = mesh.revoke_unit(COMMAND_INDEX);
    mesh.submit_records(1, &revocation);
    let is_reopened = mesh.run_until(40, |nodes| nodes[1..].iter().all(|node| is_open(node, id)));
    assert!(is_reopened, "the emergency stays cancelled");
}

#[test]
fn certificate_that_overtakes_the_revocation_keeps_no_cancellation() {
    let mut mesh = start_mesh();
    let id = cancel_crew_emergency(&mut mesh);
    mesh.kill_node(COMMAND_INDEX);
    let revocation = mesh.revoke_unit(COMMAND_INDEX);
    let rotation = mesh.rotate_key(COMMAND_INDEX);
    mesh.submit_records(CREW_INDEX, &[rotation]);
    mesh.run_for(2);
    mesh.submit_records(CREW_INDEX, &revocation);
    assert!(mesh.run_until(40, |nodes| is_open(&nodes[1], id)));
}

#[test]
fn emergency_of_a_unit_that_cannot_receive_arrives_when_it_is_heard_again() {
    let mut mesh = Mesh::start(3);
    mesh.nodes[2].partition = 1;
    mesh.run_for(2);
    let id = raise_emergency(&mut mesh, 2);
    mesh.run_for(15);
    mesh.one_way_partitions = Some([1, 0]);
    assert!(mesh.run_until(10, |nodes| is_shown(&nodes[0], id)));
}

#[test]
fn emergency_crosses_several_hops_while_no_node_has_gnss_time() {
    let mut mesh = Mesh::start(4);
    mesh.links = vec![[0, 1], [1, 2], [2, 3]];
    for index in 0..4 {
        (mesh.nodes[index].partition, mesh.nodes[index].has_gnss) = (index as u8, false);
        mesh.start_node(index);
    }
    mesh.run_for(5);
    let id = raise_emergency(&mut mesh, 0);
    assert!(mesh.run_until(15, |nodes| is_shown(&nodes[3], id)));
}

/// Sends a zone that lasts an hour by the time of its node.
fn send_zone(mesh: &mut Mesh, kind: ZoneKind, radius_m: u16) -> MessageId {
    let zone = Zone {
        kind,
        name: String::new(),
        shape: ZoneShape::Circle {
            center: PerimeterVertex::default(),
            radius_m,
        },
        expiry_ms: mesh.get_unix_ms() + mesh.nodes[COMMAND_INDEX].gnss_error_ms + 3_600_000,
        drawing_tag: None,
        excluded_keys: Vec::new(),
    };
    (mesh.send_message(COMMAND_INDEX, MessageBody::Zone(zone.into()))).unwrap()
}

#[test]
fn zone_of_a_lone_node_under_a_past_time_arrives_at_the_heal() {
    let mut mesh = start_mesh();
    let node = &mut mesh.nodes[COMMAND_INDEX];
    (node.partition, node.gnss_error_ms, node.wall_clock_error_ms) = (1, -7_200_000, -7_200_000);
    restart_with_empty_disk(&mut mesh, COMMAND_INDEX);
    mesh.run_for(10);
    let zone = send_zone(&mut mesh, ZoneKind::DropZone, 100);
    let node = &mut mesh.nodes[COMMAND_INDEX];
    (node.partition, node.gnss_error_ms) = (0, 0);
    let is_delivered = mesh.run_until(60, |nodes| is_shown(&nodes[CREW_INDEX], zone));
    assert!(is_delivered, "the zone has expired unseen");
}

/// Restarts the issuer alone, with these errors of its receiver and its wall clock. Returns a zone
/// that it sends then, and its true expiry.
fn send_zone_of_a_lone_node(mesh: &mut Mesh, errors_ms: [i64; 2]) -> (MessageId, i64) {
    let node = &mut mesh.nodes[COMMAND_INDEX];
    node.partition = 1;
    [node.gnss_error_ms, node.wall_clock_error_ms] = errors_ms;
    node.files.clear();
    mesh.cycle_power(COMMAND_INDEX);
    mesh.run_for(10);
    let expiry_ms = mesh.get_unix_ms() + 3_600_000;
    (send_zone(mesh, ZoneKind::DropZone, 100), expiry_ms)
}

fn has_expiry(node: &Node, zone: MessageId, expiry_ms: i64) -> bool {
    (list_messages(node).get(&zone))
        .and_then(|shown| shown.message.body.get_zone())
        .is_some_and(|zone| zone.expiry_ms.abs_diff(expiry_ms) < 2000)
}

#[track_caller]
fn wait_for_expiry(mesh: &mut Mesh, zone: MessageId, expiry_ms: i64) {
    wait_for_all(mesh, 30, |node| has_expiry(node, zone, expiry_ms));
}

#[test]
fn zone_of_a_lone_node_gets_its_true_expiry_whether_or_not_the_receiver_recovers() {
    for error_ms in [-7_200_000, -600_000, 600_000, 7_200_000] {
        // No neighbour outvotes a time that is ahead while the wall clock supports it.
        for (later_error_ms, wall_clock_error_ms) in [(0, error_ms), (error_ms, error_ms.min(0))] {
            println!("error_ms {error_ms}, later_error_ms {later_error_ms}");
            let mut mesh = start_mesh();
            let (zone, expiry_ms) =
                send_zone_of_a_lone_node(&mut mesh, [error_ms, wall_clock_error_ms]);
            mesh.nodes[COMMAND_INDEX].gnss_error_ms = later_error_ms;
            mesh.run_for(30);
            assert!(is_shown(&mesh.nodes[COMMAND_INDEX], zone));
            mesh.nodes[COMMAND_INDEX].partition = 0;
            wait_for_expiry(&mut mesh, zone, expiry_ms);
        }
    }
}

/// The limit of the time "No witness".
#[test]
fn zone_of_a_node_whose_clocks_are_both_ahead_ends_late_until_its_receiver_recovers() {
    let mut mesh = start_mesh();
    let (zone, expiry_ms) = send_zone_of_a_lone_node(&mut mesh, [600_000; 2]);
    mesh.nodes[COMMAND_INDEX].partition = 0;
    mesh.run_for(30);
    wait_for_expiry(&mut mesh, zone, expiry_ms + 600_000);
    assert!(mesh.get_status(COMMAND_INDEX).has_peer_time_conflict);
    mesh.nodes[COMMAND_INDEX].gnss_error_ms = 0;
    wait_for_expiry(&mut mesh, zone, expiry_ms);
}

/// The errors are those of the receiver and the wall clock. After the power cycle the receiver has none.
fn check_expiry_after_a_power_cycle(errors_ms: [i64; 2], later_wall_clock_error_ms: i64) {
    println!("errors_ms {errors_ms:?}, then {later_wall_clock_error_ms}");
    let mut mesh = start_mesh();
    let (zone, expiry_ms) = send_zone_of_a_lone_node(&mut mesh, errors_ms);
    mesh.run_for(2);
    let node = &mut mesh.nodes[COMMAND_INDEX];
    (node.partition, node.gnss_error_ms) = (0, 0);
    node.wall_clock_error_ms = later_wall_clock_error_ms;
    mesh.cycle_power(COMMAND_INDEX);
    mesh.run_for(10);
    let is_true = |node: &Node| has_expiry(node, zone, expiry_ms);
    assert!(
        mesh.run_until(20, |nodes| nodes.iter().all(is_true)),
        "the zone lacks its true expiry"
    );
}

#[test]
fn power_cycle_that_repairs_the_receiver_corrects_the_zone() {
    for error_ms in [-7_200_000, 7_200_000] {
        check_expiry_after_a_power_cycle([error_ms, 0], 0);
    }
}

#[test]
fn wall_clock_that_stops_or_is_set_during_a_power_cycle_moves_no_zone() {
    check_expiry_after_a_power_cycle([0, 0], -600_000);
    check_expiry_after_a_power_cycle([0, -600_000], 0);
}

/// The known issue "An order or zone from before a power cycle".
#[test]
#[should_panic(expected = "the zone lacks its true expiry")]
fn power_cycle_that_repairs_both_clocks_corrects_the_zone() {
    check_expiry_after_a_power_cycle([-7_200_000; 2], 0);
}

#[test]
fn correction_of_a_zone_outlasts_restarts_and_a_rotation() {
    let mut mesh = start_mesh();
    let (zone, expiry_ms) = send_zone_of_a_lone_node(&mut mesh, [-7_200_000, 0]);
    mesh.run_for(2);
    mesh.cycle_power(COMMAND_INDEX);
    mesh.nodes[COMMAND_INDEX].partition = 0;
    wait_for_expiry(&mut mesh, zone, expiry_ms);
    mesh.run_for(30);
    mesh.nodes[COMMAND_INDEX].gnss_error_ms = 0;
    mesh.cycle_power(COMMAND_INDEX);
    mesh.run_for(20);
    rotate_key(&mut mesh, COMMAND_INDEX);
    restart_with_empty_disk(&mut mesh, CREW_INDEX);
    mesh.run_for(20);
    wait_for_expiry(&mut mesh, zone, expiry_ms);
}

#[test]
fn zone_keeps_its_expiry_through_a_false_jump_of_its_lone_sender() {
    for is_confirmed in [false, true] {
        let mut mesh = start_mesh();
        mesh.nodes[COMMAND_INDEX].partition = u8::from(!is_confirmed);
        mesh.run_for(5);
        let expiry_ms = mesh.get_unix_ms() + 3_600_000;
        let zone = send_zone(&mut mesh, ZoneKind::DropZone, 100);
        mesh.run_for(5);
        mesh.nodes[COMMAND_INDEX].partition = 1;
        for error_ms in [600_000, 0] {
            mesh.nodes[COMMAND_INDEX].gnss_error_ms = error_ms;
            mesh.run_for(40);
        }
        mesh.nodes[COMMAND_INDEX].partition = 0;
        wait_for_expiry(&mut mesh, zone, expiry_ms);
        let events = mesh.nodes[COMMAND_INDEX].feed.iter();
        let signed = events.filter(|event| matches!(event, FeedEvent::MessageSigned(_)));
        assert_eq!(signed.count(), if is_confirmed { 1 } else { 3 });
    }
}

#[test]
fn node_with_an_empty_disk_reports_missing_messages_until_it_has_every_zone() {
    let mut mesh = start_mesh();
    let zones =
        Vec::from_iter((1..=60).map(|radius_m| send_zone(&mut mesh, ZoneKind::DropZone, radius_m)));
    let has_zones = |node: &Node| zones.iter().all(|zone| is_shown(node, *zone));
    wait_for_all(&mut mesh, 30, has_zones);
    restart_with_empty_disk(&mut mesh, CREW_INDEX);
    let mut checked_count = 0;
    for _ in 0..3000 {
        mesh.run_step();
        mesh.nodes[CREW_INDEX].publish_feed();
        let status = mesh.get_status(CREW_INDEX);
        // Without a digest, the alerts wait for one.
        if status.announced_perimeter_version.is_some() && !has_zones(&mesh.nodes[CREW_INDEX]) {
            assert!(status.has_missing_messages);
            checked_count += 1;
        }
    }
    assert!(checked_count > 0 && has_zones(&mesh.nodes[CREW_INDEX]));
    assert!((0..5).all(|index| !mesh.get_status(index).has_missing_messages));
}

#[test]
fn node_that_was_away_learns_of_a_safety_zones_withdrawal_whose_key_is_replaced() {
    let mut mesh = start_mesh();
    let zone = send_zone(&mut mesh, ZoneKind::SafetyZone, 100);
    wait_for_all(&mut mesh, 10, |node| is_open(node, zone));
    mesh.nodes[CREW_INDEX].partition = 1;
    cancel(&mut mesh, COMMAND_INDEX, zone).unwrap();
    assert!(mesh.run_until(10, |nodes| is_cancelled(&nodes[1], zone)));
    mesh.kill_node(COMMAND_INDEX);
    let rotation = mesh.rotate_key(COMMAND_INDEX);
    for index in [1, CREW_INDEX] {
        mesh.submit_records(index, std::slice::from_ref(&rotation));
    }
    mesh.run_for(40);
    mesh.nodes[CREW_INDEX].partition = 0;
    wait_for_all(&mut mesh, 20, |node| is_cancelled(node, zone));
}

#[test]
fn zones_and_their_withdrawals_outlast_a_rotation_and_return_to_an_empty_disk() {
    let mut mesh = start_mesh();
    let [kept, withdrawn] =
        [100, 200].map(|radius_m| send_zone(&mut mesh, ZoneKind::SafetyZone, radius_m));
    cancel(&mut mesh, COMMAND_INDEX, withdrawn).unwrap();
    wait_for_all(&mut mesh, 10, |node| {
        is_open(node, kept) && is_cancelled(node, withdrawn)
    });
    rotate_key(&mut mesh, COMMAND_INDEX);
    restart_with_empty_disk(&mut mesh, CREW_INDEX);
    wait_for_all(&mut mesh, 30, |node| {
        let is_signed_again =
            (list_messages(node).get(&kept)).is_some_and(|shown| shown.message.key.epoch == 1);
        is_signed_again && is_open(node, kept) && is_cancelled(node, withdrawn)
    });
}

#[test]
fn traffic_reports_cross_a_lossy_mesh_and_touch_no_disk() {
    const REPORT_COUNT: usize = 30;
    let mut mesh = start_mesh();
    mesh.run_for(10);
    let track = ReportedTrack {
        address: 1,
        callsign: "N123".to_owned(),
        fix: PerimeterVertex::default().into(),
        height_error_m: 0,
        age_ms: 0,
    };
    for _ in 0..REPORT_COUNT {
        (mesh.send_message(CREW_INDEX, MessageBody::Traffic(vec![track.clone()]))).unwrap();
        mesh.run_for(2);
    }
    for node in &mesh.nodes {
        let shown_count = list_messages(node).len();
        assert!(shown_count >= REPORT_COUNT * 9 / 10, "{shown_count}");
        assert!(
            !node
                .files
                .contains_key(&firemesh_proto::StateFile::Messages)
        );
    }
}
