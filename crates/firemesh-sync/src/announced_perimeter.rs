//! The newest perimeter that neighbours hold, which tells whether the node's own is superseded.

use std::time::Duration;

use firemesh_types::Monotonic;

/// An announcement is unsigned, so it counts only while it is repeated.
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct AnnouncedPerimeter(Option<(u32, Monotonic)>);

impl AnnouncedPerimeter {
    pub fn observe_version(&mut self, now: Monotonic, version: u32) {
        if self.get_version(now) <= Some(version) {
            self.0 = Some((version, now));
        }
    }

    pub fn get_version(&self, now: Monotonic) -> Option<u32> {
        let (version, heard_at) = self.0?;
        (now - heard_at < TIMEOUT).then_some(version)
    }
}
