//! A backhaul peer that lies while a node fills its history. All that the node stores must verify.
#![no_main]

use std::time::Instant;

use firemesh_fuzz::history::{FIRST_SLOT, HISTORY};
use firemesh_fuzz::patch::{Patch, apply_patches};
use firemesh_node::history::export::{verify_export, write_export};
use firemesh_node::history::fill::{Filler, NodeView};
use firemesh_node::storage::{HistoryConfig, StateDirectory};
use firemesh_types::ConnectionId;

#[derive(Debug, arbitrary::Arbitrary)]
enum Step<'a> {
    Frame(&'a [u8]),
    Message(&'a [u8]),
    ChangesResponse(Vec<Patch>, Vec<&'a [u8]>),
    BundlesResponse(Vec<Patch>),
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let (directory, id) = (tempfile::tempdir().unwrap(), ConnectionId(0));
    let mut state = StateDirectory::open(directory.path(), None).unwrap();
    let archive = state.directory.open_archive(HistoryConfig::default());
    let mut filler = Filler::new(archive, HISTORY.roster.clone(), 1).unwrap();
    filler.add_connection(id, HISTORY.identity.certificate.key);
    let view = NodeView {
        time_ms: Some(FIRST_SLOT as i64 * 500 + 60_000),
        ..NodeView::default()
    };
    let mut numbers = 0_u64..;
    let mut frame_message = |message: Vec<u8>, patches: &[Patch]| {
        let message = apply_patches(&message, patches);
        postcard::to_stdvec(&(0_u8, numbers.next().unwrap(), true, message)).unwrap()
    };
    for step in steps.iter().take(12) {
        (0..2).for_each(|_| _ = filler.poll(&view, |_, _| {}));
        let frame = match step {
            Step::Frame(bytes) => bytes.to_vec(),
            Step::Message(bytes) => frame_message(bytes.to_vec(), &[]),
            Step::ChangesResponse(patches, messages) => {
                let windows = vec![(FIRST_SLOT, [0_u8; 16])];
                let response = ([1_u8, 0], [0_u8; 4], windows, messages, [false; 2]);
                frame_message(postcard::to_stdvec(&response).unwrap(), patches)
            }
            Step::BundlesResponse(patches) => {
                let response = ([1_u8, 1], &HISTORY.bundles, true);
                frame_message(postcard::to_stdvec(&response).unwrap(), patches)
            }
        };
        filler.receive_frame(id, Instant::now(), &frame);
    }
    filler.poll(&view, |_, _| {});
    let (mut export, key) = (Vec::new(), &HISTORY.roster.incident.authority_public_key);
    write_export(
        directory.path(),
        &HISTORY.roster,
        &HISTORY.identity,
        &mut export,
    )
    .unwrap();
    let report = verify_export(&export[..], key, None).unwrap();
    let counts = report.bundles;
    assert_eq!(
        counts.authentic,
        filler.get_status(&view).unwrap().bundle_count
    );
    assert!(counts.authentic <= 4 && counts.invalid + counts.unreadable == 0);
    assert_eq!(report.message_count + report.invalid_message_count, 0);
});
