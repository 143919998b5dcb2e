//! A new node beside neighbours that hold the messages of a day of 600 units.

use std::collections::BTreeSet;

use firemesh_log::{MessageStamp, SignedMessage};
use firemesh_proto::StateFile;
use firemesh_replica::messages::Origin;
use firemesh_types::{
    DutyState, FeedEvent, MessageBody, MessageId, PerimeterVertex, ReceiptState, UnitId, UnitKind,
    Zone, ZoneKind, ZoneShape,
};

use crate::mesh::{COMMAND_INDEX, Mesh};
use crate::radio::RadioKind;

const HOLDER_COUNT: usize = 4;
const NEW_INDEX: usize = HOLDER_COUNT;
/// Enough keys for the day's texts.
const UNIT_COUNT: usize = 150;

#[derive(Default)]
struct Day {
    file: Vec<u8>,
    message_count: u64,
    open_emergency_ids: BTreeSet<MessageId>,
    /// The new node's orders, and the zones.
    instruction_ids: BTreeSet<MessageId>,
}

impl Day {
    fn sign_all(mesh: &Mesh) -> Self {
        let mut day = Self {
            file: b"FMMS\x01".to_vec(),
            ..Self::default()
        };
        let get_crew = |index: usize| NEW_INDEX + 1 + index % (UNIT_COUNT - NEW_INDEX - 1);
        for index in 0..1110 {
            let is_open = index >= 1100;
            let text = "x".repeat(if is_open { 140 } else { 0 });
            let emergency =
                day.add_message(mesh, get_crew(index), MessageBody::Emergency { text }, None);
            let (target, on_behalf_of) = (emergency.get_message().id, None);
            match is_open {
                true => _ = day.open_emergency_ids.insert(target),
                false => {
                    _ = day.add_message(
                        mesh,
                        get_crew(index),
                        MessageBody::Cancellation {
                            target,
                            on_behalf_of,
                        },
                        Some(&emergency),
                    )
                }
            }
        }
        for index in 0..500 {
            let is_for_all = index % 20 == 0;
            let units = if is_for_all {
                NEW_INDEX..600
            } else {
                get_crew(index)..get_crew(index) + 1
            };
            let addressees = units.map(|unit| UnitId(unit as u16));
            let body = MessageBody::Order {
                text: "x".repeat(80),
                addressees: addressees.clone().collect(),
                supersedes: None,
            };
            let order = day
                .add_message(mesh, COMMAND_INDEX, body, None)
                .get_message()
                .id;
            day.instruction_ids.extend(is_for_all.then_some(order));
            let acknowledged = addressees
                .filter(|unit| unit.to_index() != NEW_INDEX)
                .collect();
            day.add_message(
                mesh,
                COMMAND_INDEX,
                MessageBody::Tally {
                    order,
                    received: Default::default(),
                    acknowledged,
                },
                None,
            );
        }
        for index in 0..60 {
            let vertices = (0..24).map(|step| {
                let (sin, cos) = (f64::from(step) / 4.0).sin_cos();
                PerimeterVertex {
                    latitude: (500.0 * sin) as i32,
                    longitude: (500.0 * cos) as i32,
                }
            });
            let zone = Zone {
                kind: [ZoneKind::SafetyZone, ZoneKind::DropZone, ZoneKind::SpotFire][index % 3],
                name: format!("Zone {index}"),
                shape: ZoneShape::Polygon(vertices.collect()),
                expiry_ms: mesh.get_unix_ms() + 3_600_000,
                drawing_tag: None,
                excluded_keys: Vec::new(),
            };
            let zone = day.add_message(mesh, COMMAND_INDEX, MessageBody::Zone(zone.into()), None);
            day.instruction_ids.insert(zone.get_message().id);
        }
        for index in 0..2000 {
            let text = day.add_message(
                mesh,
                get_crew(index),
                MessageBody::Text {
                    text: "x".repeat(60),
                },
                None,
            );
            let (message, state) = (text.get_message().id, ReceiptState::Received);
            day.add_message(
                mesh,
                COMMAND_INDEX,
                MessageBody::Receipt { message, state },
                None,
            );
        }
        for unit in (0..600).map(UnitId) {
            let (state, division) = (DutyState::OnDuty, "B".to_owned());
            day.add_message(mesh, COMMAND_INDEX, MessageBody::Duty { unit, state }, None);
            day.add_message(
                mesh,
                COMMAND_INDEX,
                MessageBody::Division { unit, division },
                None,
            );
        }
        day
    }

    fn add_message(
        &mut self,
        mesh: &Mesh,
        signer: usize,
        body: MessageBody,
        target: Option<&SignedMessage>,
    ) -> SignedMessage {
        self.message_count += 1;
        let time_ms = mesh.get_unix_ms() - 3_600_000 + self.message_count as i64;
        let stamp = MessageStamp {
            time_ms: Some(time_ms),
            serial: time_ms as u64,
            nonce: 0,
        };
        let signed =
            SignedMessage::sign(&mesh.nodes[signer].identity, stamp, body, target).unwrap();
        (self.file).extend(postcard::to_stdvec(&(Origin::Mesh, &signed.get_bytes()[..])).unwrap());
        signed
    }
}

/// Returns the milliseconds from the new node's first digest until it shows the open emergencies,
/// until it shows its orders and the zones, and until it gives the all-clear.
fn measure_catch_up(seed: u8) -> [i64; 3] {
    let mut mesh = Mesh::create_empty(RadioKind::Udp, seed);
    mesh.enroll_kinds(&[UnitKind::Crew; UNIT_COUNT], 1);
    let day = Day::sign_all(&mesh);
    mesh.nodes.truncate(NEW_INDEX + 1);
    mesh.frame_loss = 0.4;
    for index in 0..HOLDER_COUNT {
        (mesh.nodes[index].files).insert(StateFile::Messages, day.file.clone());
        mesh.start_node(index);
    }
    mesh.run_for(12);
    mesh.start_node(NEW_INDEX);
    while mesh
        .get_status(NEW_INDEX)
        .announced_perimeter_version
        .is_none()
    {
        mesh.run_step();
    }
    let (start_ms, mut times_ms) = (mesh.get_unix_ms(), [0; 3]);
    let mut missing_ids = [day.open_emergency_ids, day.instruction_ids];
    while mesh.get_status(NEW_INDEX).has_missing_messages && times_ms[2] < 300_000 {
        // New messages keep arriving beside the answers.
        if mesh.get_unix_ms() % 500 == 0 {
            let (unit, state) = (UnitId(1), DutyState::OnDuty);
            (mesh.send_message(COMMAND_INDEX, MessageBody::Duty { unit, state })).unwrap();
        }
        mesh.run_step();
        mesh.nodes[NEW_INDEX].publish_feed();
        times_ms[2] = mesh.get_unix_ms() - start_ms;
        for event in mesh.nodes[NEW_INDEX].feed.drain(..) {
            for index in 0..2 {
                if matches!(&event, FeedEvent::MessageShown(shown) if missing_ids[index].remove(&shown.message.id))
                {
                    times_ms[index] = times_ms[2];
                }
            }
        }
    }
    assert!(
        missing_ids.iter().all(BTreeSet::is_empty),
        "seed {seed}: an early all-clear"
    );
    times_ms
}

#[test]
fn new_node_shows_emergencies_in_3_s_and_its_orders_and_the_zones_in_10_s() {
    let results = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..8).map(|seed| scope.spawn(move || measure_catch_up(seed))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    println!("{results:?}");
    let is_in_time =
        |times_ms: &[i64; 3]| times_ms[0] <= 3000 && times_ms[1] <= 10_000 && times_ms[2] < 300_000;
    assert!(results.iter().all(is_in_time), "{results:?}");
}
