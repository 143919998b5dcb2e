//! NMEA lines, each as it is and with a valid checksum.
#![no_main]

use firemesh_interop::nmea::NmeaDecoder;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut decoder = NmeaDecoder::default();
    for line in bytes.split(|byte| *byte == b'\n') {
        decoder.decode_line(line);
        let checksum = line.iter().fold(0, |checksum, byte| checksum ^ byte);
        decoder.decode_line(&[b"$", line, format!("*{checksum:02X}").as_bytes()].concat());
    }
    decoder.finish();
});
