//! Times as the API writes them.

use firemesh_types::UnixMs;
use jiff::Timestamp;
use jiff::fmt::temporal::DateTimePrinter;

/// Formats as RFC 3339 with milliseconds. Returns `None` outside the years 1970 to 9999.
pub(super) fn format_time(time_ms: UnixMs) -> Option<String> {
    const PRINTER: DateTimePrinter = DateTimePrinter::new().precision(Some(3));
    let timestamp = Timestamp::from_millisecond(time_ms).ok()?;
    (time_ms >= 0).then(|| PRINTER.timestamp_to_string(&timestamp))
}
