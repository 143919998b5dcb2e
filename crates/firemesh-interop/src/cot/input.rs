//! The events that a TAK client sends on a stream.

use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

use super::ORIGIN_ELEMENT;
use super::alert::{CANCELLATION_TYPE, EMERGENCY_TYPES};
use super::chat::CHAT_TYPE;
use super::perimeter::DELETION_TYPE;
use super::zone::CotDrawing;

/// An emergency or a chat message has about 1 kB, and a drawing 50 bytes more for each vertex.
pub const MAX_EVENT_BYTES: usize = 16 * 1024;
const START_TAG: &[u8] = b"<event";
const END_TAG: &[u8] = b"</event>";
pub(super) const PING_TYPE: &str = "t-x-c-t";
/// Starts each message of TAK's binary protocol, and no XML text.
const PROTOBUF_MAGIC: u8 = 0xBF;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientEvent {
    pub uid: String,
    pub event_type: String,
    /// The device that it speaks for, if it names one.
    pub device_uid: Option<String>,
    /// A node wrote it, and the client has sent it back or passed it on.
    pub is_node_output: bool,
    pub content: EventContent,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventContent {
    Ping,
    /// `title` is the beacon's kind, such as "911 Alert".
    Emergency {
        title: String,
        callsign: String,
    },
    /// It has the `uid` of its emergency.
    Cancellation,
    Chat {
        room_id: String,
        text: String,
    },
    /// A shape, a route or a marker.
    Drawing(CotDrawing),
    /// Removes the drawing with `uid`.
    Deletion {
        uid: String,
    },
    Other,
}

#[derive(Debug, thiserror::Error)]
pub enum EventError {
    #[error("an event exceeds {MAX_EVENT_BYTES} bytes")]
    TooLong,
    #[error("an event is cut off by the next")]
    Truncated,
    #[error("the client sends TAK's protobuf; expected XML")]
    Protobuf,
    #[error("an event has no start tag with uid and type")]
    MissingStartTag,
    #[error("an event is not UTF-8")]
    Encoding(#[from] std::str::Utf8Error),
    #[error("an event is malformed: {0}")]
    Xml(#[from] quick_xml::Error),
}

/// Divides a client's stream into events, however reads divide it. An error loses only its event.
#[derive(Debug, Default)]
pub struct EventReader {
    /// From the latest start tag on.
    buffer: Vec<u8>,
    /// The rest of an event whose error has been returned is skipped.
    is_skipping: bool,
}

impl EventReader {
    /// Returns the events that the stream's next `bytes` complete.
    pub fn read_events(&mut self, bytes: &[u8]) -> Vec<Result<ClientEvent, EventError>> {
        let mut events = Vec::new();
        for &byte in bytes {
            if self.buffer.is_empty() && byte == PROTOBUF_MAGIC && !self.is_skipping {
                events.push(Err(EventError::Protobuf));
                self.is_skipping = true;
            }
            let is_start = byte.is_ascii_whitespace() && self.buffer.ends_with(START_TAG);
            if is_start {
                if self.buffer.starts_with(START_TAG)
                    && self.buffer.len() > START_TAG.len()
                    && !self.is_skipping
                {
                    events.push(Err(EventError::Truncated));
                }
                self.buffer.drain(..self.buffer.len() - START_TAG.len());
                self.is_skipping = false;
            }
            self.buffer.push(byte);
            if self.buffer.ends_with(END_TAG) {
                if !std::mem::take(&mut self.is_skipping) {
                    events.push(parse_event(&self.buffer));
                }
                self.buffer.clear();
            } else if self.buffer.len() >= MAX_EVENT_BYTES {
                if !std::mem::replace(&mut self.is_skipping, true) {
                    events.push(Err(EventError::TooLong));
                }
                self.buffer.drain(..MAX_EVENT_BYTES - END_TAG.len());
            }
        }
        events
    }
}

/// The attributes and texts in use, of the event and of the children of its `detail`.
#[derive(Default)]
struct EventFields {
    uid: Option<String>,
    event_type: Option<String>,
    parent_uid: Option<String>,
    creator_uid: Option<String>,
    callsign: Option<String>,
    /// Only a device's report of itself has `takv`, or a contact's `endpoint`.
    is_self_report: bool,
    is_node_output: bool,
    emergency_title: Option<String>,
    is_cancelled: bool,
    emergency_text: String,
    room_id: Option<String>,
    remarks: String,
    linked_uid: Option<String>,
    drawing: CotDrawing,
}

fn parse_event(bytes: &[u8]) -> Result<ClientEvent, EventError> {
    let mut reader = Reader::from_str(str::from_utf8(bytes)?);
    reader.config_mut().expand_empty_elements = true;
    let (mut fields, mut path) = (EventFields::default(), Vec::<String>::new());
    loop {
        let mut character_bytes = [0; 4];
        let event = reader.read_event()?;
        let text: &str = match &event {
            Event::Start(start) => {
                path.push(start.name().as_ref().to_owned());
                fields.read_attributes(&path, start)?;
                continue;
            }
            Event::End(_) => {
                path.pop();
                continue;
            }
            Event::Text(text) => text,
            Event::CData(text) => text,
            Event::GeneralRef(reference) => match reference.resolve_char_ref()? {
                Some(character) => character.encode_utf8(&mut character_bytes),
                None => resolve_predefined_entity(reference).unwrap_or(" "),
            },
            Event::Eof => return fields.into_event(),
            _ => continue,
        };
        match get_detail_name(&path) {
            Some("emergency") => fields.emergency_text += text,
            Some("remarks") => fields.remarks += text,
            _ => {}
        }
    }
}

fn get_detail_name(path: &[String]) -> Option<&str> {
    match path {
        [_, parent, name] if parent == "detail" => Some(name),
        _ => None,
    }
}

impl EventFields {
    fn read_attributes(&mut self, path: &[String], start: &BytesStart) -> Result<(), EventError> {
        let get_value = |name: &str| -> Result<Option<String>, quick_xml::Error> {
            let Some(attribute) = start.try_get_attribute(name)? else {
                return Ok(None);
            };
            let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
            Ok(Some(value.into_owned()))
        };
        match get_detail_name(path) {
            None if path == ["event"] => {
                (self.uid, self.event_type) = (get_value("uid")?, get_value("type")?);
            }
            None if path == ["event", "point"] => {
                let point = get_value("lat")?.zip(get_value("lon")?);
                self.drawing.center = point.map(|(lat, lon)| format!("{lat},{lon}"));
            }
            None if path == ["event", "detail", "shape", "ellipse"] => {
                (self.drawing.ellipses).push([get_value("major")?, get_value("minor")?]);
            }
            Some("link") => {
                self.linked_uid = get_value("uid")?;
                self.drawing.points.extend(get_value("point")?);
                if get_value("relation")?.as_deref() == Some("p-p") {
                    self.parent_uid.clone_from(&self.linked_uid);
                }
            }
            Some("creator") => self.creator_uid = get_value("uid")?,
            Some("contact") => {
                self.callsign = get_value("callsign")?;
                self.is_self_report |= get_value("endpoint")?.is_some();
            }
            Some("takv") => self.is_self_report = true,
            Some("emergency") => {
                self.emergency_title = get_value("type")?;
                self.is_cancelled =
                    get_value("cancel")?.is_some_and(|value| value.eq_ignore_ascii_case("true"));
            }
            Some("__chat") => self.room_id = get_value("id")?.or(get_value("chatroom")?),
            Some(ORIGIN_ELEMENT) => self.is_node_output = true,
            _ => {}
        }
        Ok(())
    }

    fn into_event(self) -> Result<ClientEvent, EventError> {
        let (uid, event_type) =
            (self.uid.zip(self.event_type)).ok_or(EventError::MissingStartTag)?;
        let default_title = (EMERGENCY_TYPES.iter())
            .find_map(|&(beacon_type, title)| (beacon_type == event_type).then_some(title));
        let (device_uid, content) = match (event_type.as_str(), default_title) {
            (PING_TYPE, _) => (None, EventContent::Ping),
            (CANCELLATION_TYPE, _) => (None, EventContent::Cancellation),
            (_, Some(_)) if self.is_cancelled => (None, EventContent::Cancellation),
            (_, Some(default_title)) => {
                let content = EventContent::Emergency {
                    title: self.emergency_title.unwrap_or(default_title.to_owned()),
                    callsign: match self.emergency_text.trim() {
                        "" => self.callsign.unwrap_or_default(),
                        callsign => callsign.to_owned(),
                    },
                };
                (self.parent_uid, content)
            }
            (CHAT_TYPE, _) => {
                let content = EventContent::Chat {
                    room_id: self.room_id.unwrap_or_default(),
                    text: self.remarks.trim().replace("\r\n", "\n"),
                };
                (self.parent_uid, content)
            }
            (DELETION_TYPE, _) => {
                let uid = self.linked_uid.unwrap_or_default();
                (None, EventContent::Deletion { uid })
            }
            _ if !self.is_self_report
                && CotDrawing::is_drawing_type(&event_type, self.parent_uid.is_some()) =>
            {
                let drawing = CotDrawing {
                    event_type: event_type.clone(),
                    name: self.callsign.unwrap_or_default(),
                    ..self.drawing
                };
                (
                    self.creator_uid.or(self.parent_uid),
                    EventContent::Drawing(drawing),
                )
            }
            _ => {
                let is_device = self.is_self_report && event_type.starts_with("a-");
                (is_device.then(|| uid.clone()), EventContent::Other)
            }
        };
        Ok(ClientEvent {
            uid,
            event_type,
            device_uid,
            is_node_output: self.is_node_output,
            content,
        })
    }
}
