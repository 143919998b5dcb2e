//! Where the time and the airtime go, measured from outside the protocol.
//!
//! The record holds every frame with its times, its receivers and the runs that it carries. From a
//! display, the tracer follows those frames back to the origin. It traces a sample of the pairs.

mod acceptance;
mod airtime;
mod index;
mod path;
mod phases;
mod sample;
mod text;

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use strum::IntoEnumIterator;

use self::acceptance::AcceptanceTimes;
pub use self::airtime::{measure_airtime_causes, measure_radio_time};
use self::index::FrameIndex;
use self::path::Path;
use self::phases::{PhaseTimes, compute_distribution, summarize_slow_pairs};
pub use self::sample::{PairSample, ShownPair};
use crate::report::{Distribution, Phase, TracedPairs};
use crate::verdict::join_terminal_lines;
use crate::world::World;

/// The figures are `None` if the record has no frames, or no pair was shown.
#[derive(Default)]
pub struct Traces {
    pub phases_ms: Option<BTreeMap<Phase, Distribution>>,
    pub traced_pairs: Option<TracedPairs>,
    /// The frames of single pairs.
    pub text: String,
}

/// The pairs whose frames are printed: the slowest, then a uniform sample of the late ones, then the
/// slowest of a uniform sample of all.
#[derive(Default)]
pub struct TraceSelection {
    pub count: usize,
    /// The scenario seconds in which the fix was made.
    pub fix_times_s: Range<f64>,
}

struct Tracer<'a> {
    world: &'a World<'a>,
    index: &'a FrameIndex<'a>,
    acceptance_times: AcceptanceTimes,
}

pub fn trace_pairs(
    world: &World,
    mut sample: PairSample,
    selection: &TraceSelection,
) -> anyhow::Result<Traces> {
    if world.frames.is_empty() {
        anyhow::ensure!(selection.count == 0, "the record has no frames to trace");
        return Ok(Traces::default());
    }
    sample.uniform.sort_unstable();
    let late_pairs = sample.list_late_pairs();
    let mut printed_pairs = Vec::new();
    for pair in (sample.slowest.iter().chain(&late_pairs)).chain(sample.uniform.iter().rev()) {
        let fix_time_s = world.to_seconds(world.get_slot_time(pair.sequence));
        if printed_pairs.len() < selection.count
            && selection.fix_times_s.contains(&fix_time_s)
            && !printed_pairs.contains(pair)
        {
            printed_pairs.push(*pair);
        }
    }
    anyhow::ensure!(
        selection.count == 0 || !printed_pairs.is_empty(),
        "no sampled pair has its fix in {:?} s",
        selection.fix_times_s
    );
    let index = FrameIndex::build(world);
    let paths = [sample.uniform, late_pairs, printed_pairs].map(|pairs| {
        let find_path =
            |pair: ShownPair| Path::find(&index, pair, world.find_next_slot(pair.shown_time));
        pairs.into_par_iter().map(find_path).collect::<Vec<_>>()
    });
    let tracer = Tracer {
        world,
        index: &index,
        acceptance_times: AcceptanceTimes::read(world, paths.iter().flatten())?,
    };
    let [uniform_paths, late_paths, printed_paths] = &paths;
    let [uniform, late] = [uniform_paths, late_paths].map(|paths| {
        let measure = |path| PhaseTimes::measure(&tracer, path);
        paths.par_iter().map(measure).collect::<Vec<_>>()
    });
    let summarize_pairs = || {
        let hop_count: usize = uniform_paths.iter().map(|path| path.hops.len()).sum();
        let slowest_count = uniform.len().div_ceil(100);
        Some(TracedPairs {
            count: uniform.len(),
            latency_ms: compute_distribution(&uniform, PhaseTimes::sum_micros)?,
            hop_count_mean: hop_count as f64 / uniform.len() as f64,
            slowest_percent: summarize_slow_pairs(&uniform[uniform.len() - slowest_count..])?,
            late: summarize_slow_pairs(&late),
        })
    };
    let mut lines = Vec::new();
    for path in printed_paths {
        if lines.is_empty() {
            lines.extend(text::LEGEND.lines().map(String::from));
            lines.push(String::new());
        }
        lines.extend(text::format_path(&tracer, path));
        lines.push(String::new());
    }
    Ok(Traces {
        phases_ms: Phase::iter()
            .map(|phase| {
                Some((
                    phase,
                    compute_distribution(&uniform, |times| times.get_micros(phase))?,
                ))
            })
            .collect(),
        traced_pairs: summarize_pairs(),
        text: join_terminal_lines(&lines),
    })
}
