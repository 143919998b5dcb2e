//! The messages of reconciliation. What decodes must survive a round trip, and any sequence of
//! fragments must assemble without a panic.
#![no_main]

use firemesh_sync::{Assembler, Fragment, Listing, Summary, SyncMessage};
use firemesh_types::UnitId;

libfuzzer_sys::fuzz_target!(|frames: Vec<(u8, &[u8])>| {
    let mut assembler = Assembler::default();
    for (sender, bytes) in frames {
        let Some(message) = SyncMessage::decode(bytes) else {
            continue;
        };
        assert_eq!(
            SyncMessage::decode(&message.encode()).as_ref(),
            Some(&message)
        );
        let sender = UnitId(sender.into());
        match message {
            SyncMessage::Status(status) => {
                _ = status
                    .summary
                    .map(|summary| summary.compare(&Summary::default()))
            }
            SyncMessage::Request(request) => {
                if let Listing::Filter(filter) = request.listing {
                    filter.is_missing(u64::MAX);
                }
            }
            SyncMessage::Fragment(bytes) => {
                assembler.add_fragment(0, sender, Fragment::decode(bytes).unwrap());
                assembler.find_partial_record(0, sender);
            }
        }
    }
});
