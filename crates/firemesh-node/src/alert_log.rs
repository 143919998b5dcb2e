//! The alert log: one line of JSON for each alert that was raised or cleared.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::{iter, mem};

use serde::{Deserialize, Serialize};

use crate::alerts::{Alert, AlertChange, AlertEvaluator, AlertTransition};
use crate::essential_thread::spawn_essential_thread;
use crate::storage::{Archive, LostEntries, is_message_line, visit_log_lines};
use crate::warning::ThrottledWarning;

#[derive(Serialize, Deserialize)]
struct Line {
    version: u8,
    #[serde(flatten)]
    transition: AlertTransition,
    /// Random, and the same for all lines of one process. Versions up to 0.4.0 wrote none.
    boot_id: Option<u32>,
}

const VERSION: u8 = 1;
/// Bounds the memory that a hung disk costs.
const MAX_QUEUED_LINE_COUNT: usize = 8192;

/// Appends the evaluator's transitions on a thread of its own, until the process ends.
pub(crate) fn start_alert_log(alerts: &AlertEvaluator, archive: Arc<Archive>) -> io::Result<()> {
    alerts.set_log_directory(archive.get_directory());
    let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(MAX_QUEUED_LINE_COUNT);
    let mut overflow_warning = ThrottledWarning::default();
    let dropped_entries = Arc::new(Mutex::new(LostEntries::default()));
    let unrecorded_entries = Arc::clone(&dropped_entries);
    let boot_id = getrandom::u32()?;
    alerts.subscribe(move |transition| {
        if sender
            .try_send(encode_alert_line(transition, boot_id))
            .is_err()
        {
            let mut entries = dropped_entries
                .lock()
                .unwrap_or_else(PoisonError::into_inner);
            entries.add_entries(LostEntries::from_time(transition.time_ms));
            overflow_warning.print("the alert log loses entries, because the disk is too slow");
        }
    });
    let append_lines = move || {
        let mut warning = ThrottledWarning::default();
        while let Ok(line) = receiver.recv() {
            let lines = iter::once(line).chain(receiver.try_iter().take(MAX_QUEUED_LINE_COUNT));
            let mut result = archive.append_alerts(&Vec::from_iter(lines.flatten()));
            let entries = mem::take(
                &mut *unrecorded_entries
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner),
            );
            if entries.count > 0 {
                result = result.and(archive.add_unwritten_alerts(entries));
            }
            if let Err(error) = result {
                warning.print(format_args!("cannot append to the alert log: {error}"));
            }
        }
    };
    spawn_essential_thread("alert-log", append_lines)
}

/// Returns the transitions that `is_selected` accepts, oldest first, and the count of unreadable lines.
pub fn read_alert_log(
    state_directory: &Path,
    is_selected: impl Fn(&AlertTransition) -> bool,
) -> io::Result<(Vec<AlertTransition>, usize)> {
    let mut transitions = Vec::new();
    let unreadable_count = visit_lines(state_directory, |Line { transition, .. }| {
        transitions.extend(Some(transition).filter(&is_selected));
    })?;
    Ok((transitions, unreadable_count))
}

/// Returns the alerts that some boot raised and did not clear, or cleared without logging that it
/// still ran `margin_ms` later.
pub(crate) fn read_uncleared_alerts(
    state_directory: &Path,
    margin_ms: u64,
) -> io::Result<Vec<Alert>> {
    let (mut lines, mut last_times_ms) = (BTreeMap::new(), BTreeMap::new());
    visit_lines(state_directory, |line| {
        last_times_ms.extend(line.boot_id.zip(line.transition.time_ms));
        let alert = &line.transition.alert;
        lines.insert((alert.kind, alert.unit_ids.clone()), line);
    })?;
    lines.retain(
        |_,
         Line {
             transition,
             boot_id,
             ..
         }| {
            let last_time_ms = boot_id.and_then(|id| last_times_ms.get(&id));
            transition.change == AlertChange::Raised
                || (transition.time_ms.zip(last_time_ms))
                    .is_none_or(|(time_ms, last_ms)| time_ms.abs_diff(*last_ms) <= margin_ms)
        },
    );
    Ok(Vec::from_iter(
        lines.into_values().map(|line| line.transition.alert),
    ))
}

/// Visits the oldest first. Returns the count of unreadable lines.
fn visit_lines(state_directory: &Path, mut visit: impl FnMut(Line)) -> io::Result<usize> {
    let mut unreadable_count = 0;
    visit_log_lines(state_directory, |line| {
        match (!is_message_line(line)).then(|| serde_json::from_slice(line)) {
            None => {}
            Some(Ok(
                line @ Line {
                    version: VERSION, ..
                },
            )) => visit(line),
            Some(_) => unreadable_count += 1,
        }
    })?;
    Ok(unreadable_count)
}

fn encode_alert_line(transition: &AlertTransition, boot_id: u32) -> Vec<u8> {
    let line = Line {
        version: VERSION,
        transition: transition.clone(),
        boot_id: Some(boot_id),
    };
    let mut bytes = serde_json::to_vec(&line).expect("a transition serializes to a Vec");
    bytes.push(b'\n');
    bytes
}

#[cfg(test)]
mod tests {
    use std::fs;

    use serde_json::json;

    use super::*;

    /// The alert of unit 1 ends, and one of unit 2 is raised 30 s later. Returns the ids to cancel.
    fn list_uncleared_ids(boot_ids: [Option<u32>; 3]) -> Vec<String> {
        let changes = [
            (0, "raised", 1),
            (60_000, "cleared", 1),
            (90_000, "raised", 2),
        ];
        let lines = iter::zip(changes, boot_ids).map(|((time_ms, change, unit), boot_id)| {
            let alert = json!({
                "id": format!("overdue-{unit}"), "kind": "overdue", "unit_ids": [unit],
                "callsigns": [], "is_clearing": false, "trust": "trusted",
                "is_from_before_restart": false,
            });
            let mut line =
                json!({"version": 1, "time_ms": time_ms, "change": change, "alert": alert});
            if let Some(boot_id) = boot_id {
                line["boot_id"] = boot_id.into();
            }
            format!("{line}\n")
        });
        let directory = tempfile::tempdir().unwrap();
        fs::write(
            directory.path().join("archive-1-alerts"),
            String::from_iter(lines),
        )
        .unwrap();
        let alerts = read_uncleared_alerts(directory.path(), 5000).unwrap();
        Vec::from_iter(alerts.into_iter().map(|alert| alert.id))
    }

    #[test]
    fn cancellation_outlasts_two_quick_kills() {
        // The first boot is killed as one alert ends, and the second as it raises another.
        for boot_ids in [[1, 1, 2].map(Some), [None; 3]] {
            assert_eq!(list_uncleared_ids(boot_ids), ["overdue-1", "overdue-2"]);
        }
    }

    #[test]
    fn cancellation_is_not_repeated_if_its_boot_kept_running() {
        assert_eq!(list_uncleared_ids([Some(1); 3]), ["overdue-2"]);
    }
}
