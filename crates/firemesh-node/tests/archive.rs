//! The disk limit of the incident's history.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use firemesh_log::archive::{FILE_HEADER, append_entry, read_entries};
use firemesh_node::storage::{Archive, DiskObserver, DiskStep, HistoryConfig, StateDirectory};
use firemesh_proto::StateFile;

const SEGMENT_BYTES: usize = 256 << 10;

fn open_archive(path: &Path, max_disk_mib: u32) -> (StateDirectory, Arc<Archive>) {
    let mut directory = StateDirectory::open(path, None).unwrap().directory;
    let archive = directory.open_archive(HistoryConfig {
        max_disk_mib,
        ..HistoryConfig::default()
    });
    (directory, archive)
}

fn expire_segments(directory: &mut StateDirectory, slots: &[u64], length: usize) {
    for file in slots.iter().copied().map(StateFile::History) {
        directory.append_to_file(file, &vec![2; length]).unwrap();
        directory.remove_file(file).unwrap();
        assert_eq!(directory.load_file(file).unwrap(), b"");
    }
}

fn list_archive(path: &Path) -> Vec<String> {
    let names = fs::read_dir(path).unwrap().filter_map(|entry| {
        let name = entry.unwrap().file_name().into_string().unwrap();
        name.strip_prefix("archive-").map(str::to_owned)
    });
    let mut names = Vec::from_iter(names);
    names.sort();
    names
}

#[test]
fn files_past_the_limit_are_removed_in_the_order_of_arrival_across_restarts() {
    let path = tempfile::tempdir().unwrap();
    let path = path.path();
    let (mut directory, archive) = open_archive(path, 1);
    // A wrong clock names the first segment, and a later boot reuses the second's name.
    expire_segments(&mut directory, &[9000, 20, 20], SEGMENT_BYTES);
    directory.remove_file(StateFile::History(77)).unwrap();
    archive.append_alerts(b"first\n").unwrap();
    assert_eq!(list_archive(path), ["0-9000", "1-20", "2-20", "3-alerts"]);
    drop((directory, archive));

    let (mut directory, archive) = open_archive(path, 1);
    archive.append_alerts(b"second\n").unwrap();
    expire_segments(&mut directory, &[40], SEGMENT_BYTES);
    archive.append_alerts(b"third\n").unwrap();
    let expected = ["1-20", "2-20", "3-alerts", "4-alerts", "5-40"];
    assert_eq!(list_archive(path), expected);
    let alerts = fs::read(path.join("archive-4-alerts")).unwrap();
    assert_eq!(alerts, b"second\nthird\n");
    drop((directory, archive));

    let (mut directory, archive) = open_archive(path, 0);
    expire_segments(&mut directory, &[60], SEGMENT_BYTES);
    archive.append_alerts(b"fourth\n").unwrap();
    assert_eq!(list_archive(path), [""; 0]);
}

#[test]
fn recent_alert_does_not_expire_with_an_old_one() {
    let path = tempfile::tempdir().unwrap();
    let (mut directory, archive) = open_archive(path.path(), 1);
    archive.append_alerts(b"old\n").unwrap();
    expire_segments(&mut directory, &Vec::from_iter(0..200), 1);
    archive.append_alerts(b"recent\n").unwrap();
    expire_segments(&mut directory, &Vec::from_iter(200..400), 1);
    let mut names = list_archive(path.path());
    assert_eq!(names.len(), 256, "each file takes a block of 4 KiB");
    names.retain(|name| name.ends_with("alerts"));
    assert_eq!(names, ["201-alerts"]);
}

#[test]
fn history_that_an_earlier_release_kept_beyond_the_limit_outlasts_the_upgrade() {
    for (version, expected_count) in [(3, 600), (4, 256)] {
        let path = tempfile::tempdir().unwrap();
        let path = path.path();
        fs::write(path.join("version"), format!("firemesh state {version}\n")).unwrap();
        (0..600).for_each(|slot| fs::write(path.join(format!("history-{slot}")), [2]).unwrap());
        for slots in [0..100, 100..600] {
            let (mut directory, _) = open_archive(path, 1);
            slots.for_each(|slot| directory.remove_file(StateFile::History(slot)).unwrap());
        }
        let count_segments = || {
            list_archive(path)
                .iter()
                .filter(|name| name.contains('-'))
                .count()
        };
        assert_eq!(count_segments(), expected_count);
        // The limit holds for what is added.
        expire_segments(&mut open_archive(path, 1).0, &Vec::from_iter(600..900), 1);
        assert_eq!(count_segments(), if version == 3 { 600 + 256 } else { 256 });
    }
}

#[test]
fn alert_log_of_an_earlier_release_outlasts_the_segments_of_its_time() {
    let path = tempfile::tempdir().unwrap();
    let path = path.path();
    fs::write(path.join("archive-0-alerts"), "newest\n").unwrap();
    (0..300).for_each(|slot| fs::write(path.join(format!("history-{slot}")), [2]).unwrap());
    let (mut directory, _) = open_archive(path, 1);
    (0..300).for_each(|slot| directory.remove_file(StateFile::History(slot)).unwrap());
    let has_file = |name: &str| path.join(format!("archive-{name}")).exists();
    expire_segments(&mut directory, &Vec::from_iter(300..800), 1);
    assert!(has_file("0-alerts") && !has_file("1-0") && has_file("300-299"));
    expire_segments(&mut directory, &Vec::from_iter(800..900), 1);
    assert!(!has_file("0-alerts"));
}

/// Cuts the last byte off the next write, as a full disk does.
struct ShortWrites {
    directory: PathBuf,
    is_due: AtomicBool,
}

impl DiskObserver for ShortWrites {
    fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
        let DiskStep::Written(name) = step else {
            return Ok(());
        };
        if !self.is_due.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        let file = fs::File::options()
            .write(true)
            .open(self.directory.join(name))?;
        file.set_len(file.metadata()?.len() - 1)?;
        Err(io::ErrorKind::StorageFull.into())
    }
}

#[test]
fn failed_appends_cost_only_their_own_entries() {
    for failure_mask in 0..8 {
        let path = tempfile::tempdir().unwrap();
        let observer = Arc::new(ShortWrites {
            directory: path.path().to_owned(),
            is_due: AtomicBool::new(false),
        });
        let mut state = StateDirectory::open(path.path(), Some(observer.clone())).unwrap();
        let (file, mut expected) = (StateFile::History(20), Vec::new());
        for index in 0..4 {
            let (mut bytes, entry) = (Vec::new(), [index; 5]);
            bytes.extend(FILE_HEADER.iter().filter(|_| index == 0));
            append_entry(&mut bytes, &entry);
            observer
                .is_due
                .store(failure_mask >> index & 1 == 1, Ordering::Relaxed);
            expected.extend(state.directory.append_to_file(file, &bytes).map(|()| entry));
        }
        let bytes = state.directory.load_file(file).unwrap();
        assert_eq!(
            Vec::from_iter(read_entries(&bytes).unwrap()),
            expected,
            "{failure_mask}"
        );
    }
}
