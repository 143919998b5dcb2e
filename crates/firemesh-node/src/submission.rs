//! What the records that a client submits would change.

use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use firemesh_log::{Certificate, Incident, Record, RecordSnapshot, decode_record_file};
use firemesh_types::{KeyId, ProtocolStatus, SigningState};
use serde::{Deserialize, Serialize};

use crate::essential_thread::spawn_essential_thread;
use crate::shared::NodeState;

#[derive(Debug, Serialize, Deserialize)]
pub struct SubmitReceipt {
    pub record_count: usize,
    /// Records that were not in effect on this node before.
    pub new_record_count: usize,
}

/// Under the API's timeout, so that the client learns the cause.
pub(crate) const STORE_TIMEOUT: Duration = Duration::from_secs(15);

/// The API hands over one file at a time. Others wait only after their clients have given up.
const FILE_QUEUE_CAPACITY: usize = 2;

/// Such a node reads no digest, so it cannot tell which of its offers have arrived.
pub(crate) const MISSED_HOP_KEY_ERROR: &str = "this node cannot unwrap the hop key, so it has taken \
    the records but may not spread them all; submit the file to another node, and install this \
    unit's newest identity.key";

pub(crate) type SubmitReply = SyncSender<Result<SubmitReceipt, String>>;

/// Verifies files on a thread of its own, because the largest takes longer than a slot. It refuses
/// an invalid one itself.
pub(crate) fn start_file_verifier(
    incident: Incident,
    deliver: impl Fn(Vec<Record>, SubmitReply) + Send + 'static,
) -> io::Result<SyncSender<(Vec<u8>, SubmitReply)>> {
    let (sender, files) = mpsc::sync_channel::<(Vec<u8>, SubmitReply)>(FILE_QUEUE_CAPACITY);
    spawn_essential_thread("submission", move || {
        for (file, reply) in files {
            match decode_record_file(&file, &incident) {
                Ok(records) => deliver(records, reply),
                Err(error) => _ = reply.try_send(Err(error.to_string())),
            }
        }
    })?;
    Ok(sender)
}

pub(crate) fn describe_store_error(error: io::Error) -> String {
    format!(
        "cannot save the records in the node's state directory: {error}; the node spreads them \
         only while it runs, so submit them to another node too"
    )
}

/// `record` is the description in a [`firemesh_types::FeedEvent::RecordRefused`].
pub(crate) fn describe_conflict(record: &str) -> String {
    format!(
        "the authority has issued {record} twice, so an old or second copy of authority.key was \
         used, which `firemesh authority sync` repairs; the node keeps the first and refuses the \
         second"
    )
}

/// Returns the records to spread, or refuses the whole `file` for an outdated hop key.
///
/// Only the first node can refuse one. Once a node has taken a hop key, every other must follow it,
/// or the mesh would split.
pub(crate) fn select_records<'a>(
    file: &'a [Record],
    held: &RecordSnapshot,
) -> Result<Vec<&'a Record>, String> {
    held.check_hop_keys(file).map_err(|error| {
        format!(
            "{error}, so an old copy of authority.key was used; the node has taken no record; run \
             `firemesh authority sync` against it, and submit the file that results"
        )
    })?;
    // A node that is locked out offers a submission only a few times, so repeats must not dilute it.
    let has_new_hop_key = (file.iter())
        .any(|record| matches!(record, Record::HopKey(chunk) if chunk.epoch > held.hop_key_epoch));
    let is_repeated = |record: &&Record| has_new_hop_key && held.has_retirement(record);
    Ok(file.iter().filter(|record| !is_repeated(record)).collect())
}

/// Refuses a node whose broadcasts its neighbours drop. `certificate` is its newest.
pub(crate) fn check_own_key(
    certificate: &Certificate,
    signing: SigningState,
    state: &NodeState,
) -> Result<(), String> {
    // The previous key signs until the first slot of a scheduled one.
    let own_entry =
        (state.units.get(state.own_unit.to_index())).and_then(|unit| unit.as_ref()?.entry);
    let key = (own_entry.filter(|_| certificate.first_slot > 0))
        .map_or(certificate.key, |entry| entry.key);
    let cause = if state.revoked_epochs.get(&key.unit) >= Some(&key.epoch) {
        "revoked"
    } else if state.marked_keys.contains(&key) {
        "marked as untrusted"
    } else if signing == SigningState::KeyRetired {
        "replaced"
    } else {
        return Ok(());
    };
    Err(describe_key_refusal(cause))
}

/// A hub refuses a retired key without saying why, so a node without neighbours may learn of that
/// only from the file. `key` is its newest.
pub(crate) fn check_own_retirement(
    key: KeyId,
    file: &[Record],
    status: &ProtocolStatus,
) -> Result<(), String> {
    let is_alone = status.heard_relay_count == 0
        && (status.backhaul.as_ref()).is_some_and(|backhaul| backhaul.peers.is_empty());
    let find_cause = |record: &Record| match record {
        Record::Revocation(other) if other.key.unit == key.unit && other.key >= key => {
            Some("revoked")
        }
        Record::Certificate(other) if other.key.unit == key.unit && other.key > key => {
            Some("replaced")
        }
        _ => None,
    };
    match file.iter().find_map(find_cause).filter(|_| is_alone) {
        Some(cause) => Err(describe_key_refusal(cause)),
        None => Ok(()),
    }
}

/// Refuses a node that is outvoted, or hears only units with another time. A node that keeps the
/// mesh's time against its receiver spreads records as usual.
pub(crate) fn check_own_time(status: &ProtocolStatus) -> Result<(), String> {
    let is_refused = matches!(
        status.signing,
        SigningState::WaitingForTime | SigningState::Viewer
    ) || status.heard_relay_count == 0;
    if status.has_peer_time_conflict && is_refused {
        return Err(
            "this node's time differs from its neighbours', so they ignore it; submit the file to another node".to_owned(),
        );
    }
    Ok(())
}

pub(crate) fn describe_key_refusal(cause: &str) -> String {
    format!("this node's key is {cause}, so other nodes ignore it; submit the file to another node")
}

/// Refuses a superseded perimeter, whose submitter expects it to replace the current one.
pub(crate) fn assess_records(
    records: &[Record],
    state: &NodeState,
) -> Result<SubmitReceipt, String> {
    let mut new_record_count = 0;
    for record in records {
        let is_in_effect = match record {
            Record::Certificate(certificate) => {
                let unit = certificate.key.unit;
                matches!(state.units.get(unit.to_index()), Some(Some(_)))
                    && state.newest_epochs.get(&unit).unwrap_or(&0) >= &certificate.key.epoch
            }
            Record::Revocation(revocation) => {
                state.revoked_epochs.get(&revocation.key.unit) >= Some(&revocation.key.epoch)
            }
            Record::HopKey(chunk) => state.status.hop_key_epoch >= chunk.epoch,
            Record::Perimeter(perimeter) => match &state.perimeter {
                Some((version, _)) if *version > perimeter.version => {
                    return Err(format!(
                        "perimeter version {} has no effect, because the node holds version \
                         {version}; to return to it, sign its source file again with \
                         `firemesh authority perimeter --force`",
                        perimeter.version
                    ));
                }
                Some((version, payload)) => {
                    *version == perimeter.version && **payload == *perimeter.payload
                }
                None => false,
            },
        };
        new_record_count += usize::from(!is_in_effect);
    }
    Ok(SubmitReceipt {
        record_count: records.len(),
        new_record_count,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_without_a_peer_refuses_a_file_that_retires_its_key() {
        let mut authority = firemesh_log::Authority::new(&[1; 32], 500);
        let first = (authority.enroll("Post", firemesh_types::UnitKind::Viewer, &[2; 32])).unwrap();
        let key = first.certificate.key;
        let second = authority.rotate(key.unit, 0, &[3; 32]).unwrap().certificate;
        let file = [Record::Certificate(second.clone())];
        let mut status = ProtocolStatus {
            backhaul: Some(Default::default()),
            ..ProtocolStatus::default()
        };
        assert!(
            check_own_retirement(key, &file, &status)
                .unwrap_err()
                .contains("replaced")
        );
        assert_eq!(check_own_retirement(second.key, &file, &status), Ok(()));
        status.heard_relay_count = 1;
        assert_eq!(check_own_retirement(key, &file, &status), Ok(()));
    }

    #[test]
    fn only_relay_refuses_records_only_if_its_peers_have_another_time() {
        for has_peer_time_conflict in [false, true] {
            let status = ProtocolStatus {
                signing: SigningState::Signing,
                heard_relay_count: 0,
                has_time_conflict: true,
                has_peer_time_conflict,
                ..ProtocolStatus::default()
            };
            assert_eq!(check_own_time(&status).is_err(), has_peer_time_conflict);
        }
    }
}
