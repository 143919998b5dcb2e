//! Cursor-on-Target (CoT) 2.0 events, as TAK clients read them.

mod alert;
mod chat;
mod foreign_stream;
mod input;
mod perimeter;
mod zone;

use std::fmt::{Display, Write};

use firemesh_types::{Fix, PictureEntry, Trust, UnitKind, UnitProfile, UnixMs};
use serde::Deserialize;

pub use self::alert::{AlarmType, CotAlert};
pub use self::chat::{CHAT_ROOM, CotChat, LEGACY_CHAT_ROOM};
pub use self::foreign_stream::ForeignStreamDetector;
pub use self::input::{ClientEvent, EventContent, EventError, EventReader, MAX_EVENT_BYTES};
pub use self::zone::CotDrawing;
use crate::adsb::AdsbTrack;
use crate::time::{format_time, try_format_time};
use crate::velocity::to_course_and_speed;
use crate::xml::escape_text;

const XML_DECLARATION: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\" standalone=\"yes\"?>\n";
/// CoT's value for an unknown height or error.
const UNKNOWN_M: f64 = 9_999_999.0;
/// An air track of unknown affiliation.
const ADSB_TYPE: &str = "a-u-A";
/// Marks the events that a node would otherwise take for a user's, if a client sent them back.
const ORIGIN_ELEMENT: &str = "__firemesh";

/// How units appear in a TAK client.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CotStyle {
    /// A unit's `uid` is this, a hyphen and its roster index, which survives key changes.
    pub uid_prefix: String,
    pub crew_type: String,
    pub drone_type: String,
    pub aircraft_type: String,
    pub repeater_type: String,
    pub stale_after_s: u16,
}

impl Default for CotStyle {
    fn default() -> Self {
        Self {
            uid_prefix: "firemesh".into(),
            crew_type: "a-f-G-U-C".into(),
            drone_type: "a-f-A-M-H-Q".into(),
            aircraft_type: "a-f-A-C".into(),
            repeater_type: "a-f-G-I-U-T".into(),
            stale_after_s: 10,
        }
    }
}

impl CotStyle {
    /// Returns the event for `entry`, or `None` if the unit has never had a position.
    /// `age_ms` is the age of the position, if known.
    ///
    /// ATAK times a marker from its arrival, by `stale - start`. So `stale` is tied to the fix, and
    /// equals `start` for any position that must not look current. The label gives the reason.
    pub fn encode_event(
        &self,
        profile: &UnitProfile,
        entry: &PictureEntry,
        age_ms: Option<u64>,
        now_ms: UnixMs,
    ) -> Option<String> {
        let fix = entry.report.fix?;
        let time_ms = age_ms.map_or(fix.time_ms.min(now_ms), |age_ms| {
            now_ms.saturating_sub_unsigned(age_ms)
        });
        let age = age_ms.map_or("?".into(), |age_ms| format!("{}s", age_ms / 1000));
        let expiry_ms = time_ms + i64::from(self.stale_after_s) * 1000;
        let warning = match entry.trust {
            Trust::Untrusted => Some("UNTRUSTED"),
            Trust::Revoked => Some("REVOKED"),
            Trust::Replaced => Some("KEY REPLACED"),
            Trust::Trusted if entry.is_from_before_restart => Some("STALE"),
            Trust::Trusted if !entry.report.has_fix => Some("NO FIX"),
            Trust::Trusted if age_ms.is_none() || expiry_ms <= now_ms => Some("STALE"),
            Trust::Trusted => entry.suspicion.map(|_| "SUSPECT"),
        };
        let (label, stale_ms) = match warning {
            Some(warning) => (format!("{} [{warning} {age}]", profile.callsign), now_ms),
            None => (profile.callsign.clone(), expiry_ms),
        };
        let event_type = self.format_unit_type(profile.kind, entry.trust);
        let uid = self.format_uid(profile.unit);
        let mut event = format_event_start(&uid, &event_type, [time_ms, now_ms, stale_ms]);
        append_position(&mut event, &fix, &label, warning.is_none());
        Some(event)
    }

    /// Returns the event for an aircraft that the unit `reporter` has heard on ADS-B.
    /// Tracks of one address that disagree differ in `rank`, which starts at 0.
    pub fn encode_adsb_track(
        &self,
        track: &AdsbTrack,
        rank: usize,
        reporter: &str,
        now_ms: UnixMs,
    ) -> String {
        let time_ms = now_ms.saturating_sub_unsigned(track.age_ms);
        let stale_ms = now_ms.max(time_ms + i64::from(self.stale_after_s) * 1000);
        let uid = match rank {
            0 => self.format_uid(format_args!("adsb-{}", track.address)),
            _ => self.format_uid(format_args!("adsb-{}-{rank}", track.address)),
        };
        let mut event = format_event_start(&uid, ADSB_TYPE, [time_ms, now_ms, stale_ms]);
        let label = format!("{} [ADS-B via {reporter}]", track.format_name());
        append_position(&mut event, &track.fix, &label, true);
        event
    }

    /// Returns whether `uid` is one that this style gives to events.
    pub fn is_own_uid(&self, uid: &str) -> bool {
        (uid.strip_prefix(&self.uid_prefix)).is_some_and(|suffix| suffix.starts_with('-'))
    }

    fn format_uid(&self, suffix: impl Display) -> String {
        format!("{}-{suffix}", self.uid_prefix)
    }

    fn format_unit_type(&self, kind: UnitKind, trust: Trust) -> String {
        let event_type = match kind {
            UnitKind::Crew | UnitKind::Viewer => &self.crew_type,
            UnitKind::Drone => &self.drone_type,
            UnitKind::Aircraft => &self.aircraft_type,
            UnitKind::Repeater => &self.repeater_type,
        };
        match Vec::from_iter(event_type.splitn(3, '-'))[..] {
            // The affiliation "unknown" changes the symbol's shape as well as its colour.
            ["a", _, dimension] if trust != Trust::Trusted => format!("a-u-{dimension}"),
            _ => event_type.clone(),
        }
    }
}

/// Returns the answer to a ping. Without it ATAK disconnects from an idle stream after 25 s.
pub fn encode_pong(now_ms: UnixMs) -> String {
    encode_control_event("takPong", "t-x-c-t-r", now_ms)
}

/// Returns the event that a server answers with a pong, and passes to no one.
pub fn encode_ping(now_ms: UnixMs) -> String {
    encode_control_event("firemesh-ping", input::PING_TYPE, now_ms)
}

/// Returns a time for a label, such as "01-15 09:00Z".
pub fn format_short_time(time_ms: UnixMs) -> String {
    let time = try_format_time(time_ms).unwrap_or_default();
    format!("{}Z", time.get(5..16).unwrap_or_default().replace('T', " "))
}

/// Of the events in one read, FreeTAKServer keeps only the last that has a declaration.
pub fn strip_declaration(event: &str) -> &str {
    event.strip_prefix(XML_DECLARATION).unwrap_or(event)
}

fn encode_control_event(uid: &str, event_type: &str, now_ms: UnixMs) -> String {
    let mut event = format_event_start(uid, event_type, [now_ms, now_ms, now_ms + 20_000]);
    append_point(&mut event, 0.0, 0.0, UNKNOWN_M);
    event + "</event>"
}

fn format_event_start(uid: &str, event_type: &str, times_ms: [UnixMs; 3]) -> String {
    let [time, start, stale] = times_ms.map(format_time);
    let [uid, event_type] = [uid, event_type].map(escape_text);
    format!(
        "{XML_DECLARATION}<event version=\"2.0\" uid=\"{uid}\" type=\"{event_type}\" how=\"m-g\" \
         time=\"{time}\" start=\"{start}\" stale=\"{stale}\">"
    )
}

fn append_position(event: &mut String, fix: &Fix, label: &str, is_current: bool) {
    let position = fix.to_gnss_fix();
    let altitude_m = position.altitude_hae_m.unwrap_or(UNKNOWN_M);
    append_point(
        event,
        position.latitude_deg,
        position.longitude_deg,
        altitude_m,
    );
    let _ = write!(
        event,
        "<detail><contact callsign=\"{}\"/>",
        escape_text(label)
    );
    // ATAK keeps a marker's course and speed until an event has others. The schema requires both,
    // so unknown ones are zero with an unknown error.
    let velocity_mps = position.ground_velocity_mps.filter(|_| is_current);
    let (course_centidegrees, speed_mps) = to_course_and_speed(velocity_mps.unwrap_or_default());
    let course_deg = f64::from(course_centidegrees) / 100.0;
    let _ = write!(
        event,
        "<track course=\"{course_deg:.2}\" speed=\"{speed_mps:.2}\""
    );
    if velocity_mps.is_none() {
        let _ = write!(
            event,
            " eCourse=\"{UNKNOWN_M:.1}\" eSpeed=\"{UNKNOWN_M:.1}\""
        );
    }
    // Stream readers split on the closing tag, so nothing may follow it.
    event.push_str("/></detail></event>");
}

fn append_point(event: &mut String, latitude_deg: f64, longitude_deg: f64, altitude_hae_m: f64) {
    let _ = write!(
        event,
        "<point lat=\"{latitude_deg:.5}\" lon=\"{longitude_deg:.5}\" hae=\"{altitude_hae_m:.1}\" \
         ce=\"{UNKNOWN_M:.1}\" le=\"{UNKNOWN_M:.1}\"/>"
    );
}
