//! The alert log: one line of JSON for each alert that was raised or cleared.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::{iter, mem};

use serde::{Deserialize, Serialize};

use crate::alerts::{Alert, AlertChange, AlertEvaluator, AlertKind, AlertTransition};
use crate::essential_thread::spawn_essential_thread;
use crate::storage::{Archive, LostEntries, is_message_line, visit_log_lines};
use crate::warning::ThrottledWarning;
use crate::zone_ledger::limit_entries;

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
    alerts.set_log_directory(archive.get_directory())?;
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

/// Returns the last entry of up to `max_count` alerts, oldest first. Those that were cleared give
/// way first, unless they are emergencies.
pub(crate) fn read_latest_alerts(
    state_directory: &Path,
    max_count: usize,
) -> io::Result<Vec<Alert>> {
    let (mut entries, mut line_number) = (BTreeMap::new(), 0_u64);
    let get_rank = |(line_number, transition): &(u64, AlertTransition)| {
        let is_raised = transition.change == AlertChange::Raised;
        (
            is_raised || transition.alert.kind == AlertKind::Emergency,
            *line_number,
        )
    };
    visit_lines(state_directory, |Line { transition, .. }| {
        let alert = &transition.alert;
        let addresses = Vec::from_iter(alert.adsb_aircraft.iter().map(|aircraft| aircraft.address));
        line_number += 1;
        entries.insert(
            (alert.kind, alert.unit_ids.clone(), addresses),
            (line_number, transition),
        );
        if entries.len() > max_count + max_count / 4 {
            limit_entries(&mut entries, max_count, get_rank);
        }
    })?;
    limit_entries(&mut entries, max_count, get_rank);
    let mut entries = Vec::from_iter(entries.into_values());
    entries.sort_unstable_by_key(|entry| entry.0);
    Ok(Vec::from_iter(
        entries.into_iter().map(|entry| entry.1.alert),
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
    fn list_cancelled_ids(boot_ids: [Option<u32>; 3], max_count: usize) -> Vec<String> {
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
        let alerts = read_latest_alerts(directory.path(), max_count).unwrap();
        Vec::from_iter(alerts.into_iter().map(|alert| alert.id))
    }

    #[test]
    fn cancellation_outlasts_two_quick_kills() {
        // The first boot is killed as one alert ends, and the second as it raises another.
        for boot_ids in [[1, 1, 2].map(Some), [None; 3]] {
            assert_eq!(list_cancelled_ids(boot_ids, 2), ["overdue-1", "overdue-2"]);
        }
    }

    #[test]
    fn cancellation_is_repeated_although_its_boot_kept_running() {
        // A client may have been away for all of that boot.
        assert_eq!(
            list_cancelled_ids([Some(1); 3], 2),
            ["overdue-1", "overdue-2"]
        );
        assert_eq!(list_cancelled_ids([Some(1); 3], 1), ["overdue-2"]);
    }
}
