//! Zone files, through to a body that a node would sign.
#![no_main]

use firemesh_interop::zone::{ZoneFile, ZoneSelection};
use firemesh_types::{MessageBody, Zone, ZoneKind};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for kind in [None].into_iter().chain(ZoneKind::ALL.map(Some)) {
        let selection = ZoneSelection {
            kind,
            ..ZoneSelection::default()
        };
        for (kind, name, shape) in ZoneFile::parse(bytes, selection).unwrap_or_default().zones {
            let zone = Zone {
                kind,
                name,
                shape,
                expiry_ms: 0,
                drawing_tag: None,
                excluded_keys: Vec::new(),
            };
            MessageBody::Zone(zone.into()).validate().unwrap();
        }
    }
});
