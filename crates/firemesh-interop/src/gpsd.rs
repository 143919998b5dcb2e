//! gpsd's JSON protocol: time-position-velocity (TPV) reports.
//!
//! gpsd reports a 3D fix whenever GGA has an altitude, and drops some datums, so the receiver's
//! own sentences are read too. They can withdraw a height or a fix, and add VTG's velocity,
//! which gpsd reports only beside RMC.
//!
//! Sentences name no device. So once gpsd serves several receivers, each is read on a connection
//! of its own, and the main connection only selects among them.

use std::collections::{BTreeMap, BTreeSet};

use firemesh_types::UnixMs;
use serde::Deserialize;

use crate::datum_confirmation::{REMEDY, describe_unknown_datum};
use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch};
use crate::gpsd_selection::{DeviceFix, DeviceSelector, MAX_RECEIVER_COUNT};
use crate::gpsd_shared_sentences::{SharedSentences, is_same_fix};
use crate::nmea::{DATUM_QUERY, NmeaDecoder};
use crate::time::parse_time;
use crate::velocity::to_ground_velocity_mps;

/// Returns what a client sends after connecting, to receive reports. With `device`, gpsd sends no
/// other receiver's sentences, which could not be told from that one's.
pub fn format_watch_request(device: Option<&str>) -> String {
    const OPTIONS: &str = r#""enable":true,"json":true,"nmea":true"#;
    match device.filter(|device| is_watchable(device)) {
        None => format!("?WATCH={{{OPTIONS}}};\n"),
        Some(device) => {
            let name = serde_json::Value::from(device);
            // gpsd omits its list if it lacks the device.
            format!("?WATCH={{{OPTIONS},\"device\":{name}}};?DEVICES;\n")
        }
    }
}

/// A name with `#` is of a receiver behind another gpsd, and is not one that gpsd can watch.
fn is_watchable(device: &str) -> bool {
    !device.is_empty() && !device.contains('#')
}

/// gpsd also lists sources of time pulses and corrections, and other daemons, whose receivers
/// have names of their own.
fn may_be_receiver(device: &str) -> bool {
    !device.contains("pps")
        && !["ntrip://", "dgpsip://", "gpsd://"]
            .iter()
            .any(|scheme| device.starts_with(scheme))
}

/// gpsd parses the sentences that another gpsd passes on, whichever receiver's they are, and
/// reports them again under that daemon's address.
fn is_other_daemon(device: &str) -> bool {
    device.starts_with("gpsd://") && !device.contains('#')
}

/// gpsd's manual says that time may be wrong until this many consecutive 3D fixes.
const SETTLING_FIX_COUNT: u8 = 3;
/// The `native` field of a device that speaks NMEA.
const NMEA_DRIVER_MODE: u8 = 0;
const MODE_UNKNOWN: u8 = 0;
const MODE_2D: u8 = 2;
const MODE_3D: u8 = 3;
/// GNSS with dead reckoning. Only a binary receiver has it, whose sentences gpsd makes up, and
/// gpsd 3.22 calls that fix "estimated" in them.
const STATUS_SENSOR_FUSION: u8 = 6;
/// Dead reckoning, surveyed or entered by hand, and simulated.
const UNMEASURED_STATUSES: [u8; 3] = [5, 7, 8];
/// gpsd names a receiver's datum and does not convert it. PZ-90 and NAD83, whose code in DTM is
/// NAR, are within about 2 m of WGS 84.
const WGS84_DATUM_NAMES: [&str; 7] = ["WGS84", "WGS 84", "W84", "PE90", "P90", "NAD83", "NAR"];

const LEGACY_ALTITUDE_PROBLEM: &str = "the unit has no height: gpsd before 3.20 does not say whether \
    a binary receiver's is above sea level; upgrade gpsd, or switch the receiver to NMEA";

/// Reads one of gpsd's devices, because the reports of two would mix into one epoch.
#[derive(Debug, Default)]
pub struct GpsdDecoder {
    selector: DeviceSelector,
    /// By device. Sentences that precede any name are those of a receiver with the empty name.
    receivers: BTreeMap<String, Receiver>,
    /// Whether the main connection has carried several receivers.
    is_shared: bool,
    read_device: Option<String>,
    /// Of the receiver that was read last. A new one inherits it, because it may be the same.
    expects_other_datum: bool,
    /// The closed receivers that were last known to use another datum.
    other_datum_devices: BTreeSet<String>,
    /// For the main connection, until they are taken.
    requests: String,
    warning: Option<String>,
}

#[derive(Debug, Default)]
struct Receiver {
    /// From any declaration of another datum until the receiver is known to be on WGS 84.
    expects_other_datum: bool,
    /// Whether its reports arrive on a connection of its own.
    has_own_connection: bool,
    assembler: EpochAssembler,
    consecutive_fix_count: u8,
    last_counted_ms: UnixMs,
    sentences: NmeaDecoder,
    shared_sentences: SharedSentences,
    is_datum_queried: bool,
    /// gpsd passes on its sentences, and does not make them up from a binary protocol.
    speaks_nmea: bool,
    /// The latest epoch whose sentences gave no fix.
    no_fix_time_ms: Option<UnixMs>,
    /// From the latest sky view that has one.
    used_satellite_count: Option<u16>,
    /// Without GSA, gpsd always counts zero.
    has_counted_satellites: bool,
    /// The time and the position of the latest report that has both.
    last_fix: Option<DeviceFix>,
    /// A sentence has withdrawn `last_fix` after its report. It counts for the next epoch instead.
    has_late_withdrawal: bool,
}

impl GpsdDecoder {
    /// Reads only `device` if it is given, and otherwise a receiver that cannot be another unit's.
    pub fn new(device: Option<String>) -> Self {
        Self {
            selector: DeviceSelector::new(device),
            ..Self::default()
        }
    }

    /// Starts a new main connection. What is known of gpsd's devices stays.
    pub fn reset_receiver(&mut self) {
        for device in Vec::from_iter(self.receivers.keys().cloned()) {
            self.remove_receiver(&device);
        }
        self.is_shared = false;
    }

    /// Refuses positions until a datum is declared, as after a reconnection that follows another.
    pub fn await_datum(&mut self) {
        self.expects_other_datum = true;
    }

    /// Returns whether the receiver was last known to use another datum than WGS 84.
    pub fn expects_other_datum(&self) -> bool {
        self.expects_other_datum
    }

    /// Returns the devices that need a connection of their own, for [`Self::decode_device_line`].
    pub fn list_separate_devices(&self) -> impl Iterator<Item = &str> {
        (self.receivers.keys().map(String::as_str))
            .filter(|device| self.is_shared && self.is_separable(device))
    }

    /// Returns the epochs that `line` of the main connection completes. Other classes and malformed
    /// lines are skipped.
    pub fn decode_line(&mut self, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        if line.starts_with(b"$") {
            self.handle_sentence(line);
            return epochs;
        }
        match serde_json::from_slice(line) {
            Ok(Message::Tpv(report)) => self.handle_main_report(&report, &mut epochs),
            Ok(Message::Devices { devices }) => {
                if devices.is_empty() {
                    self.warning = Some("gpsd has no receiver; check its list of devices".into());
                }
                let paths = Vec::from_iter(devices.iter().map(|device| device.path.as_str()));
                self.selector.set_listed_devices(&paths);
                for device in &devices {
                    self.add_listed_device(&device.path, &device.driver);
                }
            }
            Ok(Message::Device {
                path, activated, ..
            }) if activated == 0 => {
                self.selector.deselect_device(&path);
                self.remove_receiver(&path);
            }
            Ok(Message::Device { path, driver, .. }) => self.add_listed_device(&path, &driver),
            Ok(Message::Sky { device, used_count }) => {
                if let Some(receiver) = self.receivers.get_mut(&device)
                    && !receiver.has_own_connection
                {
                    receiver.count_satellites(used_count);
                }
            }
            Err(_) => {}
        }
        epochs
    }

    /// As [`Self::decode_line`], for a connection that watches only `device`.
    pub fn decode_device_line(&mut self, device: &str, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        let Some(receiver) = self.receivers.get_mut(device) else {
            return epochs;
        };
        if line.starts_with(b"$") {
            receiver.handle_sentence(line);
            return epochs;
        }
        match serde_json::from_slice(line) {
            Ok(Message::Tpv(report)) if report.device == device => {
                receiver.has_own_connection = true;
                self.handle_report(&report, &mut epochs);
            }
            Ok(Message::Sky {
                device: source,
                used_count,
            }) if source == device => receiver.count_satellites(used_count),
            _ => {}
        }
        epochs
    }

    /// Takes the end of the connection that watched only `device`.
    pub fn close_device_connection(&mut self, device: &str) {
        if let Some(receiver) = self.receivers.get_mut(device) {
            (receiver.has_own_connection, receiver.sentences) = Default::default();
        }
    }

    /// Returns the current epoch without the report that it still waits for.
    pub fn flush_epoch(&mut self) -> Option<ReceiverEpoch> {
        let receiver = self.receivers.get_mut(self.read_device.as_ref()?)?;
        receiver.assembler.flush_epoch()
    }

    /// Returns what to send on the main connection after the last line.
    pub fn take_requests(&mut self) -> String {
        std::mem::take(&mut self.requests)
    }

    /// Returns what the last line showed to be wrong with the setup.
    pub fn take_warning(&mut self) -> Option<String> {
        self.warning.take().or(self.selector.warning.take())
    }

    /// The main connection already watches only a configured device, if gpsd can.
    fn is_separable(&self, device: &str) -> bool {
        is_watchable(device) && !self.selector.has_configured_device()
    }

    /// Asks each NMEA receiver for its datum. The answer arrives before its time has settled.
    fn add_listed_device(&mut self, device: &str, driver: &Driver) {
        if !may_be_receiver(device) || !self.selector.is_candidate(device) {
            return;
        }
        self.add_receiver(device);
        let Some(receiver) = self.receivers.get_mut(device) else {
            return;
        };
        receiver.speaks_nmea = driver.name.is_some() && driver.native == Some(NMEA_DRIVER_MODE);
        if receiver.speaks_nmea && !std::mem::replace(&mut receiver.is_datum_queried, true) {
            let hex_text = String::from_iter(DATUM_QUERY.iter().map(|byte| format!("{byte:02x}")));
            let options = serde_json::json!({"path": device, "hexdata": hex_text});
            self.requests += &format!("?DEVICE={options};\n");
        }
    }

    fn add_receiver(&mut self, device: &str) {
        if self.receivers.contains_key(device) || self.receivers.len() == MAX_RECEIVER_COUNT {
            return;
        }
        let mut receiver = self.receivers.remove("").unwrap_or_default();
        receiver.expects_other_datum |=
            self.other_datum_devices.remove(device) || self.expects_other_datum;
        self.receivers.insert(device.into(), receiver);
        if !self.is_shared && self.receivers.len() > 1 {
            self.is_shared = true;
            // The newcomer's first sentences may have come before its name.
            for receiver in self.receivers.values_mut() {
                receiver.sentences = NmeaDecoder::default();
            }
        }
    }

    fn remove_receiver(&mut self, device: &str) {
        if (self.receivers.remove(device)).is_some_and(|receiver| receiver.expects_other_datum)
            && self.other_datum_devices.len() < MAX_RECEIVER_COUNT
        {
            self.other_datum_devices.insert(device.into());
        }
    }

    fn handle_sentence(&mut self, line: &[u8]) {
        if !self.is_shared {
            if self.receivers.is_empty() {
                self.add_receiver("");
            }
            for receiver in self.receivers.values_mut() {
                receiver.handle_sentence(line);
                self.expects_other_datum = receiver.expects_other_datum;
            }
            return;
        }
        // Whichever device sent it, it may be about one whose sentences come no other way.
        let mut sentences = NmeaDecoder::default();
        sentences.decode_line(line);
        let degraded_observation = sentences.take_degraded_observation();
        let separate = BTreeSet::from_iter(self.list_separate_devices().map(str::to_owned));
        let receivers = self.receivers.iter_mut();
        for (_, receiver) in receivers.filter(|(device, _)| !separate.contains(*device)) {
            receiver.expects_other_datum |= sentences.has_other_datum();
            if let Some(observation) = degraded_observation {
                receiver.note_late_withdrawal(&observation);
                (receiver.shared_sentences).add_degraded_observation(observation);
            } else if sentences.has_2d_gsa() {
                receiver.shared_sentences.add_2d_gsa();
            }
        }
    }

    fn handle_main_report(&mut self, report: &TpvReport, epochs: &mut Vec<ReceiverEpoch>) {
        if is_other_daemon(&report.device) && !self.selector.is_configured(&report.device) {
            return;
        }
        self.add_receiver(&report.device);
        let Some(receiver) = self.receivers.get(&report.device) else {
            return;
        };
        // A refused receiver still gives the time, so it yields only to one that may give fixes.
        let is_replaceable = receiver.expects_other_datum
            && (self.receivers.values())
                .any(|other| !other.expects_other_datum && other.last_fix.is_some());
        let fix = report
            .get_fix()
            .filter(|_| report.mode == MODE_3D && !is_replaceable);
        self.selector.observe_report(&report.device, fix);
        if !receiver.has_own_connection {
            self.handle_report(report, epochs);
        }
    }

    fn handle_report(&mut self, report: &TpvReport, epochs: &mut Vec<ReceiverEpoch>) {
        let Some(receiver) = self.receivers.get_mut(&report.device) else {
            return;
        };
        let refusal = receiver.update_datum(report);
        let observation = receiver.convert_report(report);
        if !self.selector.is_read(&report.device) {
            return;
        }
        if self.read_device.as_ref() != Some(&report.device) {
            self.read_device = Some(report.device.clone());
            (receiver.assembler, receiver.consecutive_fix_count) = Default::default();
        }
        self.expects_other_datum = receiver.expects_other_datum;
        let height_problem = (report
            .get_legacy_altitude_m()
            .filter(|_| !receiver.speaks_nmea))
        .map(|_| LEGACY_ALTITUDE_PROBLEM.to_owned());
        self.warning = refusal.or(height_problem).or(self.warning.take());
        // gpsd may split an epoch into several reports, and the first may not know the mode yet.
        if let Some((time_ms, observation)) = observation
            && report.mode != MODE_UNKNOWN
            && receiver.update_settling(time_ms, report.mode)
        {
            receiver.assembler.push(observation, epochs);
        }
    }
}

impl Receiver {
    fn handle_sentence(&mut self, line: &[u8]) {
        for ReceiverEpoch { epoch, .. } in self.sentences.decode_line(line) {
            self.no_fix_time_ms = epoch.fix.is_none().then_some(epoch.time_ms);
        }
        self.expects_other_datum |= self.sentences.has_other_datum();
        if let Some(observation) = self.sentences.take_degraded_observation() {
            self.note_late_withdrawal(&observation);
        }
        if let Some(velocity_mps) = self.sentences.take_vtg_velocity_mps() {
            self.assembler.push_untimed_velocity(velocity_mps);
        }
    }

    fn note_late_withdrawal(&mut self, observation: &Observation) {
        self.has_late_withdrawal |=
            observation.is_invalid && is_same_fix(self.last_fix, observation);
    }

    fn count_satellites(&mut self, used_count: Option<u16>) {
        self.used_satellite_count = used_count.or(self.used_satellite_count);
        self.has_counted_satellites |= used_count > Some(0);
    }

    /// Returns why the receiver's positions are refused, if they are.
    fn update_datum(&mut self, report: &TpvReport) -> Option<String> {
        if let Some(datum) = report.datum.as_deref()
            && !WGS84_DATUM_NAMES.contains(&datum)
        {
            self.expects_other_datum = true;
            Some(format!(
                "the receiver's positions are refused: gpsd names their datum {datum:?}; {REMEDY}"
            ))
        } else if self.sentences.has_other_datum() {
            Some(format!(
                "the receiver's positions are refused: its sentences have named another datum, \
                 which gpsd does not convert; {REMEDY}"
            ))
        } else {
            self.expects_other_datum &=
                report.datum.is_none() && !self.sentences.has_declared_datum();
            self.expects_other_datum.then(describe_unknown_datum)
        }
    }

    /// Returns the time of `report`, and what of it the receiver's sentences leave.
    fn convert_report(&mut self, report: &TpvReport) -> Option<(UnixMs, Observation)> {
        let time_ms = parse_time(&report.time).ok()?;
        let mut is_withdrawn = self.no_fix_time_ms == Some(time_ms)
            || self.sentences.has_invalid_sentence(time_ms)
            || self.shared_sentences.is_withdrawn(report.get_fix());
        if let Some(fix) = report.get_fix()
            && (self.last_fix.replace(fix)).is_some_and(|(last_ms, _)| last_ms != time_ms)
        {
            is_withdrawn |= std::mem::take(&mut self.has_late_withdrawal);
        }
        // gpsd 3.22 reports a u-blox receiver's dead reckoning as a 2D fix.
        let is_extrapolated = report.mode == MODE_2D
            && self.has_counted_satellites
            && self.used_satellite_count == Some(0);
        let mut observation = report.to_observation(time_ms);
        if let Some(altitude_m) = report.get_legacy_altitude_m().filter(|_| self.speaks_nmea) {
            (observation.altitude_msl_m, observation.parts[0]) = (Some(altitude_m), true);
        }
        observation.is_invalid |= self.expects_other_datum
            || is_extrapolated
            || is_withdrawn && report.status != Some(STATUS_SENSOR_FUSION);
        observation.is_2d |= (self.sentences.is_height_assumed())
            .unwrap_or(matches!(self.used_satellite_count, Some(1..=3)));
        observation.is_2d |= (self.shared_sentences).update_height_state(time_ms, report.get_fix());
        // gpsd fills in a missing separation from a 5 degree grid, which is metres off.
        if self.sentences.lacks_separation() && observation.altitude_msl_m.is_some() {
            observation.altitude_hae_m = None;
        }
        Some((time_ms, observation))
    }

    /// Returns whether the receiver's time has settled.
    fn update_settling(&mut self, time_ms: UnixMs, mode: u8) -> bool {
        if self.consecutive_fix_count < SETTLING_FIX_COUNT {
            if mode < MODE_2D {
                self.consecutive_fix_count = 0;
            } else if mode == MODE_3D && time_ms != self.last_counted_ms {
                self.consecutive_fix_count += 1;
                self.last_counted_ms = time_ms;
            }
        }
        self.consecutive_fix_count == SETTLING_FIX_COUNT
    }
}

#[derive(Deserialize)]
#[serde(tag = "class")]
enum Message {
    #[serde(rename = "TPV")]
    Tpv(TpvReport),
    /// `activated` is 0 when gpsd closes the device, and otherwise a time.
    #[serde(rename = "DEVICE")]
    Device {
        path: String,
        activated: serde_json::Value,
        #[serde(flatten)]
        driver: Driver,
    },
    #[serde(rename = "SKY")]
    Sky {
        #[serde(default)]
        device: String,
        #[serde(rename = "uSat")]
        used_count: Option<u16>,
    },
    /// Part of the answer to the watch request.
    #[serde(rename = "DEVICES")]
    Devices { devices: Vec<ListedDevice> },
}

#[derive(Deserialize)]
struct ListedDevice {
    #[serde(default)]
    path: String,
    #[serde(flatten)]
    driver: Driver,
}

#[derive(Deserialize)]
struct Driver {
    /// gpsd writes nothing to a device until it has identified one.
    #[serde(rename = "driver")]
    name: Option<String>,
    native: Option<u8>,
}

#[derive(Deserialize)]
struct TpvReport {
    #[serde(default)]
    device: String,
    mode: u8,
    status: Option<u8>,
    #[serde(default)]
    time: String,
    datum: Option<String>,
    lat: Option<f64>,
    lon: Option<f64>,
    #[serde(rename = "altHAE")]
    altitude_hae_m: Option<f64>,
    #[serde(rename = "altMSL")]
    altitude_msl_m: Option<f64>,
    /// All that gpsd before 3.20 reports. It is above sea level in NMEA, and otherwise depends on the driver.
    alt: Option<f64>,
    speed: Option<f64>,
    track: Option<f64>,
    climb: Option<f64>,
}

impl TpvReport {
    fn get_position_deg(&self) -> Option<[f64; 2]> {
        self.lat.zip(self.lon).map(Into::into)
    }

    fn get_legacy_altitude_m(&self) -> Option<f64> {
        let has_defined_altitude = self.altitude_hae_m.or(self.altitude_msl_m).is_some();
        (self.alt).filter(|_| self.mode == MODE_3D && !has_defined_altitude)
    }

    fn get_fix(&self) -> Option<DeviceFix> {
        parse_time(&self.time).ok().zip(self.get_position_deg())
    }

    fn to_observation(&self, time_ms: UnixMs) -> Observation {
        let keep_if_3d = |value: Option<f64>| value.filter(|_| self.mode == MODE_3D);
        let altitude_hae_m = keep_if_3d(self.altitude_hae_m);
        let altitude_msl_m = keep_if_3d(self.altitude_msl_m);
        let ground_velocity_mps =
            (self.speed).and_then(|speed_mps| to_ground_velocity_mps(speed_mps, self.track));
        Observation {
            is_invalid: self.mode < MODE_2D
                || (self.status).is_some_and(|status| UNMEASURED_STATUSES.contains(&status)),
            is_2d: self.mode == MODE_2D,
            position_deg: self.get_position_deg(),
            altitude_msl_m,
            altitude_hae_m,
            ground_velocity_mps,
            climb_mps: keep_if_3d(self.climb),
            may_have_derived_climb: true,
            parts: [
                altitude_hae_m.or(altitude_msl_m).is_some(),
                // Before RMC arrives, gpsd derives a speed without a track from the positions.
                ground_velocity_mps.is_some(),
            ],
            ..Observation::from_time(time_ms)
        }
    }
}
