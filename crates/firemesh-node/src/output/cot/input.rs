//! What the node signs for a TAK client: its user's emergency, its chat to command, and its zones.
//!
//! CoT is unauthenticated, so a client can only ask for help, withdraw its own call, answer a
//! message, write to command and mark a hazard. It speaks for the first device that reports itself,
//! which for ATAK is its own. The users of any other that it passes on are not this unit. A server
//! passes on everyone's events in any order, so it speaks only for the devices in the configuration.
//!
//! Nothing here waits for the disk or for a write, because the next event may be an emergency.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use firemesh_interop::cot::{
    CHAT_ROOM, ClientEvent, CotDrawing, EventContent, EventError, EventReader,
    ForeignStreamDetector, LEGACY_CHAT_ROOM,
};
use firemesh_types::{MessageBody, MessageRefusal, ReceiptState};

use super::chat::find_acknowledged_message;
use super::drawings::sign_drawing;
use super::replies::ReplyQueue;
use super::source::EventSource;
use crate::clock::read_wall_clock_ms;
use crate::warning::print_warning;

/// A client's position reports would otherwise fill the log.
const LOG_INTERVAL: Duration = Duration::from_secs(600);
const MAX_LOGGED_LINE_COUNT: usize = 64;
/// Two of these, and the rest of an emergency's text, fit in a message.
const MAX_NAME_BYTES: usize = 64;
const MAX_SIGNED_CHAT_COUNT: usize = 256;

/// The hashes of the latest signed chats. ATAK sends a chat on each of its connections.
pub(super) type SignedChats = Arc<Mutex<VecDeque<blake3::Hash>>>;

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
    replies: ReplyQueue,
    device_uid: Option<String>,
    /// Until then, `device_uid` is that of the first emergency or chat.
    has_self_report: bool,
    logged_lines: BTreeSet<String>,
    log_started_at: Instant,
}

impl<'a> ClientInput<'a> {
    pub fn new(source: &'a EventSource, peer: Peer<'a>, replies: ReplyQueue) -> Self {
        Self {
            source,
            peer,
            replies,
            device_uid: None,
            has_self_report: false,
            logged_lines: BTreeSet::new(),
            log_started_at: Instant::now(),
        }
    }

    /// Returns once the client has closed its sending side.
    pub fn read_events(&mut self, mut stream: impl Read) -> io::Result<()> {
        let (mut reader, mut buffer) = (EventReader::default(), [0; 2048]);
        let mut detector = ForeignStreamDetector::default();
        // Its user must not learn this first at an emergency.
        if let Some(address) = self.find_unlisted_address() {
            let text = format!(
                "This node takes NO emergency, chat or zone from you, because your address {address} is not in its output.cot.input_from."
            );
            self.replies
                .add_chat(Some(&format!("{} {text}", get_answer_period())), text);
        }
        // A repeat is recognized only once the stored messages are shown.
        self.source.handle.wait_for_protocol();
        loop {
            let length = match stream.read(&mut buffer) {
                Ok(0) => return Ok(()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            };
            if matches!(self.peer, Peer::Client(_)) && detector.is_foreign(&buffer[..length]) {
                self.log_refusal(
                    "the stream is HTTP, TLS or another protocol; expected XML".to_owned(),
                );
                return Err(io::ErrorKind::InvalidData.into());
            }
            for event in reader.read_events(&buffer[..length]) {
                match event {
                    Ok(event) => self.handle_event(&event),
                    Err(error) => self.handle_error(&error),
                }
            }
        }
    }

    /// A server's unreadable event may be anybody's.
    fn handle_error(&mut self, error: &EventError) {
        let cause = shorten_text(&error.to_string());
        if matches!(self.peer, Peer::Client(_)) {
            let text = format!(
                "Something that you sent is NOT confirmed: {cause}. An earlier version of a zone STAYS in effect."
            );
            self.replies.add_chat(None, text);
        }
        self.log_refusal(cause);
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
        let is_answered = match event.content {
            EventContent::Ping | EventContent::SelfReport | EventContent::Other => false,
            EventContent::Drawing(_) if self.is_node_output(event) => event.is_human_entered,
            _ if self.is_node_output(event) => false,
            // All of a server's users would read the answer.
            _ => matches!(self.peer, Peer::Client(_)) || !self.is_from_other_device(event),
        };
        if is_answered {
            self.make_responder(event)(cause);
        }
    }

    /// Returns a function that tells the user why `event` is not confirmed.
    fn make_responder(&self, event: &ClientEvent) -> impl FnOnce(String) + Send + use<> {
        let name = shorten_text(&event.name);
        let (subject, is_repeated) = match &event.content {
            EventContent::Emergency { .. } => ("emergency".to_owned(), false),
            EventContent::Cancellation => ("cancellation".to_owned(), false),
            EventContent::Chat { .. } => ("message".to_owned(), false),
            EventContent::Deletion { .. } => ("deletion".to_owned(), false),
            EventContent::Drawing(drawing) if drawing.find_kind().is_some() => {
                (format!("zone {name:?}"), true)
            }
            _ if name.is_empty() => (
                format!("event of type {}", shorten_text(&event.event_type)),
                true,
            ),
            _ => (format!("item {name:?}"), true),
        };
        let key =
            is_repeated.then(|| format!("{} {}", get_answer_period(), shorten_text(&event.uid)));
        let (replies, is_urgent) = (
            self.replies.clone(),
            matches!(event.content, EventContent::Emergency { .. }),
        );
        move |cause| {
            let text = format!("Your {subject} is NOT confirmed: {cause}.");
            match is_urgent {
                true => replies.add_urgent_chat(text),
                false => replies.add_chat(key.map(|key| key + &text).as_deref(), text),
            }
        }
    }

    /// Fails with the reason for which `event` does not reach the mesh.
    fn forward_event(&mut self, event: &ClientEvent) -> Result<(), String> {
        if self.is_node_output(event) {
            return Err("it is a node's output".to_owned());
        }
        self.identify_device(event);
        let respond = self.make_responder(event);
        let on_store = move |result: Result<(), MessageRefusal>| {
            result.unwrap_or_else(|refusal| respond(refusal.to_string()))
        };
        let beacons = &self.source.beacons;
        match &event.content {
            EventContent::Ping => {
                self.replies.add_pong();
                Ok(())
            }
            EventContent::SelfReport | EventContent::Unsupported | EventContent::Other => {
                Err("the mesh takes only emergency beacons, chat and zones".to_owned())
            }
            _ if self.find_unlisted_address().is_some() => {
                Err("the client is not in output.cot.input_from".to_owned())
            }
            EventContent::Cancellation if matches!(self.peer, Peer::Server { .. }) => {
                Err("a server does not show who has cancelled; cancel on the node's map".to_owned())
            }
            _ if self.is_from_other_device(event) => {
                let uid = shorten_text(event.device_uid.as_deref().unwrap_or_default());
                let expected = match self.peer {
                    Peer::Client(_) => "the client's own device",
                    Peer::Server { .. } => "in output.cot.tak_server.device_uids",
                };
                Err(format!("it is from {uid:?}, which is not {expected}"))
            }
            EventContent::Emergency { title, callsign } => {
                let [title, callsign] = [title, callsign].map(|text| shorten_text(text));
                beacons.raise_emergency(&event.uid, &format!("{title} from {callsign}"), on_store)
            }
            EventContent::Cancellation => beacons.cancel_emergency(&event.uid, on_store),
            EventContent::Chat { room_id, .. }
                if ![CHAT_ROOM, LEGACY_CHAT_ROOM].contains(&room_id.as_str()) =>
            {
                Err(format!("only \"{CHAT_ROOM}\" leads to command"))
            }
            EventContent::Chat { text, .. } => self.sign_chat(&event.uid, text, on_store),
            EventContent::Drawing(drawing) => self.sign_zone(&event.uid, Some(drawing), on_store),
            EventContent::Deletion { uid } => self.sign_zone(uid, None, on_store),
        }
    }

    fn is_node_output(&self, event: &ClientEvent) -> bool {
        event.is_node_output || self.source.style.is_own_uid(&event.uid)
    }

    /// Returns the address of a client that the configuration does not trust.
    fn find_unlisted_address(&self) -> Option<IpAddr> {
        let Peer::Client(address) = self.peer else {
            return None;
        };
        let is_listed = match &self.source.input_from {
            Some(addresses) => addresses.contains(&address),
            None => address.is_loopback() || self.source.safety_zones_from.contains(&address),
        };
        (!is_listed).then_some(address)
    }

    /// A drawing names the device that created it, which need not be the one that sends it.
    fn identify_device(&mut self, event: &ClientEvent) {
        match event.content {
            EventContent::SelfReport if !self.has_self_report => self.has_self_report = true,
            EventContent::Emergency { .. } | EventContent::Chat { .. }
                if self.device_uid.is_none() => {}
            _ => return,
        }
        self.device_uid.clone_from(&event.device_uid);
    }

    fn is_from_other_device(&self, event: &ClientEvent) -> bool {
        match (self.peer, &event.device_uid) {
            (Peer::Client(_), _) if matches!(event.content, EventContent::Drawing(_)) => false,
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
                EventContent::Cancellation => {
                    !self.source.beacons.list_emergencies(&event.uid).is_empty()
                }
                EventContent::Chat { .. } => !self.is_from_other_device(event),
                // A request such as CASEVAC. Other items are meant for the server's users.
                EventContent::Unsupported => {
                    event.event_type.starts_with("b-r-") && !self.is_from_other_device(event)
                }
                EventContent::Drawing(ref drawing) => {
                    drawing.find_kind().is_some() && !self.is_from_other_device(event)
                }
                EventContent::Ping
                | EventContent::Deletion { .. }
                | EventContent::SelfReport
                | EventContent::Other => false,
            }
    }

    /// Every user of a server knows a drawing's `uid`, and could move or delete its zone.
    fn sign_zone(
        &self,
        uid: &str,
        drawing: Option<&CotDrawing>,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<(), String> {
        match self.peer {
            Peer::Client(address) => sign_drawing(self.source, address, uid, drawing, on_store),
            Peer::Server { .. } => Err("the node takes zones only on its own port".to_owned()),
        }
    }

    fn sign_chat(
        &self,
        uid: &str,
        text: &str,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<(), String> {
        let hash = blake3::hash(format!("{uid}\0{text}").as_bytes());
        let mut signed_chats =
            (self.source.signed_chats.lock()).unwrap_or_else(PoisonError::into_inner);
        if !signed_chats.contains(&hash) {
            let bodies = vec![self.convert_chat(text)?];
            (self.source.handle.sign_messages(bodies, on_store))
                .map_err(|refusal| refusal.to_string())?;
            signed_chats.push_front(hash);
            signed_chats.truncate(MAX_SIGNED_CHAT_COUNT);
        }
        Ok(())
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
        Ok(MessageBody::Receipt {
            message: find_acknowledged_message(&self.source.handle, code)?,
            state: ReceiptState::Acknowledged,
        })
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

/// Equal answers within one period are one chat message.
fn get_answer_period() -> i64 {
    read_wall_clock_ms() / LOG_INTERVAL.as_millis() as i64
}

/// An emergency must not fail for its text, so that is cut, and its control characters replaced.
fn shorten_text(text: &str) -> String {
    let text = text.replace(
        |character: char| character.is_control() || matches!(character, '\u{FFFE}' | '\u{FFFF}'),
        " ",
    );
    text[..text.floor_char_boundary(MAX_NAME_BYTES)].to_owned()
}
