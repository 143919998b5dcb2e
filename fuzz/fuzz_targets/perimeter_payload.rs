//! The perimeter as it travels in a record.
#![no_main]

use firemesh_types::Perimeter;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(perimeter) = Perimeter::decode(bytes) {
        assert_eq!(
            Perimeter::decode(&perimeter.encode().unwrap()).unwrap(),
            perimeter
        );
    }
});
