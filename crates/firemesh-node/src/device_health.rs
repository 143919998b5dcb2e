//! Gives the protocol the device's version and battery, for the unit's health report.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use firemesh_types::DeviceHealth;

use crate::clock::read_monotonic_clock;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::{Command, NodeHandle};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// It has its own thread, because a battery's driver can block on its bus.
pub(crate) fn start_health_reports(
    power_supply_directory: PathBuf,
    node: NodeHandle,
) -> io::Result<()> {
    let report_health = move || {
        loop {
            let vehicle_percent =
                node.read_state(|state| state.vehicle_battery.get_percent(read_monotonic_clock()));
            // The unit stops when either battery is empty.
            let percents = [
                vehicle_percent,
                read_battery_percent(&power_supply_directory),
            ];
            let health = DeviceHealth::new(percents.into_iter().flatten().min());
            node.send_command(Command::Health(health));
            thread::sleep(POLL_INTERVAL);
        }
    };
    spawn_essential_thread("health", report_health)
}

/// Returns the mean charge of the host's batteries, from a directory of Linux's power_supply class.
fn read_battery_percent(directory: &Path) -> Option<u8> {
    let percents = fs::read_dir(directory).ok()?.filter_map(|entry| {
        let path = entry.ok()?.path();
        let read_attribute = |name| fs::read_to_string(path.join(name)).unwrap_or_default();
        // The scope of a mouse's or a headset's battery is "Device".
        let is_host_battery = matches!(read_attribute("type").trim(), "Battery" | "UPS")
            && read_attribute("scope").trim() != "Device"
            && read_attribute("present").trim() != "0";
        let capacity = is_host_battery.then(|| read_attribute("capacity"))?;
        // Some gauges report over 100 while they charge.
        Some(capacity.trim().parse::<usize>().ok()?.min(100))
    });
    let percents = Vec::from_iter(percents);
    Some(percents.iter().sum::<usize>().checked_div(percents.len())? as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_batteries_that_supply_the_host_count() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(read_battery_percent(&directory.path().join("absent")), None);
        for (name, attributes, expected) in [
            ("AC", "type=Mains online=1", None),
            ("mouse", "type=Battery scope=Device capacity=5", None),
            ("BAT2", "type=Battery present=0 capacity=0", None),
            ("BAT3", "type=Battery capacity=-1", None),
            ("BAT0", "type=Battery present=1 capacity=40", Some(40)),
            ("BAT1", "type=Battery scope=System capacity=104", Some(70)),
        ] {
            let path = directory.path().join(name);
            fs::create_dir(&path).unwrap();
            for (key, value) in attributes
                .split(' ')
                .filter_map(|pair| pair.split_once('='))
            {
                fs::write(path.join(key), format!("{value}\n")).unwrap();
            }
            assert_eq!(read_battery_percent(directory.path()), expected, "{name}");
        }
    }
}
