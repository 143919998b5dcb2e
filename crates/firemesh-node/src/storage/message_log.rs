//! The messages that the node has shown, as signed. They share the alert log's files and their limits.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use firemesh_log::SignedMessage;
use firemesh_replica::directory::Directory;
use firemesh_replica::messages::decode_log_entries;
use firemesh_types::{Message, UnixMs};
use serde::{Deserialize, Serialize};

use super::{ignore_not_found, list_archive_files, visit_log_lines};

/// Every line of a message starts with it, and no line of an alert.
const LINE_PREFIX: &[u8] = br#"{"message":"#;

#[derive(Serialize, Deserialize)]
struct Line {
    /// The signed bytes, in hexadecimal.
    message: String,
    time_ms: Option<UnixMs>,
    /// It is from a peer's history, and the node may never have shown it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_filled: bool,
}

/// An archive file's number, and an offset in it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogPosition(u64, usize);

impl Line {
    fn encode(bytes: &[u8], time_ms: Option<UnixMs>, is_filled: bool) -> Vec<u8> {
        let line = Self {
            message: hex::encode(bytes),
            time_ms,
            is_filled,
        };
        let mut bytes = serde_json::to_vec(&line).expect("a line serializes to a Vec");
        bytes.push(b'\n');
        bytes
    }

    /// Also returns the signed bytes.
    fn decode(line: &[u8]) -> Option<(Self, Vec<u8>)> {
        let line: Self = serde_json::from_slice(line).ok()?;
        let bytes = hex::decode(&line.message).ok()?;
        Some((line, bytes))
    }
}

#[derive(Default)]
pub struct LoggedMessages {
    /// Oldest first, each with the time at which the node first showed it, if it did.
    pub messages: Vec<(Option<UnixMs>, Message)>,
    /// Lines that are damaged, or whose signature does not verify under a known key.
    pub invalid_count: usize,
}

pub(crate) fn is_message_line(line: &[u8]) -> bool {
    line.starts_with(LINE_PREFIX)
}

/// Converts what the protocol appends to [`firemesh_proto::StateFile::MessageLog`].
pub(crate) fn encode_message_lines(entries: &[u8]) -> Vec<u8> {
    let entries = decode_log_entries(entries);
    Vec::from_iter(entries.flat_map(|(time_ms, bytes)| Line::encode(bytes, time_ms, false)))
}

pub(crate) fn encode_filled_message_line(bytes: &[u8]) -> Vec<u8> {
    Line::encode(bytes, None, true)
}

/// Returns the unverified messages of the next part of the log, and whether more may follow.
pub(crate) fn read_signed_messages(
    state_directory: &Path,
    position: &mut LogPosition,
) -> io::Result<(Vec<Vec<u8>>, bool)> {
    const MAX_PART_BYTES: usize = 256 << 10;
    let mut files = list_archive_files(state_directory)?;
    files.retain(|file| file.first_slot.is_none() && file.number >= position.0);
    let Some(file) = files.first() else {
        return Ok((Vec::new(), false));
    };
    if file.number != position.0 {
        *position = LogPosition(file.number, 0);
    }
    let bytes = ignore_not_found(fs::read(state_directory.join(file.to_string())))?;
    let rest = bytes.get(position.1..).unwrap_or_default();
    let (mut messages, end_offset) = (Vec::new(), position.1.saturating_add(MAX_PART_BYTES));
    // The last line may be half written.
    for line in (rest.split_inclusive(|&byte| byte == b'\n')).filter(|line| line.ends_with(b"\n")) {
        if position.1 > end_offset {
            return Ok((messages, true));
        }
        position.1 += line.len();
        let decoded = is_message_line(line).then(|| Line::decode(line)).flatten();
        messages.extend(decoded.map(|(_, bytes)| bytes));
    }
    if let Some(next_file) = files.get(1) {
        *position = LogPosition(next_file.number, 0);
    }
    Ok((messages, files.len() > 1))
}

/// Also returns whether the message is from a peer's history.
pub(crate) fn verify_message_line(
    line: &[u8],
    directory: &Directory,
) -> Option<(bool, (Option<UnixMs>, Message))> {
    let (line, bytes) = Line::decode(line)?;
    let signed = SignedMessage::verify(&bytes, &|key| directory.get_certificate(key)).ok()?;
    Some((line.is_filled, (line.time_ms, signed.get_message().clone())))
}

/// Verifies each message again, and leaves out the repeats of later boots and successor keys.
/// A correction of a message's dates is no repeat.
pub(crate) fn read_message_log(
    state_directory: &Path,
    directory: &Directory,
) -> io::Result<LoggedMessages> {
    let (mut log, mut ids) = (LoggedMessages::default(), BTreeSet::new());
    let (mut shown, mut filled) = (Vec::new(), Vec::new());
    visit_log_lines(state_directory, |line| {
        match is_message_line(line).then(|| verify_message_line(line, directory)) {
            Some(Some((true, entry))) => filled.push(entry),
            Some(Some((_, entry))) if ids.insert((entry.1.id, entry.1.time_ms)) => {
                shown.push(entry)
            }
            Some(None) => log.invalid_count += 1,
            _ => {}
        }
    })?;
    filled.retain(|(_, message)| ids.insert((message.id, message.time_ms)));
    filled.sort_by_key(|(_, message)| message.time_ms);
    // The shown ones keep the log's order, which no wrong clock changes.
    let mut filled = filled.into_iter().peekable();
    for entry in shown {
        let time_ms = entry.1.time_ms.or(entry.0);
        let take_earlier = || filled.next_if(|(_, message)| message.time_ms < time_ms);
        log.messages.extend(std::iter::from_fn(take_earlier));
        log.messages.push(entry);
    }
    log.messages.extend(filled);
    Ok(log)
}
