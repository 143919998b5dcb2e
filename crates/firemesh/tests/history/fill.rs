//! One node's history is filled from another's, over a connection in memory.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use firemesh_log::archive::TimeMark;
use firemesh_log::{Bundle, decode_bundle, encode_bundle};
use firemesh_node::history::fill::{FillStatus, Filler, NodeView};
use firemesh_node::storage::{HistoryConfig, StateDirectory};
use firemesh_types::{ConnectionId, KeyId};
use tempfile::TempDir;

use crate::export::{export_and_verify, forge_bundle, read_roster};
use crate::synthetic::*;
use crate::{create_history, get_stderr, list_exported_seconds, mark_segments};

const ID: ConnectionId = ConnectionId(1);

/// The post has what `create_history` makes, without the seconds 100 to 199.
fn create_post() -> TempDir {
    let post = create_history(|seconds| seconds[105..200].fill(Vec::new()));
    for entry in fs::read_dir(post.path().join("state")).unwrap() {
        let path = entry.unwrap().path();
        if path.metadata().unwrap().len() == 1 {
            fs::remove_file(path).unwrap();
        }
    }
    post
}

/// Returns the post's status once `is_done`, and the bytes that the gateway has sent.
fn run_fill(
    post: &Path,
    gateway: &Path,
    config: HistoryConfig,
    is_done: impl Fn(FillStatus) -> bool,
) -> (FillStatus, usize) {
    let mut fillers = [(post, 1), (gateway, 0)].map(|(directory, hour_count)| {
        let mut state = StateDirectory::open(&directory.join("state"), None).unwrap();
        let (archive, roster) = (state.directory.open_archive(config), read_roster(directory));
        let key = roster.certificates[1].key;
        let mut filler = Filler::new(archive, Arc::new(roster), hour_count).unwrap();
        filler.add_connection(ID, key);
        filler
    });
    let view = NodeView {
        time_ms: Some(FIRST_SLOT as i64 * 500 + 330_000),
        ..NodeView::default()
    };
    let (deadline, mut byte_count) = (Instant::now() + Duration::from_secs(100), 0);
    loop {
        for index in [0, 1] {
            let mut frames = Vec::new();
            fillers[index].poll(&view, |_, frame| frames.push(frame));
            for frame in frames {
                byte_count += index * frame.len();
                fillers[1 - index].receive_frame(ID, Instant::now(), &frame);
            }
        }
        let status = fillers[0].get_status(&view).unwrap();
        if is_done(status) {
            return (status, byte_count);
        }
        assert!(Instant::now() < deadline, "{status:?}");
        thread::sleep(Duration::from_millis(1));
    }
}

fn fill_completely(post: &TempDir, gateway: &TempDir) -> (FillStatus, usize) {
    let is_complete = |status: FillStatus| status.is_complete;
    run_fill(
        post.path(),
        gateway.path(),
        HistoryConfig::default(),
        is_complete,
    )
}

#[test]
fn outage_is_filled_once_and_still_shows_in_the_alert_log() {
    let (post, gateway) = (create_post(), create_history(|_| {}));
    assert_eq!(fill_completely(&post, &gateway).0.bundle_count, 95);
    let seconds = list_exported_seconds(&run_history(post.path(), "0"));
    assert_eq!(seconds, Vec::from_iter(0..300));
    assert!(export_and_verify(post.path()).2.is_empty());
    assert!(get_stderr(&run_history(post.path(), "--alerts")).contains("the node was off"));
    // After a restart, only the digests of the 30 windows cross.
    let (status, byte_count) = fill_completely(&post, &gateway);
    assert!(
        status.bundle_count == 0 && byte_count < 30 * 25,
        "{byte_count}"
    );
}

#[test]
fn forged_cut_and_abandoned_bundles_are_not_stored_and_keep_no_true_one_out() {
    let post = create_post();
    let roster = read_roster(post.path());
    let liar = create_history(|seconds| {
        seconds[106][0] = forge_bundle(&roster, &seconds[106][0]);
        let resolve = |key: KeyId| Some(roster.certificates[key.unit.to_index()].clone());
        let bundle = decode_bundle(&seconds[150][0], resolve).unwrap();
        let mut runs = bundle.runs().to_vec();
        runs[0].updates.remove(0);
        runs[0].preamble = None;
        let cut_bundle = Bundle::new(bundle.slot(), runs, bundle.seal().clone()).unwrap();
        seconds[150][0] = encode_bundle(&cut_bundle);
    });
    mark_segments(liar.path(), 190..200, TimeMark::Abandoned(FIRST_SLOT));
    let (status, _) = fill_completely(&post, &liar);
    assert_eq!((status.bundle_count, status.invalid_count), (83, 1));
    assert_eq!(
        fill_completely(&post, &create_history(|_| {}))
            .0
            .bundle_count,
        12
    );
    let output = run_history(post.path(), "0");
    assert!(output.status.success());
    assert_eq!(list_exported_seconds(&output).len(), 300);
}

#[test]
fn full_archive_is_not_refilled_with_what_it_removes() {
    let (post, gateway) = (create_post(), create_history(|_| {}));
    let config = HistoryConfig {
        max_disk_mib: 0,
        ..HistoryConfig::default()
    };
    let (status, _) = run_fill(post.path(), gateway.path(), config, |status| {
        status.is_complete
    });
    // Of 95. A second window may have been requested before the first removal.
    assert!([10, 20].contains(&status.bundle_count), "{status:?}");
}
