//! Which of gpsd's receivers is the unit's own. gpsd may also serve other hosts' receivers.

use firemesh_types::UnixMs;

use crate::epoch::compute_distance_m;

/// Another receiver takes over after this long with 3D fixes while the selected one has none.
const FAILOVER_DELAY_MS: i64 = 3000;
/// Two receivers on one unit are at most this far apart, plus the way between their two fixes.
const MAX_RECEIVER_DISTANCE_M: f64 = 100.0;
const MAX_SPEED_MPS: f64 = 50.0;

/// The time, and the latitude and longitude, of a 3D fix.
pub(crate) type DeviceFix = (UnixMs, [f64; 2]);

#[derive(Debug, Default)]
pub(crate) struct DeviceSelector {
    configured_device: Option<String>,
    selected_device: Option<String>,
    /// The first receiver that gpsd named.
    first_device: Option<String>,
    has_several_devices: bool,
    /// Other receivers' fixes since the selected one's latest: the first time, and the last fix.
    other_fixes: Option<(UnixMs, DeviceFix)>,
    /// Lasts until two receivers agree again, because the one that remains may be the wrong one.
    is_contradicted: bool,
    pub warning: Option<String>,
}

impl DeviceSelector {
    pub fn new(configured_device: Option<String>) -> Self {
        Self {
            configured_device,
            ..Self::default()
        }
    }

    /// Takes a device of gpsd's list, which also holds sources of corrections and of time pulses.
    pub fn add_listed_device(&mut self, device: &str) {
        if !is_remote(device) && !device.contains("pps") {
            self.add_receiver(device);
        }
    }

    fn add_receiver(&mut self, device: &str) {
        self.has_several_devices |=
            self.first_device.get_or_insert_with(|| device.into()) != device;
    }

    /// Takes each report, and returns whether it is certain to be from the unit's own receiver.
    pub fn accept_report(&mut self, device: &str, fix: Option<DeviceFix>) -> bool {
        if let Some(configured) = &self.configured_device {
            if device == configured {
                self.selected_device = Some(device.into());
            } else if fix.is_some() && self.selected_device.is_none() {
                self.warning = Some(format!(
                    "gpsd has a fix from {device:?}, and none from device = {configured:?}"
                ));
            }
            return device == configured;
        }
        self.add_receiver(device);
        (self.selected_device).take_if(|selected| self.has_several_devices && is_remote(selected));
        if self.has_several_devices && is_remote(device) {
            self.warn_of_several_devices(&format!("{device:?} is on the network, and is ignored"));
            return false;
        }
        if let Some(fix) = fix {
            self.observe_fix(device, fix);
        }
        if self.is_contradicted {
            self.warn_of_several_devices("their positions disagree, so none is read");
        }
        self.selected_device.as_deref() == Some(device) && !self.is_contradicted
    }

    fn observe_fix(&mut self, device: &str, fix @ (time_ms, position_deg): DeviceFix) {
        let selected = self.selected_device.get_or_insert_with(|| device.into());
        if selected == device {
            if let Some((_, (other_ms, other_position_deg))) = self.other_fixes.take() {
                let interval_s = (time_ms - other_ms).abs().min(FAILOVER_DELAY_MS) as f64 / 1000.0;
                self.is_contradicted = compute_distance_m(position_deg, other_position_deg)
                    > MAX_RECEIVER_DISTANCE_M + MAX_SPEED_MPS * interval_s;
            }
            return;
        }
        let first_ms = self.other_fixes.map_or(time_ms, |(first_ms, _)| first_ms);
        if time_ms - first_ms >= FAILOVER_DELAY_MS {
            (self.selected_device, self.other_fixes) = (Some(device.into()), None);
        } else {
            self.other_fixes = Some((first_ms, fix));
        }
    }

    fn warn_of_several_devices(&mut self, effect: &str) {
        self.warning = Some(format!(
            "gpsd serves several receivers: {effect}; set device in [position.gpsd]"
        ));
    }
}

fn is_remote(device: &str) -> bool {
    device.contains("://")
}
