//! Says which times an export lacks, so that nobody reads a gap as "nothing happened".

use std::ops::RangeInclusive;

use firemesh_interop::time::try_format_time;
pub use firemesh_node::history::export::MAX_POSITION_INTERVAL_MS;
use firemesh_node::storage::LostEntries;
use firemesh_types::UnixMs;

/// A node that signs or receives begins a history segment every 10 s.
const MAX_SEGMENT_INTERVAL_MS: UnixMs = 20_000;
/// The others are only counted.
const MAX_PRINTED_GAP_COUNT: usize = 20;

/// Returns the intervals of over `max_interval_ms` between neighbours of the ascending `times_ms`.
pub fn find_gaps(
    times_ms: impl IntoIterator<Item = UnixMs>,
    max_interval_ms: UnixMs,
) -> Vec<[UnixMs; 2]> {
    let times_ms = Vec::from_iter(times_ms);
    let intervals = times_ms.array_windows().copied();
    Vec::from_iter(intervals.filter(|gap| compute_length_ms(gap) > max_interval_ms))
}

/// Returns the times from `start_ms` to `end_ms` in which the node began no segment, also those
/// before the first and after the last of the ascending `segment_times_ms`.
pub fn find_idle_gaps(
    segment_times_ms: &[UnixMs],
    start_ms: Option<UnixMs>,
    end_ms: Option<UnixMs>,
) -> Vec<[UnixMs; 2]> {
    let range = start_ms.unwrap_or(UnixMs::MIN)..=end_ms.unwrap_or(UnixMs::MAX);
    let (Some(&first_ms), Some(&last_ms)) = (segment_times_ms.first(), segment_times_ms.last())
    else {
        return Vec::from_iter(start_ms.zip(end_ms).map(Into::into));
    };
    // A range that ends before the first start is a gap, however short it is.
    let leading_gap = (start_ms.map(|start_ms| [start_ms, first_ms]))
        .filter(|gap| compute_length_ms(gap) > MAX_POSITION_INTERVAL_MS || *range.end() < first_ms);
    let times_ms = segment_times_ms.iter().copied();
    let times_ms = times_ms.chain(end_ms.filter(|end_ms| *end_ms > last_ms));
    let gaps = leading_gap
        .into_iter()
        .chain(find_gaps(times_ms, MAX_SEGMENT_INTERVAL_MS));
    Vec::from_iter(gaps.filter(|gap| overlaps(*gap, &range)))
}

/// Prints the longest gaps, in the order of time.
pub fn print_gaps(mut gaps: Vec<[UnixMs; 2]>, description: &str) {
    gaps.sort_by_key(|gap| -compute_length_ms(gap));
    let shorter_gaps = gaps.split_off(gaps.len().min(MAX_PRINTED_GAP_COUNT));
    gaps.sort_unstable();
    for gap in gaps {
        let length_s = compute_length_ms(&gap) / 1000;
        eprintln!("gap: {description} {} ({length_s} s)", describe_times(gap));
    }
    if let Some(longest) = shorter_gaps.first() {
        let (count, length_s) = (shorter_gaps.len(), compute_length_ms(longest) / 1000);
        eprintln!("gap: {count} more, of up to {length_s} s each");
    }
}

/// Prints `entries` if any may lie in `times_ms`, and returns whether it did.
pub fn print_lost_entries(
    entries: LostEntries,
    times_ms: &RangeInclusive<UnixMs>,
    cause: &str,
) -> bool {
    let is_selected =
        entries.count > 0 && (entries.times_ms).is_none_or(|lost| overlaps(lost, times_ms));
    if is_selected {
        let times = (entries.times_ms).map_or("of unknown time".to_owned(), describe_times);
        let count = entries.count;
        eprintln!("gap: the alert log lacks up to {count} entries {times}, because {cause}");
    }
    is_selected
}

fn overlaps([from_ms, to_ms]: [UnixMs; 2], times_ms: &RangeInclusive<UnixMs>) -> bool {
    from_ms <= *times_ms.end() && *times_ms.start() <= to_ms
}

pub fn compute_length_ms([from_ms, to_ms]: &[UnixMs; 2]) -> UnixMs {
    to_ms.saturating_sub(*from_ms)
}

pub fn describe_times(times_ms: [UnixMs; 2]) -> String {
    let [from, to] = times_ms.map(|time_ms| try_format_time(time_ms).unwrap_or("?".to_owned()));
    format!("from {from} to {to}")
}
