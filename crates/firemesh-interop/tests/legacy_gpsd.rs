//! gpsd before 3.20, whose reports have only `alt`.

use firemesh_interop::gpsd::GpsdDecoder;

/// Returns the last ellipsoid height, and the last warning.
fn decode_reports(native: u8) -> (Option<f64>, Option<String>) {
    let mut decoder = GpsdDecoder::new(None);
    let device = format!(r#"{{"path":"/dev/ttyS0","driver":"any","native":{native}}}"#);
    decoder.decode_line(format!(r#"{{"class":"DEVICES","devices":[{device}]}}"#).as_bytes());
    let mut epochs = Vec::new();
    for second in 0..8 {
        let report = format!(
            r#"{{"class":"TPV","device":"/dev/ttyS0","mode":3,"time":"2027-01-10T10:00:0{second}.000Z","lat":44.07,"lon":-121.3,"alt":1120.0,"track":0,"speed":0}}"#
        );
        epochs.extend(decoder.decode_line(report.as_bytes()));
    }
    let fix = epochs.last().unwrap().epoch.fix.unwrap();
    (fix.altitude_hae_m, decoder.take_warning())
}

#[test]
fn nmea_receiver_has_a_height_and_a_binary_one_a_warning() {
    // The geoid is about 20 m below the ellipsoid there.
    let (height_m, warning) = decode_reports(0);
    assert!(
        (height_m.unwrap() - 1100.0).abs() < 2.0 && warning.is_none(),
        "{height_m:?}"
    );
    let (height_m, warning) = decode_reports(1);
    assert!(height_m.is_none() && warning.unwrap().contains("3.20"));
}
