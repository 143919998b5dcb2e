//! A TAK client's stream, which must give the same events however reads divide it.
#![no_main]

use firemesh_interop::cot::{EventContent, EventReader};
use firemesh_types::ZoneKind;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let read_events = |read_length: usize| {
        let mut reader = EventReader::default();
        let events = (bytes.chunks(read_length)).flat_map(|chunk| reader.read_events(chunk));
        Vec::from_iter(events.map(Result::ok))
    };
    assert_eq!(read_events(usize::MAX), read_events(7));
    for event in read_events(usize::MAX).into_iter().flatten() {
        if let EventContent::Drawing(drawing) = event.content {
            let _ = ZoneKind::ALL.map(|kind| drawing.to_shape(kind));
        }
    }
});
