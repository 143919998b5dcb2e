//! The files of messages that released versions have written. Their keys protect nothing.
//!
//! Each is a command node's, with every stored kind of message, and an order without a time.

use std::path::Path;
use std::sync::Arc;

use firemesh_log::{Identity, Roster};
use firemesh_proto::StateFile;
use firemesh_types::{FeedEvent, Message, UnitKind};

use crate::mesh::Mesh;
use crate::radio::RadioKind;

fn take_shown_messages(mesh: &mut Mesh) -> Vec<Message> {
    Vec::from_iter(
        mesh.nodes[0]
            .feed
            .drain(..)
            .filter_map(|event| match event {
                FeedEvent::MessageShown(shown) => Some(shown.message),
                _ => None,
            }),
    )
}

#[test]
fn every_stored_message_is_shown_and_an_undated_order_gets_a_date() {
    for (version, time_ms) in [("0.4.0", 1_799_623_260_000), ("0.5.0", 1_799_623_280_000)] {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("tests/records")
            .join(version);
        let read_file = |name| std::fs::read(directory.join(name)).unwrap();
        let mut mesh = Mesh::create_empty(RadioKind::Udp, 0);
        mesh.enroll_kinds(&[UnitKind::Crew], 1);
        let error_ms = time_ms - mesh.get_unix_ms();
        let node = &mut mesh.nodes[0];
        node.identity = Arc::new(Identity::decode(&read_file("identity.key")).unwrap());
        node.roster = Arc::new(Roster::decode(&read_file("roster.bin")).unwrap());
        (node.gnss_error_ms, node.wall_clock_error_ms) = (error_ms, error_ms);
        let file = read_file("messages");
        node.files.insert(StateFile::Messages, file.clone());
        mesh.start_node(0);
        mesh.run_step();
        let mut shown = take_shown_messages(&mut mesh);
        shown.sort_by_key(|message| message.id);
        shown.dedup();
        let (mut rest, mut stored_count) = (&file[5..], 0);
        while let Ok(((_, bytes), tail)) = postcard::take_from_bytes::<(u8, &[u8])>(rest) {
            // The id of a provisional message has 20 bytes.
            (rest, stored_count) = (tail, stored_count + usize::from(bytes.len() > 20));
        }
        assert_eq!((shown.len(), stored_count), (21, 21), "{version}");

        let undated = shown.iter().find(|message| message.time_ms.is_none());
        mesh.run_for(5);
        let dated = take_shown_messages(&mut mesh)
            .into_iter()
            .find(|message| message.id == undated.unwrap().id);
        assert!(
            dated.unwrap().time_ms.unwrap().abs_diff(time_ms) < 30_000,
            "{version}"
        );
    }
}
