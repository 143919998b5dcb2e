//! Messages, in the form of ATAK's GeoChat.

use std::fmt::Write;

use firemesh_types::{UnitId, UnixMs};

use super::{
    CotStyle, ORIGIN_ELEMENT, UNKNOWN_M, append_point, escape_text, format_event_start, format_time,
};

pub(super) const CHAT_TYPE: &str = "b-t-f";
/// The room that every client has, and that needs no contact.
pub const CHAT_ROOM: &str = "All Chat Rooms";
/// Its name in clients before ATAK 4.
pub const LEGACY_CHAT_ROOM: &str = "All Streaming";
/// As in ATAK's own messages.
const VALIDITY_MS: i64 = 24 * 3_600_000;

#[derive(Clone, Debug)]
pub struct CotChat {
    /// A client keeps one message for each.
    pub id: String,
    pub sender: UnitId,
    pub sender_callsign: String,
    pub text: String,
}

impl CotStyle {
    pub fn encode_chat(&self, chat: &CotChat, now_ms: UnixMs) -> String {
        let (sender_uid, id) = (self.format_uid(chat.sender), self.format_uid(&chat.id));
        let uid = format!("GeoChat.{sender_uid}.{CHAT_ROOM}.{id}");
        let mut event = format_event_start(&uid, CHAT_TYPE, [now_ms, now_ms, now_ms + VALIDITY_MS]);
        append_point(&mut event, 0.0, 0.0, UNKNOWN_M);
        let [sender_uid, id, callsign, text] =
            [&sender_uid, &id, &chat.sender_callsign, &chat.text].map(|text| escape_text(text));
        let time = format_time(now_ms);
        // Without `parent`, ATAK takes the room for a user's group.
        let _ = write!(
            event,
            "<detail><__chat id=\"{CHAT_ROOM}\" chatroom=\"{CHAT_ROOM}\" messageId=\"{id}\" \
             senderCallsign=\"{callsign}\" parent=\"RootContactGroup\" groupOwner=\"false\">\
             <chatgrp id=\"{CHAT_ROOM}\" uid0=\"{sender_uid}\" uid1=\"{CHAT_ROOM}\"/></__chat>\
             <link uid=\"{sender_uid}\" type=\"a-f\" relation=\"p-p\"/>\
             <remarks source=\"BAO.F.ATAK.{sender_uid}\" to=\"{CHAT_ROOM}\" time=\"{time}\">{text}</remarks>\
             <{ORIGIN_ELEMENT}/></detail></event>"
        );
        event
    }
}
