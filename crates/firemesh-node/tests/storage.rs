//! The state directory under crashes, torn writes, full disks and a second node.

use std::path::Path;
use std::sync::atomic::{AtomicIsize, Ordering};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use firemesh_node::storage::{DiskObserver, DiskStep, OpenedState, StateDirectory};
use firemesh_proto::StateFile;

/// Fails one step. No store cleans up after an error, so the files are as a kill leaves them.
struct FailingStep(AtomicIsize);

impl DiskObserver for FailingStep {
    fn observe_step(&self, _: DiskStep<'_>) -> io::Result<()> {
        match self.0.fetch_sub(1, Ordering::Relaxed) {
            0 => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
            _ => Ok(()),
        }
    }
}

struct StepLog(Mutex<Vec<String>>);

impl DiskObserver for StepLog {
    fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
        self.0.lock().unwrap().push(format!("{step:?}"));
        Ok(())
    }
}

fn open_state(path: &Path) -> OpenedState {
    StateDirectory::open(path, None).unwrap()
}

fn open_with_failing_step(path: &Path, step_index: isize) -> OpenedState {
    let observer = Arc::new(FailingStep(AtomicIsize::new(step_index)));
    StateDirectory::open(path, Some(observer)).unwrap()
}

#[test]
fn kill_at_each_step_keeps_the_last_confirmed_or_the_attempted_store() {
    let mut interrupted_count = 0;
    for step_index in 0..40 {
        let directory = tempfile::tempdir().unwrap();
        let mut state = open_with_failing_step(directory.path(), step_index);
        let mut confirmed = [Vec::new(), Vec::new()];
        let mut attempted = confirmed.clone();
        for store_index in 0..8 {
            let file_index = store_index % 2;
            let bytes = vec![store_index as u8; 100];
            let result = match file_index {
                0 => state.counter.store(&bytes),
                _ => state.directory.store_file(StateFile::Records, &bytes),
            };
            attempted[file_index] = bytes.clone();
            if result.is_err() {
                interrupted_count += 1;
                break;
            }
            confirmed[file_index] = bytes;
        }
        drop(state);

        let stored = open_state(directory.path()).stored;
        for (file_index, found) in [stored.counter, stored.records].into_iter().enumerate() {
            let is_expected = found == confirmed[file_index] || found == attempted[file_index];
            assert!(
                is_expected,
                "step {step_index}, file {file_index}: {found:?}"
            );
        }
    }
    // Five steps for the counter's creation and each records store, and two for each overwrite.
    assert_eq!(interrupted_count, 5 + 4 * 5 + 3 * 2);
}

#[test]
fn torn_counter_write_keeps_the_previous_or_the_new_contents() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("counter");
    let mut state = open_state(directory.path());
    state.counter.store(&[1; 50]).unwrap();
    state.counter.store(&[2; 50]).unwrap();
    let before = fs::read(&path).unwrap();
    state.counter.store(&[3; 50]).unwrap();
    let after = fs::read(&path).unwrap();
    drop(state);

    for length in (0..before.len()).filter(|&index| before[index] != after[index]) {
        fs::write(&path, [&after[..length], &before[length..]].concat()).unwrap();
        assert_eq!(open_state(directory.path()).stored.counter, [2; 50]);
    }
    fs::write(&path, after).unwrap();
    assert_eq!(open_state(directory.path()).stored.counter, [3; 50]);
}

#[test]
fn newest_counter_copy_is_written_again_before_it_is_synced_at_start() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("counter");
    open_state(directory.path()).counter.store(b"one").unwrap();
    let expected_bytes = fs::read(&path).unwrap();
    let log = Arc::new(StepLog(Mutex::default()));
    StateDirectory::open(directory.path(), Some(log.clone())).unwrap();
    let expected_steps = [
        r#"Written("counter")"#,
        r#"FileSynced("counter")"#,
        "DirectorySynced",
    ];
    assert_eq!(*log.0.lock().unwrap(), expected_steps);
    assert_eq!(fs::read(&path).unwrap(), expected_bytes);
}

#[test]
fn unreadable_counter_is_empty_and_is_replaced_by_the_next_store() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("counter"), [0xff; 5000]).unwrap();
    let mut state = open_state(directory.path());
    assert!(state.stored.counter.is_empty());
    state.counter.store(b"new").unwrap();
    drop(state);
    assert_eq!(open_state(directory.path()).stored.counter, b"new");
}

#[test]
fn counter_recovers_after_a_failure_at_each_step() {
    for step_index in 0..12 {
        let directory = tempfile::tempdir().unwrap();
        let mut state = open_with_failing_step(directory.path(), step_index);
        let failure_count = (0..6)
            .filter(|&value| state.counter.store(&[value]).is_err())
            .count();
        assert!(failure_count <= 1);
        drop(state);
        assert_eq!(open_state(directory.path()).stored.counter, [5]);
    }
}

#[test]
fn full_disk_fails_the_store_and_keeps_the_previous_contents() {
    let directory = tempfile::tempdir().unwrap();
    let state = open_state(directory.path());
    state
        .directory
        .store_file(StateFile::Records, b"old")
        .unwrap();
    std::os::unix::fs::symlink("/dev/full", directory.path().join("records.tmp")).unwrap();
    let error = state
        .directory
        .store_file(StateFile::Records, b"new")
        .unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    assert_eq!(
        state.directory.load_file(StateFile::Records).unwrap(),
        b"old"
    );
}

#[test]
fn second_node_is_refused_until_the_first_exits() {
    let directory = tempfile::tempdir().unwrap();
    let first = open_state(directory.path());
    let error = StateDirectory::open(directory.path(), None).err().unwrap();
    assert!(
        format!("{error:#}").contains("another node is using it"),
        "{error:#}"
    );
    drop(first);
    open_state(directory.path());
}

#[test]
fn later_version_is_refused_and_left_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("version");
    fs::write(&path, "firemesh state 6\n").unwrap();
    let error = StateDirectory::open(directory.path(), None).err().unwrap();
    assert!(
        format!("{error:#}").contains("firemesh state 6"),
        "{error:#}"
    );
    assert_eq!(fs::read_to_string(path).unwrap(), "firemesh state 6\n");
}

#[test]
fn history_segments_are_appended_listed_and_removed() {
    let directory = tempfile::tempdir().unwrap();
    let mut state = open_state(directory.path());
    for (segment, bytes) in [(10, b"a"), (9, b"b"), (10, b"c"), (8, b"d")] {
        state
            .directory
            .append_to_file(StateFile::History(segment), bytes)
            .unwrap();
    }
    state.directory.remove_file(StateFile::History(8)).unwrap();
    drop(state);
    let state = open_state(directory.path());
    assert_eq!(state.stored.history_segments, [9, 10]);
    assert_eq!(
        state.directory.load_file(StateFile::History(10)).unwrap(),
        b"ac"
    );
    assert_eq!(
        state.directory.load_file(StateFile::History(8)).unwrap(),
        b""
    );
}

#[test]
fn counter_recovers_from_a_failed_sync_on_a_full_disk() {
    let directory = tempfile::tempdir().unwrap();
    open_state(directory.path()).counter.store(b"one").unwrap();
    // The start takes three steps, and the fifth is the sync of the next store.
    let mut state = open_with_failing_step(directory.path(), 4);
    std::os::unix::fs::symlink("/dev/full", directory.path().join("counter.tmp")).unwrap();
    assert!(state.counter.store(b"two").is_err());
    state.counter.store(b"three").unwrap();
    drop(state);
    assert_eq!(open_state(directory.path()).stored.counter, b"three");
}

#[test]
fn records_are_stored_on_a_disk_that_has_filled_since_the_start() {
    /// Has no space but that of the reserve.
    struct FullDisk(std::path::PathBuf);
    impl DiskObserver for FullDisk {
        fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
            match step {
                DiskStep::Written("records.tmp") if self.0.exists() => {
                    Err(io::ErrorKind::StorageFull.into())
                }
                _ => Ok(()),
            }
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let reserve_path = directory.path().join("reserve");
    let observer = Arc::new(FullDisk(reserve_path.clone()));
    let mut state = StateDirectory::open(directory.path(), Some(observer)).unwrap();
    state.directory.open_picture(&[1; 32], 2);
    state.directory.sync_file(StateFile::Picture).unwrap();
    for bytes in [vec![1; 100_000], vec![2; 200_000]] {
        assert!(fs::metadata(&reserve_path).unwrap().len() >= bytes.len() as u64);
        (state.directory.store_file(StateFile::Records, &bytes)).unwrap();
        assert_eq!(
            state.directory.load_file(StateFile::Records).unwrap(),
            bytes
        );
    }
}

#[test]
fn history_is_synced_with_the_picture() {
    let directory = tempfile::tempdir().unwrap();
    let log = Arc::new(StepLog(Mutex::default()));
    let mut state = StateDirectory::open(directory.path(), Some(log.clone())).unwrap();
    state.directory.open_picture(&[1; 32], 2);
    (state.directory.append_to_file(StateFile::History(7), b"a")).unwrap();
    log.0.lock().unwrap().clear();
    state.directory.sync_file(StateFile::Picture).unwrap();
    let expected_steps = [
        r#"FileSynced("history-7")"#,
        "DirectorySynced",
        r#"FileSynced("picture")"#,
    ];
    assert_eq!(*log.0.lock().unwrap(), expected_steps);
}

#[test]
fn damaged_version_file_is_written_again() {
    for bytes in [
        &b"firemesh stale 1\n"[..],
        &[0; 17],
        b"firemesh state \xb1\n",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("version");
        fs::write(&path, bytes).unwrap();
        open_state(directory.path());
        assert_eq!(fs::read_to_string(path).unwrap(), "firemesh state 5\n");
    }
}

#[test]
fn unreadable_files_are_renamed_and_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let names = ["version", "counter", "records", "heads", "picture"];
    for name in names {
        fs::create_dir(directory.path().join(name)).unwrap();
    }
    let mut state = open_state(directory.path());
    state.directory.open_picture(&[1; 32], 2);
    state.counter.store(b"counter").unwrap();
    for file in [StateFile::Records, StateFile::Heads] {
        state.directory.store_file(file, b"new").unwrap();
    }
    for name in names {
        assert!(directory.path().join(name).is_file(), "{name}");
        assert!(directory.path().join(format!("{name}.unreadable")).is_dir());
    }
}

#[test]
fn reserve_holds_an_enrollment_of_600_units_and_survives_a_failed_store() {
    struct FullDisk;
    impl DiskObserver for FullDisk {
        fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
            match step {
                DiskStep::Written("records.tmp") => Err(io::ErrorKind::StorageFull.into()),
                _ => Ok(()),
            }
        }
    }
    const ENROLLMENT_BYTES: u64 = 600 * 540;
    let directory = tempfile::tempdir().unwrap();
    let state = StateDirectory::open(directory.path(), Some(Arc::new(FullDisk))).unwrap();
    (state.directory.store_file(StateFile::Records, b"new")).unwrap_err();
    let get_length = |name| fs::metadata(directory.path().join(name)).unwrap().len();
    assert_eq!(get_length("records.tmp"), 0);
    assert!(get_length("reserve") > 2 * ENROLLMENT_BYTES);
}

#[test]
fn earlier_releases_refuse_a_directory_that_this_one_has_opened() {
    for earlier_version in [1, 2, 3, 4] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("version");
        fs::write(&path, format!("firemesh state {earlier_version}\n")).unwrap();
        let read_inode = || std::os::unix::fs::MetadataExt::ino(&fs::metadata(&path).unwrap());
        let inode = read_inode();
        StateDirectory::open(directory.path(), None).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "firemesh state 5\n");
        assert_eq!(read_inode(), inode, "the stored identity is bound to it");
    }
}
