//! Lines of gpsd's JSON protocol.
#![no_main]

use firemesh_interop::gpsd::GpsdDecoder;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut decoder = GpsdDecoder::default();
    for line in bytes.split(|byte| *byte == b'\n') {
        decoder.decode_line(line);
        let device = decoder.list_separate_devices().next().map(str::to_owned);
        if let Some(device) = device {
            decoder.decode_device_line(&device, line);
        }
    }
});
