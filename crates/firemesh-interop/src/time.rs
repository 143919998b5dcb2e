//! Which receiver times to believe, and how to print them.

use firemesh_types::UnixMs;
use jiff::Timestamp;
use jiff::fmt::temporal::DateTimePrinter;

/// The period of the 10-bit GPS week number.
pub const WEEK_ROLLOVER_MS: i64 = 1024 * 7 * DAY_MS;
/// 2025-01-01, before this software existed. No live receiver reports an earlier time correctly.
pub const EARLIEST_LIVE_TIME_MS: UnixMs = 1_735_689_600_000;

pub(crate) const DAY_MS: i64 = 86_400_000;

/// The longest step between two epochs that still counts as one running clock.
const MAX_EPOCH_GAP_MS: i64 = 10_000;
const ROLLOVER_TOLERANCE_MS: i64 = 366 * DAY_MS;

/// Adds whole rollover periods to `time_ms` if that brings it within a year of `reference_ms`.
///
/// Any other time is returned unchanged, so a wrong reference cannot move a correct time by less
/// than 19 years, and an old log is not mistaken for a rolled-over receiver.
pub fn correct_week_rollover(time_ms: UnixMs, reference_ms: UnixMs) -> UnixMs {
    let period_count = (reference_ms - time_ms + WEEK_ROLLOVER_MS / 2) / WEEK_ROLLOVER_MS;
    let corrected_ms = time_ms + period_count.max(0) * WEEK_ROLLOVER_MS;
    if (corrected_ms - reference_ms).abs() <= ROLLOVER_TOLERANCE_MS {
        corrected_ms
    } else {
        time_ms
    }
}

/// Formats as RFC 3339 in UTC, with milliseconds. Returns `None` outside the years 1970 to 9999.
pub fn try_format_time(time_ms: UnixMs) -> Option<String> {
    const PRINTER: DateTimePrinter = DateTimePrinter::new().precision(Some(3));
    let timestamp = Timestamp::from_millisecond(time_ms).ok()?;
    (time_ms >= 0).then(|| PRINTER.timestamp_to_string(&timestamp))
}

/// As [`try_format_time`], with the Unix epoch for a time out of range.
pub fn format_time(time_ms: UnixMs) -> String {
    try_format_time(time_ms).unwrap_or_else(|| format_time(0))
}

/// Parses an RFC 3339 time. The colon and the minutes of its offset are optional.
pub fn parse_time(text: &str) -> Result<UnixMs, jiff::Error> {
    text.parse().map(Timestamp::as_millisecond)
}

/// Passes the times of fixes, and the times that run on from a fix. A receiver that has had no
/// fix since it started reports an arbitrary date.
#[derive(Debug, Default)]
pub(crate) struct TimeFilter {
    last_accepted_ms: Option<UnixMs>,
    /// The last accepted time, or a date that the receiver reported after it.
    reference_ms: Option<UnixMs>,
}

impl TimeFilter {
    pub fn accept(&mut self, time_ms: UnixMs, has_fix: bool) -> bool {
        let is_accepted = match self.last_accepted_ms.map(|last_ms| time_ms - last_ms) {
            Some(0) => false,
            Some(1..=MAX_EPOCH_GAP_MS) => true,
            _ => has_fix,
        };
        if is_accepted {
            self.last_accepted_ms = Some(time_ms);
            self.set_reference(time_ms);
        }
        is_accepted
    }

    pub fn set_reference(&mut self, time_ms: UnixMs) {
        self.reference_ms = Some(time_ms);
    }

    /// Dates a time of day that is close to the reference, also across midnight.
    pub fn infer_time_ms(&self, time_of_day_ms: i64) -> Option<UnixMs> {
        let earliest_ms = self.reference_ms? - MAX_EPOCH_GAP_MS;
        let gap_ms = (time_of_day_ms - earliest_ms).rem_euclid(DAY_MS);
        (gap_ms <= 2 * MAX_EPOCH_GAP_MS).then_some(earliest_ms + gap_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rollover_is_corrected_only_toward_the_reference() {
        let reference_ms = parse_time("2027-01-08T00:00:00Z").unwrap();
        let correct = |time_ms| correct_week_rollover(time_ms, reference_ms);
        assert_eq!(correct(reference_ms - WEEK_ROLLOVER_MS), reference_ms);
        assert_eq!(correct(reference_ms - 2 * WEEK_ROLLOVER_MS), reference_ms);
        let old_log_ms = parse_time("2015-03-18T17:19:26Z").unwrap();
        for unchanged_ms in [old_log_ms, reference_ms, reference_ms + WEEK_ROLLOVER_MS] {
            assert_eq!(correct(unchanged_ms), unchanged_ms);
        }
        assert_eq!(correct_week_rollover(reference_ms, 0), reference_ms);
    }
}
