//! The output of the program that `firemesh sim --medium` starts.
#![no_main]

use firemesh_harness::sim::read_medium_response;

const RADIO_COUNT: usize = 70;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for frame in read_medium_response(&mut &*bytes, RADIO_COUNT).unwrap_or_default() {
        assert_eq!(frame.receivers.len(), RADIO_COUNT);
    }
});
