//! One node's history is filled from another's, over a connection in memory.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use firemesh_log::archive::TimeMark;
use firemesh_log::{Bundle, decode_bundle, encode_bundle};
use firemesh_node::history::fill::{FillStatus, Filler, NodeView};
use firemesh_node::storage::{HistoryConfig, StateDirectory};
use firemesh_types::{ConnectionId, KeyId, UnitId};
use tempfile::TempDir;

use crate::export::{export_and_verify, forge_bundle, read_roster};
use crate::synthetic::*;
use crate::{create_history, get_stderr, list_exported_seconds, mark_segments};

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

fn start_filler(directory: &Path, hour_count: u16, config: HistoryConfig) -> Filler {
    let mut state = StateDirectory::open(&directory.join("state"), None).unwrap();
    let (archive, roster) = (state.directory.open_archive(config), read_roster(directory));
    Filler::new(archive, Arc::new(roster), hour_count).unwrap()
}

fn create_view() -> NodeView {
    NodeView {
        time_ms: Some(FIRST_SLOT as i64 * 500 + 330_000),
        is_hub: true,
        ..NodeView::default()
    }
}

/// Connection `index` joins the fillers `index` and `index + 1`, which have the keys of those units.
fn connect_fillers(fillers: &mut [Filler], index: usize) {
    for (own_index, peer_index) in [(index, index + 1), (index + 1, index)] {
        let key = KeyId {
            unit: UnitId(peer_index as u16),
            epoch: 0,
        };
        fillers[own_index].add_connection(ConnectionId(index as u64), key);
    }
}

/// Polls the filler at `index` and delivers its frames. Returns their length.
fn poll_filler(fillers: &mut [Filler], index: usize) -> usize {
    let (mut frames, mut byte_count) = (Vec::new(), 0);
    fillers[index].poll(&create_view(), |id, frame| frames.push((id, frame)));
    for (id, frame) in frames {
        byte_count += frame.len();
        let peer_index = 2 * id.0 as usize + 1 - index;
        fillers[peer_index].receive_frame(id, Instant::now(), &frame);
    }
    byte_count
}

/// Returns the first filler's status once `is_done`, and the bytes that the last has sent.
fn run_fillers(
    fillers: &mut [Filler],
    is_done: impl Fn(FillStatus) -> bool,
) -> (FillStatus, usize) {
    let (deadline, mut byte_count) = (Instant::now() + Duration::from_secs(100), 0);
    loop {
        let last_index = fillers.len() - 1;
        (0..last_index).for_each(|index| _ = poll_filler(fillers, index));
        byte_count += poll_filler(fillers, last_index);
        let status = fillers[0].get_status(&create_view()).unwrap();
        if is_done(status) {
            return (status, byte_count);
        }
        assert!(Instant::now() < deadline, "{status:?}");
        thread::sleep(Duration::from_millis(1));
    }
}

/// Returns the post's status once `is_done`, and the bytes that the gateway has sent.
fn run_fill(
    post: &Path,
    gateway: &Path,
    config: HistoryConfig,
    is_done: impl Fn(FillStatus) -> bool,
) -> (FillStatus, usize) {
    let mut fillers = [(post, 1), (gateway, 0)]
        .map(|(directory, hour_count)| start_filler(directory, hour_count, config));
    connect_fillers(&mut fillers, 0);
    run_fillers(&mut fillers, is_done)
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
    assert!(status.retained_from_ms > Some(FIRST_SLOT as i64 * 500 + 180_000));
}

/// Returns a post, a hub with the same gap and a gateway without it, none of them connected.
fn start_chain() -> ([TempDir; 3], [Filler; 3]) {
    let directories = [create_post(), create_post(), create_history(|_| {})];
    let fillers = [(0, 1), (1, 1), (2, 0)].map(|(index, hour_count)| {
        start_filler(
            directories[index].path(),
            hour_count,
            HistoryConfig::default(),
        )
    });
    (directories, fillers)
}

#[test]
fn post_is_not_complete_before_its_hub_has_listed_a_gateway() {
    let (_directories, mut fillers) = start_chain();
    connect_fillers(&mut fillers, 1);
    connect_fillers(&mut fillers, 0);
    // The gateway is not polled, so the hub awaits its answer.
    for _ in 0..200 {
        (0..2).for_each(|index| _ = poll_filler(&mut fillers, index));
        assert!(!fillers[0].get_status(&create_view()).unwrap().is_complete);
    }
    let (status, _) = run_fillers(&mut fillers, |status| status.is_complete);
    assert_eq!(status.bundle_count, 95);
}

#[test]
fn post_is_no_longer_complete_once_a_gateway_connects_to_its_hub() {
    let (_directories, mut fillers) = start_chain();
    connect_fillers(&mut fillers, 0);
    let (status, _) = run_fillers(&mut fillers, |status| status.is_complete);
    assert_eq!(status.bundle_count, 0);
    connect_fillers(&mut fillers, 1);
    // The hub's pipe paces its frames. The post is not polled, so it asks for no new listing.
    let deadline = Instant::now() + Duration::from_secs(30);
    while fillers[0].get_status(&create_view()).unwrap().is_complete {
        assert!(Instant::now() < deadline, "the post still claims all");
        poll_filler(&mut fillers, 1);
        thread::sleep(Duration::from_millis(1));
    }
    let (status, _) = run_fillers(&mut fillers, |status| status.is_complete);
    assert_eq!(status.bundle_count, 95);
}

#[test]
fn post_is_not_complete_behind_a_hub_that_does_not_fill() {
    let (_directories, mut fillers) = start_chain();
    fillers[1].set_hour_count(0);
    (0..2).for_each(|index| connect_fillers(&mut fillers, index));
    for _ in 0..500 {
        (0..3).for_each(|index| _ = poll_filler(&mut fillers, index));
        assert!(!fillers[0].get_status(&create_view()).unwrap().is_complete);
        thread::sleep(Duration::from_millis(1));
    }
    fillers[1].set_hour_count(1);
    let (status, _) = run_fillers(&mut fillers, |status| status.is_complete);
    assert_eq!(status.bundle_count, 95);
}

#[test]
fn window_that_the_peer_failed_to_read_is_fetched_later() {
    let (post, gateway) = (create_post(), create_history(|_| {}));
    let mut fillers = [(&post, 1), (&gateway, 0)].map(|(directory, hour_count)| {
        start_filler(directory.path(), hour_count, HistoryConfig::default())
    });
    connect_fillers(&mut fillers, 0);
    run_fillers(&mut fillers, |status| status.pending_window_count > 0);
    // A link to itself cannot be opened, even by root.
    let path = (gateway.path()).join(format!("state/archive-11-{}", FIRST_SLOT + 220));
    let saved_path = gateway.path().join("saved");
    fs::rename(&path, &saved_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    run_fillers(&mut fillers, |status| status.invalid_count > 0);
    fs::rename(saved_path, path).unwrap();
    let (status, _) = run_fillers(&mut fillers, |status| status.is_complete);
    assert_eq!(status.bundle_count, 95);
}
