//! Alerts in words, for the terminal and for TAK clients.

use firemesh_types::Trust;

use super::{Alert, AlertKind, EmergencyDetails, IncompleteReason, Measurements};

impl AlertKind {
    pub fn get_title(self) -> &'static str {
        match self {
            Self::InsideBurnedGround => "Inside burned ground",
            Self::InsideDropZone => "Inside drop zone",
            Self::InsideNoFlyZone => "Inside no-fly zone",
            Self::Emergency => "Emergency",
            Self::AircraftConflict => "Aircraft conflict",
            Self::DroneConflict => "Drone conflict",
            Self::Untrusted => "Untrusted",
            Self::Overdue => "Overdue",
            Self::NearBurnedGround => "Near burned ground",
        }
    }
}

impl IncompleteReason {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::NoTime => "the node has no GNSS time",
            Self::NoContact => "the node hears no other unit",
            Self::Unheard => "other units do not receive this unit's position",
            Self::CatchingUp => "the node is catching up",
            Self::UnreadablePerimeter => "the node cannot read its perimeter",
        }
    }
}

impl EmergencyDetails {
    fn describe_state(&self) -> String {
        let callsigns = self.acknowledged_by.join(", ");
        let answer = match self
            .acknowledgement_count
            .saturating_sub(self.acknowledged_by.len())
        {
            _ if callsigns.is_empty() => "not acknowledged".to_owned(),
            0 => format!("acknowledged by {callsigns}"),
            other_count => format!("acknowledged by {callsigns} and {other_count} more"),
        };
        match self.text.as_str() {
            "" => answer,
            text => format!("\"{text}\", {answer}"),
        }
    }
}

impl Alert {
    /// Returns the measurements, followed by each reason to doubt them.
    pub fn describe_details(&self) -> String {
        let measurements = match self.measurements {
            Some(Measurements::Approach {
                time_to_closest_s,
                horizontal_m,
                vertical_m,
            }) => {
                let distance_m = horizontal_m.hypot(vertical_m.unwrap_or(0.0)).floor();
                format!("{distance_m} m apart in {time_to_closest_s} s")
            }
            Some(Measurements::Edge {
                distance_m,
                bearing_deg,
            }) => format!("edge {distance_m} m away at {bearing_deg:03} deg true"),
            Some(Measurements::Age { age_ms }) => {
                format!("no position for {} s", age_ms.div_ceil(1000))
            }
            None => (self.emergency.as_deref()).map_or(
                "signed conflicting updates".to_owned(),
                EmergencyDetails::describe_state,
            ),
        };
        let measurements = match &self.adsb_aircraft {
            Some(aircraft) => {
                let name =
                    (aircraft.callsign.clone()).unwrap_or_else(|| aircraft.address.to_string());
                let source = (aircraft.reporter.as_ref())
                    .map_or_else(String::new, |callsign| format!(" via {callsign}"));
                format!("{name} (ADS-B{source}, unverified), {measurements}")
            }
            None => measurements,
        };
        let measurements = match self.zone.as_ref().filter(|zone| !zone.name.is_empty()) {
            Some(zone) => format!("\"{}\", {measurements}", zone.name),
            None => measurements,
        };
        let is_untrusted = self.trust == Trust::Untrusted && self.kind != AlertKind::Untrusted;
        let flags = [
            (is_untrusted, ", untrusted"),
            (self.trust == Trust::Revoked, ", revoked"),
            (self.trust == Trust::Replaced, ", key replaced"),
            (
                self.is_from_retired_key_report,
                ", unconfirmed report under the retired key",
            ),
            (self.is_from_before_restart, ", from before the restart"),
            (self.is_clearing, ", clearing"),
        ];
        let flags = flags.into_iter().filter(|(is_set, _)| *is_set);
        flags.fold(measurements, |text, (_, flag)| text + flag)
    }
}
