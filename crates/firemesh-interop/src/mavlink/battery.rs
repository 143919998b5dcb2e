//! The charge of the vehicle's battery, from SYS_STATUS.

use std::time::Duration;

use firemesh_types::Monotonic;
use mavlink::MessageData;
use mavlink::dialects::common::{MavMessage, SYS_STATUS_DATA};

use super::streams::make_stream_request;

const STREAM_INTERVAL: Duration = Duration::from_secs(2);
/// After this long without the message, the charge is unknown and the stream is requested.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, Default)]
pub struct BatteryMonitor {
    /// When the latest SYS_STATUS arrived, and its charge.
    status: Option<(Monotonic, Option<u8>)>,
    /// When the autopilot was first heard after the last SYS_STATUS or request.
    waiting_since: Option<Monotonic>,
}

impl BatteryMonitor {
    /// Takes each message of the vehicle's autopilot.
    pub fn observe_message(&mut self, now: Monotonic, message: &MavMessage) {
        if let MavMessage::SYS_STATUS(status) = message {
            // An autopilot without an estimate sends -1.
            let percent = u8::try_from(status.battery_remaining).ok();
            self.status = Some((now, percent.filter(|percent| *percent <= 100)));
            self.waiting_since = None;
        } else {
            self.waiting_since.get_or_insert(now);
        }
    }

    pub fn get_percent(&self, now: Monotonic) -> Option<u8> {
        self.status
            .filter(|(time, _)| now - *time < MESSAGE_TIMEOUT)?
            .1
    }

    /// Returns a request for SYS_STATUS, which ArduPilot sends only on ports that are set up for it.
    pub fn poll_request(&mut self, now: Monotonic, system_id: u8) -> Option<MavMessage> {
        (self.waiting_since).take_if(|time| now - *time >= MESSAGE_TIMEOUT)?;
        Some(make_stream_request(
            system_id,
            SYS_STATUS_DATA::ID,
            STREAM_INTERVAL,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mavlink::make_heartbeat;

    fn to_time(seconds: u64) -> Monotonic {
        Monotonic::from_micros(seconds * 1_000_000)
    }

    fn make_status(battery_remaining: i8) -> MavMessage {
        MavMessage::SYS_STATUS(SYS_STATUS_DATA {
            battery_remaining,
            ..SYS_STATUS_DATA::default()
        })
    }

    #[test]
    fn charge_is_unknown_if_it_is_out_of_range_or_old() {
        let mut monitor = BatteryMonitor::default();
        for (sent, expected) in [(-1, None), (101, None), (0, Some(0)), (64, Some(64))] {
            monitor.observe_message(to_time(1), &make_status(sent));
            assert_eq!(monitor.get_percent(to_time(2)), expected);
        }
        assert_eq!(monitor.get_percent(to_time(20)), None);
    }

    #[test]
    fn stream_is_requested_only_from_an_autopilot_that_does_not_send_it() {
        for (has_stream, expected_count) in [(true, 0), (false, 2)] {
            let mut monitor = BatteryMonitor::default();
            let requests = (0..40).map(to_time).filter_map(|now| {
                if has_stream {
                    monitor.observe_message(now, &make_status(-1));
                }
                monitor.observe_message(now, &make_heartbeat(true));
                monitor.poll_request(now, 1)
            });
            assert_eq!(requests.count(), expected_count);
        }
    }
}
