//! Encoded bundles, alone and in an archive file. What decodes must survive a round trip.
#![no_main]

use firemesh_fuzz::fleet::FLEET;
use firemesh_fuzz::patch::{Patch, apply_patches};
use firemesh_fuzz::runs::{RunPlan, build_unsigned_bundle};
use firemesh_log::{
    archive, decode_bundle, decode_bundle_header, decode_bundle_slot, encode_bundle,
};

libfuzzer_sys::fuzz_target!(|input: (Vec<RunPlan>, Vec<Patch>)| {
    let (plans, patches) = input;
    let mut file = archive::FILE_HEADER.to_vec();
    let mut encoded = Vec::new();
    if let Some(bundle) = build_unsigned_bundle(&plans) {
        encoded = encode_bundle(&bundle);
        assert_eq!(
            decode_bundle(&encoded, |key| FLEET.resolve(key)),
            Ok(bundle)
        );
        archive::append_entry(&mut file, &encoded);
        archive::append_entry(&mut file, &encoded);
        assert!(archive::read_entries(&file).unwrap().eq([&encoded; 2]));
    }
    check_bundle(&apply_patches(&encoded, &patches));
    let file = apply_patches(&file, &patches);
    (archive::read_entries(&file).into_iter().flatten()).for_each(check_bundle);
});

fn check_bundle(bytes: &[u8]) {
    let (slot, header) = (decode_bundle_slot(bytes), decode_bundle_header(bytes));
    let Ok(bundle) = decode_bundle(bytes, |key| FLEET.resolve(key)) else {
        return;
    };
    assert_eq!(slot, Some(bundle.slot()));
    let keys = bundle.runs().iter().map(|run| run.certificate.key);
    assert!(keys.eq(header.unwrap().keys));
    let encoded = encode_bundle(&bundle);
    assert_eq!(
        decode_bundle(&encoded, |key| FLEET.resolve(key)),
        Ok(bundle)
    );
}
