//! Alerts, in the form of ATAK's emergency beacons.

use std::fmt::Write;

use firemesh_types::{Fix, Trust, UnitProfile, UnixMs};

use super::{CotStyle, ORIGIN_ELEMENT, UNKNOWN_M, append_point, escape_text, format_event_start};

pub(super) const GEOFENCE_BREACH_TYPE: &str = "b-a-g";
const CUSTOM_ALARM_TYPE: &str = "b-a-o-c";
const DISTRESS_TYPE: &str = "b-a-o-tbl";
pub(super) const CANCELLATION_TYPE: &str = "b-a-o-can";
/// The beacons that a user can switch on in ATAK, with their titles.
pub(super) const EMERGENCY_TYPES: [(&str, &str); 4] = [
    (DISTRESS_TYPE, "911 Alert"),
    ("b-a-o-pan", "Ring The Bell"),
    ("b-a-o-opn", "In Contact"),
    (CUSTOM_ALARM_TYPE, "Custom"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AlarmType {
    /// ATAK's "911 Alert".
    Distress,
    GeofenceBreach,
    Custom,
}

#[derive(Clone, Debug)]
pub struct CotAlert {
    /// Follows the `uid` prefix. ATAK compares `title` and `subject` too, so they must not change
    /// under one `id`.
    pub id: String,
    pub title: &'static str,
    /// The callsigns.
    pub subject: String,
    pub details: String,
    pub alarm_type: AlarmType,
}

impl CotStyle {
    /// Returns the event for an alert at a unit's last `fix`.
    pub fn encode_alert(
        &self,
        alert: &CotAlert,
        profile: &UnitProfile,
        trust: Trust,
        fix: Option<Fix>,
        [now_ms, stale_ms]: [UnixMs; 2],
    ) -> String {
        let event_type = match alert.alarm_type {
            AlarmType::Distress => DISTRESS_TYPE,
            AlarmType::GeofenceBreach => GEOFENCE_BREACH_TYPE,
            AlarmType::Custom => CUSTOM_ALARM_TYPE,
        };
        let mut event = self.format_alert_start(alert, event_type, fix, [now_ms, stale_ms]);
        let [unit_uid, unit_type, title, subject, details] = [
            &self.format_uid(profile.unit),
            &self.format_unit_type(profile.kind, trust),
            alert.title,
            &alert.subject,
            &alert.details,
        ]
        .map(escape_text);
        // ATAK lists the alert only if it has both the link and the emergency's type.
        let _ = write!(
            event,
            "<detail><link uid=\"{unit_uid}\" type=\"{unit_type}\" relation=\"p-p\"/>\
             <contact callsign=\"{title}: {subject}\"/>\
             <emergency type=\"{title}\">{subject}</emergency>\
             <remarks>{details}</remarks><{ORIGIN_ELEMENT}/></detail></event>"
        );
        event
    }

    /// ATAK lists an alert until it gets this, even after the alert's event is stale.
    pub fn encode_cancellation(
        &self,
        alert: &CotAlert,
        fix: Option<Fix>,
        times_ms: [UnixMs; 2],
    ) -> String {
        let event = self.format_alert_start(alert, CANCELLATION_TYPE, fix, times_ms);
        let text = escape_text(&format!("{}: {}", alert.title, alert.subject));
        format!(
            "{event}<detail><emergency cancel=\"true\">{text}</emergency><{ORIGIN_ELEMENT}/></detail></event>"
        )
    }

    fn format_alert_start(
        &self,
        alert: &CotAlert,
        event_type: &str,
        fix: Option<Fix>,
        [now_ms, stale_ms]: [UnixMs; 2],
    ) -> String {
        let uid = self.format_uid(&alert.id);
        let mut event = format_event_start(&uid, event_type, [now_ms, now_ms, stale_ms]);
        match fix.map(|fix| fix.to_gnss_fix()) {
            Some(position) => append_point(
                &mut event,
                position.latitude_deg,
                position.longitude_deg,
                position.altitude_hae_m.unwrap_or(UNKNOWN_M),
            ),
            // The schema requires a point, and this one stands for none, as in a pong.
            None => append_point(&mut event, 0.0, 0.0, UNKNOWN_M),
        }
        event
    }
}
