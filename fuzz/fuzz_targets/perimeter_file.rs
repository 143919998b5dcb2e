//! GeoJSON and KML perimeters, through to the payload that the authority would sign.
#![no_main]

use firemesh_interop::perimeter::PerimeterFile;
use firemesh_types::Perimeter;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(file) = PerimeterFile::parse(bytes) else {
        return;
    };
    file.compute_burned_area().compute_acres();
    if let Ok(simplified) = file.simplify_outward("Fire", file.get_mapped_time_ms(), 0) {
        assert_eq!(
            Perimeter::decode(&simplified.payload).unwrap(),
            simplified.perimeter
        );
    }
});
