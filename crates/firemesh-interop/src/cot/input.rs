//! The events that a TAK client sends on a stream.

use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

use super::ORIGIN_ELEMENT;
use super::alert::{CANCELLATION_TYPE, EMERGENCY_TYPES, GEOFENCE_BREACH_TYPE};
use super::chat::CHAT_TYPE;
use super::perimeter::DELETION_TYPE;
use super::zone::CotDrawing;
use crate::zone::recognize_zone_kind;

/// An emergency or a chat message has about 1 kB, a drawing 50 bytes more for each vertex, and a
/// route 140.
pub const MAX_EVENT_BYTES: usize = 128 * 1024;
/// What a reader keeps allocated between events.
const IDLE_BUFFER_BYTES: usize = 4096;
/// Ends the `uid` of each beacon that a user of ATAK switches on.
const BEACON_UID_SUFFIX: &str = "-9-1-1";
/// Control messages, chat receipts and the receipts of file transfers.
const AUTOMATIC_TYPE_PREFIXES: [&str; 3] = ["t-x-", "b-t-f-", "b-f-t-a"];
const START_TAG: &[u8] = b"<event";
const END_TAG: &[u8] = b"</event>";
pub(super) const PING_TYPE: &str = "t-x-c-t";
/// Starts each message of TAK's binary protocol, and no XML text.
pub(super) const PROTOBUF_MAGIC: u8 = 0xBF;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientEvent {
    pub uid: String,
    pub event_type: String,
    /// The device that it speaks for, if it names one.
    pub device_uid: Option<String>,
    /// The label that the user sees. May be empty.
    pub name: String,
    /// Its `how` says that a person has entered or edited it.
    pub is_human_entered: bool,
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
    /// A device's report of itself.
    SelfReport,
    /// Something else that a person may have made, such as a CASEVAC request.
    Unsupported,
    /// A track, a receipt or a control message.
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

/// Divides a client's stream into events, however reads divide it. An error loses only its event,
/// and no emergency whose start tag is intact.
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
                    events.push(recover_emergency(&self.buffer, EventError::Truncated));
                }
                self.buffer.drain(..self.buffer.len() - START_TAG.len());
                self.is_skipping = false;
            }
            self.buffer.push(byte);
            if self.buffer.ends_with(END_TAG) {
                if !std::mem::take(&mut self.is_skipping) {
                    let result = parse_event(&self.buffer);
                    events.push(result.or_else(|error| recover_emergency(&self.buffer, error)));
                }
                self.buffer.clear();
                self.buffer.shrink_to(IDLE_BUFFER_BYTES);
            } else if self.buffer.len() >= MAX_EVENT_BYTES {
                if !std::mem::replace(&mut self.is_skipping, true) {
                    events.push(recover_emergency(&self.buffer, EventError::TooLong));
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
    is_human_entered: bool,
    parent_uid: Option<String>,
    creator_uid: Option<String>,
    callsign: Option<String>,
    /// Only a device's report of itself has `takv`, or a contact's `endpoint`.
    is_self_report: bool,
    is_node_output: bool,
    has_emergency_detail: bool,
    emergency_title: Option<String>,
    is_cancelled: bool,
    emergency_text: String,
    room_id: Option<String>,
    remarks: String,
    linked_uid: Option<String>,
    drawing: CotDrawing,
}

fn parse_event(bytes: &[u8]) -> Result<ClientEvent, EventError> {
    let mut fields = EventFields::default();
    read_fields(str::from_utf8(bytes)?, &mut fields)?;
    fields.into_event()
}

/// Returns the emergency that the fields before the defect of `bytes` describe, or else `error`.
fn recover_emergency(bytes: &[u8], error: EventError) -> Result<ClientEvent, EventError> {
    let mut fields = EventFields::default();
    let _ = read_fields(&String::from_utf8_lossy(bytes), &mut fields);
    (fields.into_event().ok())
        .filter(|event| matches!(event.content, EventContent::Emergency { .. }))
        .ok_or(error)
}

fn read_fields(text: &str, fields: &mut EventFields) -> Result<(), EventError> {
    let mut reader = Reader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    let mut path = Vec::<String>::new();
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
            Event::Eof => return Ok(()),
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
            Ok(Some(value.into_owned()).filter(|value| !value.is_empty()))
        };
        let get_point = || -> Result<String, quick_xml::Error> {
            let (lat, lon) = (get_value("lat")?.zip(get_value("lon")?)).unwrap_or_default();
            Ok(format!("{lat},{lon}"))
        };
        match get_detail_name(path) {
            None if path == ["event"] => {
                (self.uid, self.event_type) = (get_value("uid")?, get_value("type")?);
                self.is_human_entered = get_value("how")?.is_some_and(|how| how.starts_with('h'));
            }
            None if path == ["event", "point"] => self.drawing.center = Some(get_point()?),
            None if path == ["event", "detail", "shape", "polyline"] => {
                let is_open = matches!(get_value("closed")?.as_deref(), Some("false" | "0"));
                self.drawing.polylines.push((Vec::new(), !is_open));
            }
            None if path == ["event", "detail", "shape", "polyline", "vertex"] => {
                if let Some((points, _)) = self.drawing.polylines.last_mut() {
                    points.push(get_point()?);
                }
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
                self.has_emergency_detail = true;
                self.is_cancelled =
                    get_value("cancel")?.is_some_and(|value| value.eq_ignore_ascii_case("true"));
                self.emergency_title = get_value("type")?;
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
        // ATAK lists every `b-a` event with an emergency detail. It raises a geofence breach by
        // itself, unless its user has chosen that kind of beacon.
        let is_beacon = match event_type.starts_with(GEOFENCE_BREACH_TYPE) {
            true => uid.ends_with(BEACON_UID_SUFFIX),
            false => {
                event_type.starts_with("b-a-o")
                    || event_type.starts_with("b-a") && self.has_emergency_detail
            }
        };
        let is_placed = self.parent_uid.is_some() || self.creator_uid.is_some();
        let name = self.callsign.unwrap_or_default();
        let (device_uid, content) = match event_type.as_str() {
            PING_TYPE => (None, EventContent::Ping),
            _ if is_beacon && (self.is_cancelled || event_type.starts_with(CANCELLATION_TYPE)) => {
                (None, EventContent::Cancellation)
            }
            _ if is_beacon => {
                let default_title = (EMERGENCY_TYPES.iter())
                    .find(|(beacon_type, _)| *beacon_type == event_type)
                    .map_or("Alert", |(_, title)| title);
                let content = EventContent::Emergency {
                    title: self.emergency_title.unwrap_or(default_title.to_owned()),
                    callsign: match self.emergency_text.trim() {
                        "" => name.clone(),
                        callsign => callsign.to_owned(),
                    },
                };
                (self.parent_uid, content)
            }
            CHAT_TYPE => {
                let content = EventContent::Chat {
                    room_id: self.room_id.unwrap_or_default(),
                    text: self.remarks.trim().replace("\r\n", "\n"),
                };
                (self.parent_uid, content)
            }
            DELETION_TYPE => {
                let uid = self.linked_uid.unwrap_or_default();
                (None, EventContent::Deletion { uid })
            }
            _ if self.is_self_report && event_type.starts_with("a-") => {
                (Some(uid.clone()), EventContent::SelfReport)
            }
            _ if CotDrawing::is_drawing_type(&event_type, is_placed)
                || self.is_human_entered
                    && event_type.starts_with("a-")
                    && recognize_zone_kind(&name).is_some() =>
            {
                let drawing = CotDrawing {
                    event_type: event_type.clone(),
                    name: name.clone(),
                    ..self.drawing
                };
                (
                    self.creator_uid.or(self.parent_uid),
                    EventContent::Drawing(drawing),
                )
            }
            _ if event_type.starts_with("a-") && !self.is_human_entered
                || (AUTOMATIC_TYPE_PREFIXES.iter())
                    .any(|prefix| event_type.starts_with(prefix)) =>
            {
                (None, EventContent::Other)
            }
            _ => (
                self.creator_uid.or(self.parent_uid),
                EventContent::Unsupported,
            ),
        };
        Ok(ClientEvent {
            uid,
            event_type,
            device_uid,
            name,
            is_human_entered: self.is_human_entered,
            is_node_output: self.is_node_output,
            content,
        })
    }
}
