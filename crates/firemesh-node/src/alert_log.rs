//! The alert log: one line of JSON for each alert that was raised or cleared.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::{iter, mem, thread};

use serde::{Deserialize, Serialize};

use crate::alerts::{Alert, AlertChange, AlertEvaluator, AlertTransition};
use crate::storage::{Archive, LostEntries, is_message_line, visit_log_lines};
use crate::warning::ThrottledWarning;

#[derive(Serialize, Deserialize)]
struct Line {
    version: u8,
    #[serde(flatten)]
    transition: AlertTransition,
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
    alerts.subscribe(move |transition| {
        if sender.try_send(encode_alert_line(transition)).is_err() {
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
    let builder = thread::Builder::new().name("alert-log".to_owned());
    builder.spawn(append_lines).map(drop)
}

/// Returns the transitions that `is_selected` accepts, oldest first, and the count of unreadable lines.
pub fn read_alert_log(
    state_directory: &Path,
    is_selected: impl Fn(&AlertTransition) -> bool,
) -> io::Result<(Vec<AlertTransition>, usize)> {
    let mut transitions = Vec::new();
    let unreadable_count = visit_transitions(state_directory, |transition| {
        transitions.extend(Some(transition).filter(&is_selected));
    })?;
    Ok((transitions, unreadable_count))
}

/// Returns the alerts that some boot raised and did not clear, or cleared within `margin_ms` of the
/// log's last transition.
pub(crate) fn read_uncleared_alerts(
    state_directory: &Path,
    margin_ms: u64,
) -> io::Result<Vec<Alert>> {
    let (mut transitions, mut last_time_ms) = (BTreeMap::new(), None);
    visit_transitions(state_directory, |transition| {
        last_time_ms = transition.time_ms.or(last_time_ms);
        let key = (transition.alert.kind, transition.alert.unit_ids.clone());
        transitions.insert(key, transition);
    })?;
    transitions.retain(|_, transition| {
        transition.change == AlertChange::Raised
            || (transition.time_ms.zip(last_time_ms))
                .is_none_or(|(time_ms, last_ms)| time_ms.abs_diff(last_ms) <= margin_ms)
    });
    Ok(Vec::from_iter(
        transitions.into_values().map(|transition| transition.alert),
    ))
}

/// Visits the oldest first. Returns the count of unreadable lines.
fn visit_transitions(
    state_directory: &Path,
    mut visit: impl FnMut(AlertTransition),
) -> io::Result<usize> {
    let mut unreadable_count = 0;
    visit_log_lines(state_directory, |line| {
        match (!is_message_line(line)).then(|| serde_json::from_slice(line)) {
            None => {}
            Some(Ok(Line {
                version: VERSION,
                transition,
            })) => visit(transition),
            Some(_) => unreadable_count += 1,
        }
    })?;
    Ok(unreadable_count)
}

fn encode_alert_line(transition: &AlertTransition) -> Vec<u8> {
    let line = Line {
        version: VERSION,
        transition: transition.clone(),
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

    #[test]
    #[should_panic(expected = "the third boot does not cancel the first alert")]
    fn cancellation_outlasts_two_quick_kills() {
        // The first boot is killed as one alert ends, and the second as it raises another.
        let lines = [
            (0, "raised", 1),
            (60_000, "cleared", 1),
            (90_000, "raised", 2),
        ]
        .map(|(time_ms, change, unit)| {
            let alert = json!({
                "id": format!("overdue-{unit}"), "kind": "overdue", "unit_ids": [unit],
                "callsigns": [], "is_clearing": false, "trust": "trusted",
                "is_from_before_restart": false,
            });
            let line = json!({"version": 1, "time_ms": time_ms, "change": change, "alert": alert});
            format!("{line}\n")
        });
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("archive-1-alerts"), lines.concat()).unwrap();
        let alerts = read_uncleared_alerts(directory.path(), 5000).unwrap();
        let is_listed = |id| alerts.iter().any(|alert| alert.id == id);
        assert!(is_listed("overdue-2"));
        assert!(
            is_listed("overdue-1"),
            "the third boot does not cancel the first alert"
        );
    }
}
