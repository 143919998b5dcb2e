//! Which of gpsd's receivers is the unit's own. gpsd may also serve other hosts' receivers.

use std::collections::BTreeMap;

use firemesh_types::UnixMs;

use crate::distance::compute_distance_m;

/// Another receiver takes over after this long with 3D fixes while the selected one has none.
const FAILOVER_DELAY_MS: i64 = 3000;
/// Two receivers on one unit are at most this far apart, plus the way between their two fixes.
const MAX_RECEIVER_DISTANCE_M: f64 = 100.0;
const MAX_SPEED_MPS: f64 = 50.0;
/// Bounds the memory. gpsd serves fewer devices at once.
pub(crate) const MAX_RECEIVER_COUNT: usize = 64;

/// The time, and the latitude and longitude, of a 3D fix.
pub(crate) type DeviceFix = (UnixMs, [f64; 2]);

#[derive(Debug, Default)]
pub(crate) struct DeviceSelector {
    configured_device: Option<String>,
    selected_device: Option<String>,
    /// Each known receiver, and whether it has sent a report.
    receivers: BTreeMap<String, bool>,
    /// The time of the selected receiver's latest fix.
    selected_fix_ms: UnixMs,
    /// Other receivers' fixes since the selected one's latest: the first time, and the last fix.
    other_fixes: Option<(UnixMs, DeviceFix)>,
    /// The source of the last of `other_fixes`.
    other_device: String,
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

    /// Takes gpsd's list of devices, which also holds sources of corrections and of time pulses.
    pub fn set_listed_devices(&mut self, devices: &[&str]) {
        if let Some(configured) = &self.configured_device
            && !configured.contains('#')
            && !devices.contains(&configured.as_str())
        {
            self.warning = Some(format!(
                "gpsd lists {devices:?}, and not device = {configured:?}"
            ));
        }
        // An attached receiver that has reported may be unplugged, and is still the unit's own.
        self.receivers.retain(|device, has_reported| {
            devices.contains(&device.as_str()) || *has_reported && !is_remote(device)
        });
        (self.selected_device).take_if(|selected| !self.receivers.contains_key(selected));
        for device in devices {
            if !is_remote(device) && !device.contains("pps") {
                self.add_receiver(device, false);
            }
        }
    }

    /// Lets the next fix select a receiver if `device` is selected. A contradiction still holds.
    pub fn deselect_device(&mut self, device: &str) {
        if self.selected_device.as_deref() == Some(device) {
            (self.selected_device, self.other_fixes) = (None, None);
        }
    }

    fn add_receiver(&mut self, device: &str, has_reported: bool) {
        if self.receivers.len() < MAX_RECEIVER_COUNT {
            *self.receivers.entry(device.into()).or_default() |= has_reported;
        }
    }

    pub fn has_configured_device(&self) -> bool {
        self.configured_device.is_some()
    }

    pub fn is_configured(&self, device: &str) -> bool {
        self.configured_device.as_deref() == Some(device)
    }

    pub fn is_candidate(&self, device: &str) -> bool {
        !self.has_configured_device() || self.is_configured(device)
    }

    /// Returns whether `device` is certain to be the unit's own receiver.
    pub fn is_read(&self, device: &str) -> bool {
        self.selected_device.as_deref() == Some(device) && !self.is_contradicted
    }

    /// Takes each report.
    pub fn observe_report(&mut self, device: &str, fix: Option<DeviceFix>) {
        if let Some(configured) = &self.configured_device {
            if device == configured {
                self.selected_device = Some(device.into());
            } else if fix.is_some() && self.selected_device.is_none() {
                self.warning = Some(format!(
                    "gpsd has a fix from {device:?}, and none from device = {configured:?}"
                ));
            }
            return;
        }
        self.add_receiver(device, true);
        let has_several_devices = self.receivers.len() > 1;
        (self.selected_device).take_if(|selected| has_several_devices && is_remote(selected));
        if has_several_devices && is_remote(device) {
            self.warn_of_several_devices(&format!("{device:?} is on the network, and is ignored"));
            return;
        }
        if let Some(fix) = fix {
            self.observe_fix(device, fix);
        }
        if self.is_contradicted {
            self.warn_of_several_devices("their positions disagree, so none is read");
        }
    }

    fn observe_fix(&mut self, device: &str, fix @ (time_ms, position_deg): DeviceFix) {
        let selected = self.selected_device.get_or_insert_with(|| device.into());
        if selected == device {
            let previous_ms = std::mem::replace(&mut self.selected_fix_ms, time_ms);
            let is_recent = |earlier_ms: UnixMs| (time_ms - earlier_ms).abs() <= FAILOVER_DELAY_MS;
            // A fix that arrived after a recent one is recent too, whatever its receiver's clock says.
            if let Some((_, (other_ms, other_position_deg))) = self.other_fixes.take()
                && (is_recent(other_ms) || is_recent(previous_ms))
            {
                let interval_s = (time_ms - other_ms).abs().min(FAILOVER_DELAY_MS) as f64 / 1000.0;
                self.is_contradicted = compute_distance_m(position_deg, other_position_deg)
                    > MAX_RECEIVER_DISTANCE_M + MAX_SPEED_MPS * interval_s;
                let effect = format!("{device:?} is read and {:?} is ignored", self.other_device);
                self.warn_of_several_devices(&effect);
            }
            return;
        }
        let first_ms = self.other_fixes.map_or(time_ms, |(first_ms, _)| first_ms);
        if time_ms - first_ms >= FAILOVER_DELAY_MS {
            (self.selected_device, self.other_fixes) = (Some(device.into()), None);
        } else {
            self.other_fixes = Some((first_ms, fix));
            device.clone_into(&mut self.other_device);
        }
    }

    fn warn_of_several_devices(&mut self, effect: &str) {
        self.warning = Some(format!(
            "gpsd serves several receivers, {:?}: {effect}; set device in [position.gpsd]",
            Vec::from_iter(self.receivers.keys())
        ));
    }
}

fn is_remote(device: &str) -> bool {
    device.contains("://")
}
