//! What the node signs for a TAK client: its user's emergency, its chat to command, and its zones.
//!
//! CoT is unauthenticated, so a client can only ask for help, withdraw its own call, answer a
//! message, write to command and mark a hazard. It speaks for the first device that it names, which for
//! ATAK is itself. The users of any other that it passes on are not this unit. A server passes on
//! everyone's events in any order, so it speaks only for the devices in the configuration.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::mpsc::SyncSender;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use firemesh_interop::cot::{
    CHAT_ROOM, ClientEvent, CotChat, CotDrawing, EventContent, EventReader, LEGACY_CHAT_ROOM,
    encode_pong,
};
use firemesh_types::{MessageBody, MessageId, ReceiptState};

use super::chat::{format_reply_code, list_unanswered_messages};
use super::source::EventSource;
use super::zones::convert_drawing;
use crate::clock::read_wall_clock_ms;
use crate::warning::print_warning;

/// A client's position reports would otherwise fill the log.
const LOG_INTERVAL: Duration = Duration::from_secs(600);
const MAX_LOGGED_LINE_COUNT: usize = 64;
/// Two of these, and the rest of an emergency's text, fit in a message.
const MAX_NAME_BYTES: usize = 64;

/// Two connections must not both find an emergency missing.
static SIGNING_LOCK: Mutex<()> = Mutex::new(());

#[derive(Clone, Copy)]
pub(super) enum Peer<'a> {
    Client(IpAddr),
    Server {
        name: &'a str,
        device_uids: &'a [String],
    },
}

pub(super) struct ClientInput<'a> {
    source: &'a EventSource,
    peer: Peer<'a>,
    /// Takes the events that answer the client.
    replies: SyncSender<String>,
    device_uid: Option<String>,
    logged_lines: BTreeSet<String>,
    log_started_at: Instant,
}

impl<'a> ClientInput<'a> {
    pub fn new(source: &'a EventSource, peer: Peer<'a>, replies: SyncSender<String>) -> Self {
        Self {
            source,
            peer,
            replies,
            device_uid: None,
            logged_lines: BTreeSet::new(),
            log_started_at: Instant::now(),
        }
    }

    /// Returns once the client has closed its sending side.
    pub fn read_events(&mut self, mut stream: impl Read) -> io::Result<()> {
        let (mut reader, mut buffer) = (EventReader::default(), [0; 2048]);
        loop {
            let length = match stream.read(&mut buffer) {
                Ok(0) => return Ok(()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            };
            for event in reader.read_events(&buffer[..length]) {
                match event {
                    Ok(event) => self.handle_event(&event),
                    Err(error) => self.log_refusal(shorten_text(&error.to_string())),
                }
            }
        }
    }

    fn handle_event(&mut self, event: &ClientEvent) {
        if matches!(self.peer, Peer::Server { .. }) && !self.is_request(event) {
            return;
        }
        let Err(cause) = self.forward_event(event) else {
            return;
        };
        self.log_refusal(format!(
            "type {:?}: {cause}",
            shorten_text(&event.event_type)
        ));
        let subject = match event.content {
            _ if event.is_node_output || self.is_from_other_device(event) => return,
            EventContent::Emergency { .. } => "emergency",
            EventContent::Cancellation => "cancellation",
            EventContent::Chat { .. } => "message",
            EventContent::Drawing(ref drawing) if drawing.find_kind().is_some() => "zone",
            _ => return,
        };
        let now_ms = read_wall_clock_ms();
        let chat = CotChat {
            id: format!("refusal-{now_ms}"),
            sender: self.source.handle.read_state(|state| state.own_unit),
            sender_callsign: "firemesh".to_owned(),
            text: format!("Your {subject} is NOT confirmed: {cause}."),
        };
        let _ = (self.replies).try_send(self.source.style.encode_chat(&chat, now_ms));
    }

    /// Fails with the reason for which nothing of `event` reaches the mesh.
    fn forward_event(&mut self, event: &ClientEvent) -> Result<(), String> {
        if event.is_node_output || self.source.style.is_own_uid(&event.uid) {
            return Err("it is a node's output".to_owned());
        }
        if self.device_uid.is_none() {
            self.device_uid.clone_from(&event.device_uid);
        }
        let _guard;
        let bodies = match &event.content {
            EventContent::Ping => {
                let _ = self.replies.send(encode_pong(read_wall_clock_ms()));
                return Ok(());
            }
            EventContent::Other => {
                return Err("the mesh takes only emergencies, chat and zones".to_owned());
            }
            _ if matches!((self.peer, &self.source.input_from), (Peer::Client(address), Some(all)) if !all.contains(&address)) =>
            {
                return Err("the client is not in output.cot.input_from".to_owned());
            }
            EventContent::Cancellation if matches!(self.peer, Peer::Server { .. }) => {
                return Err(
                    "a server does not show who has cancelled; cancel on the node's map".to_owned(),
                );
            }
            _ if self.is_from_other_device(event) => {
                let uid = shorten_text(event.device_uid.as_deref().unwrap_or_default());
                let expected = match self.peer {
                    Peer::Client(_) => "the client's own device",
                    Peer::Server { .. } => "in output.cot.tak_server.device_uids",
                };
                return Err(format!("it is from {uid:?}, which is not {expected}"));
            }
            content => {
                _guard = SIGNING_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
                self.convert_content(&event.uid, content)?
            }
        };
        if !bodies.is_empty() {
            (self.source.handle.send_messages(bodies)).map_err(|refusal| refusal.to_string())?;
        }
        Ok(())
    }

    fn is_from_other_device(&self, event: &ClientEvent) -> bool {
        match (self.peer, &event.device_uid) {
            (Peer::Client(_), uid) => uid.is_some() && *uid != self.device_uid,
            (Peer::Server { device_uids, .. }, Some(uid)) => !device_uids.contains(uid),
            // A cancellation names no device.
            (Peer::Server { .. }, None) => event.content != EventContent::Cancellation,
        }
    }

    /// Returns whether a server's `event` may concern this unit, so that its refusal is worth a line.
    fn is_request(&self, event: &ClientEvent) -> bool {
        !event.is_node_output
            && match event.content {
                EventContent::Emergency { .. } => true,
                EventContent::Cancellation => !self.list_beacon_emergencies(&event.uid).is_empty(),
                EventContent::Chat { .. } => !self.is_from_other_device(event),
                EventContent::Drawing(ref drawing) => {
                    drawing.find_kind().is_some() && !self.is_from_other_device(event)
                }
                EventContent::Ping | EventContent::Deletion { .. } | EventContent::Other => false,
            }
    }

    /// Returns the own unit's open emergencies that the beacon `uid` has raised.
    fn list_beacon_emergencies(&self, uid: &str) -> Vec<MessageId> {
        let tag = format_beacon_tag(uid);
        let (own_unit, board) =
            (self.source.handle).read_state(|state| (state.own_unit, state.messages.clone()));
        (board.iter_open_emergencies().map(|shown| &shown.message))
            .filter(|message| message.key.unit == own_unit)
            .filter(|message| (message.body.get_text()).is_some_and(|text| text.ends_with(&tag)))
            .map(|message| message.id)
            .collect()
    }

    /// Returns no message if the mesh has it already.
    fn convert_content(
        &self,
        uid: &str,
        content: &EventContent,
    ) -> Result<Vec<MessageBody>, String> {
        let beacons = self.list_beacon_emergencies(uid);
        match content {
            EventContent::Emergency { .. } if !beacons.is_empty() => Ok(Vec::new()),
            EventContent::Emergency { title, callsign } => {
                let [title, callsign] = [title, callsign].map(|text| shorten_text(text));
                let text = format!("{title} from {callsign} {}", format_beacon_tag(uid));
                Ok(vec![MessageBody::Emergency { text }])
            }
            EventContent::Cancellation if beacons.is_empty() => {
                Err("that beacon has no open emergency".to_owned())
            }
            EventContent::Cancellation => {
                Ok(Vec::from_iter(beacons.into_iter().map(|emergency| {
                    MessageBody::Cancellation {
                        target: emergency,
                        on_behalf_of: None,
                    }
                })))
            }
            EventContent::Chat { room_id, text } => {
                if ![CHAT_ROOM, LEGACY_CHAT_ROOM].contains(&room_id.as_str()) {
                    return Err(format!("only \"{CHAT_ROOM}\" leads to command"));
                }
                Ok(vec![self.convert_chat(text)?])
            }
            EventContent::Drawing(drawing) => self.convert_zone(uid, Some(drawing)),
            EventContent::Deletion { uid } => self.convert_zone(uid, None),
            EventContent::Ping | EventContent::Other => Ok(Vec::new()),
        }
    }

    /// Every user of a server knows a drawing's `uid`, and could move or delete its zone.
    fn convert_zone(
        &self,
        uid: &str,
        drawing: Option<&CotDrawing>,
    ) -> Result<Vec<MessageBody>, String> {
        match self.peer {
            Peer::Client(address) => convert_drawing(self.source, address, uid, drawing),
            Peer::Server { .. } => Err("the node takes zones only on its own port".to_owned()),
        }
    }

    /// An acknowledgement names its message, because another may have come while the user typed.
    fn convert_chat(&self, text: &str) -> Result<MessageBody, String> {
        let lowercase = text.to_lowercase();
        let words = Vec::from_iter(lowercase.trim_end_matches(['.', '!']).split_whitespace());
        let code = match words[..] {
            ["ack"] => "",
            ["ack", code] => code,
            _ => {
                return Ok(MessageBody::Text {
                    text: text.to_owned(),
                });
            }
        };
        let mut ids = self.source.handle.read_state(list_unanswered_messages);
        ids.retain(|&id| format_reply_code(id) == code);
        match ids[..] {
            [message] => Ok(MessageBody::Receipt {
                message,
                state: ReceiptState::Acknowledged,
            }),
            _ => Err("ACK needs the code of one unacknowledged message".to_owned()),
        }
    }

    fn log_refusal(&mut self, cause: String) {
        if self.log_started_at.elapsed() >= LOG_INTERVAL {
            (self.logged_lines, self.log_started_at) = (BTreeSet::new(), Instant::now());
        }
        if self.logged_lines.len() < MAX_LOGGED_LINE_COUNT
            && self.logged_lines.insert(cause.clone())
        {
            let name = match self.peer {
                Peer::Client(address) => address.to_string(),
                Peer::Server { name, .. } => name.to_owned(),
            };
            print_warning(format_args!("CoT from {name} is not forwarded: {cause}"));
        }
    }
}

/// An emergency's text names its beacon, so a cancellation finds it after a restart or a lost disk.
fn format_beacon_tag(uid: &str) -> String {
    format!("(TAK {})", &blake3::hash(uid.as_bytes()).to_hex()[..8])
}

/// An emergency must not fail for its text, so that is cut, and its control characters replaced.
fn shorten_text(text: &str) -> String {
    let text = text.replace(char::is_control, " ");
    text[..text.floor_char_boundary(MAX_NAME_BYTES)].to_owned()
}
