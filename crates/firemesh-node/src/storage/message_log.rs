//! The messages that the node has shown, as signed. They share the alert log's files and their limits.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use firemesh_log::SignedMessage;
use firemesh_replica::directory::Directory;
use firemesh_replica::messages::decode_log_entries;
use firemesh_types::{Message, UnixMs};
use serde::{Deserialize, Serialize};

use super::visit_log_lines;

/// Every line of a message starts with it, and no line of an alert.
const LINE_PREFIX: &[u8] = br#"{"message":"#;

#[derive(Serialize, Deserialize)]
struct Line {
    /// The signed bytes, in hexadecimal.
    message: String,
    time_ms: Option<UnixMs>,
}

#[derive(Default)]
pub struct LoggedMessages {
    /// Oldest first, each with the time at which the node first showed it.
    pub messages: Vec<(Option<UnixMs>, Message)>,
    /// Lines that are damaged, or whose signature does not verify under a known key.
    pub invalid_count: usize,
}

pub(crate) fn is_message_line(line: &[u8]) -> bool {
    line.starts_with(LINE_PREFIX)
}

/// Converts what the protocol appends to [`firemesh_proto::StateFile::MessageLog`].
pub(crate) fn encode_message_lines(entries: &[u8]) -> Vec<u8> {
    let mut lines = Vec::new();
    for (time_ms, bytes) in decode_log_entries(entries) {
        let message = hex::encode(bytes);
        serde_json::to_writer(&mut lines, &Line { message, time_ms })
            .expect("a line serializes to a Vec");
        lines.push(b'\n');
    }
    lines
}

/// Verifies each message again, and leaves out the repeats of later boots and successor keys.
pub(crate) fn read_message_log(
    state_directory: &Path,
    directory: &Directory,
) -> io::Result<LoggedMessages> {
    let (mut log, mut ids) = (LoggedMessages::default(), BTreeSet::new());
    let verify_line = |line: &[u8]| {
        let line: Line = serde_json::from_slice(line).ok()?;
        let resolve = |key| directory.get_certificate(key);
        let signed = SignedMessage::verify(&hex::decode(line.message).ok()?, &resolve).ok()?;
        Some((line.time_ms, signed.get_message().clone()))
    };
    visit_log_lines(state_directory, |line| {
        match is_message_line(line).then(|| verify_line(line)) {
            Some(Some(entry)) if ids.insert(entry.1.id) => log.messages.push(entry),
            Some(None) => log.invalid_count += 1,
            _ => {}
        }
    })?;
    Ok(log)
}
