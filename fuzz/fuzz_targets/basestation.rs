//! Lines of an ADS-B receiver.
#![no_main]

use std::time::Duration;

use firemesh_interop::adsb::{AdsbTable, BaseStationReader};
use firemesh_types::Monotonic;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut table, mut now) = (AdsbTable::default(), Monotonic::default());
    let mut reader = BaseStationReader::default();
    for line in bytes.split(|byte| *byte == b'\n') {
        now = now + Duration::from_secs(2);
        if let Some(report) = reader.parse_line(now, 0, line) {
            table.add_report(now, report);
        }
        table.list_tracks(now);
    }
});
