//! Lines of an ADS-B receiver.
#![no_main]

use std::time::Duration;

use firemesh_interop::adsb::{AdsbTable, parse_basestation_line};
use firemesh_types::Monotonic;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut table, mut now) = (AdsbTable::default(), Monotonic::default());
    for report in (bytes.split(|byte| *byte == b'\n')).filter_map(parse_basestation_line) {
        now = now + Duration::from_secs(2);
        table.add_report(now, report);
        table.list_tracks(now);
    }
});
