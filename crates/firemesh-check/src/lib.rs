//! The record of a run and the promise checker. It shares no logic with any protocol.
//!
//! The checker reads the ground truth, then what each node signed, and then streams each honest
//! node's feed through its own copy of that node's picture, in parallel. It sees feeds and
//! not computations, so only the protocol's own tests show that a node verified what it shows.
//! [`Clause`] lists the violations, and [`Report`] the figures.
//!
//! | Term | Definition |
//! | --- | --- |
//! | honest | Never a rogue and never revoked, at any time of the run. |
//! | running | From 3 s after the process starts or resumes until it is killed or paused. A node that missed a hop key runs from 10 s after it regains a path. |
//! | missed a hop key | Not connected to the node that was handed the key until the first node switched, and did not switch too; or started later from a disk without the key. |
//! | link | Two nodes are in range, not blocked by terrain or a partition, and the nominal loss at each is at most 0.4001. A burst of over 500 ms or a keyed jammer breaks it meanwhile. |
//! | connected | One path of links between running honest nodes holds throughout the interval. Two paths that take turns do not count. |
//! | deaf | A node that receives nothing at any time of the interval is no observer, and can only be the first node of a path for `delivery`. |
//! | pair | One update of an honest origin, and another honest node that is connected to the origin from the update's fix until its deadline: 3 s, or that of [`record::FarPairs`]. |
//! | latency | From the fix's GNSS epoch until the observer shows that update or a later one. |
//!
//! Deadlines apply to updates made after the warm-up, if they fall within the run. Everything else
//! is checked from time 0, whether or not the node counts as running.

pub mod record;
pub mod report;

mod checker;
mod findings;
mod histogram;
mod html;
mod interval;
mod jamming;
mod link;
mod measurements;
mod network;
mod promises;
mod summary;
mod topology;
mod trace;
mod updates;
mod verdict;
mod world;

use std::fs;
use std::path::Path;

use anyhow::Context;

pub use findings::Clause;
pub use record::Promise;
pub use report::Report;
pub use trace::TraceSelection;
use world::World;

/// Judges the record in `output_directory`, and writes nothing.
pub fn check_record(output_directory: &Path) -> anyhow::Result<Report> {
    Ok(checker::check_world(&World::read(output_directory)?, &TraceSelection::default())?.0)
}

/// Judges the record in `output_directory`, and writes `report.json` and `report.html` there.
pub fn check_and_write(output_directory: &Path) -> anyhow::Result<Report> {
    Ok(check_and_trace(output_directory, &TraceSelection::default())?.0)
}

/// As [`check_and_write`], and also returns the frames of the pairs of `selection` as text.
pub fn check_and_trace(
    output_directory: &Path,
    selection: &TraceSelection,
) -> anyhow::Result<(Report, String)> {
    let world = World::read(output_directory)?;
    record::list_reports(output_directory)?;
    let (report, traces) = checker::check_world(&world, selection)?;
    let json = serde_json::to_string_pretty(&report)? + "\n";
    for (name, content) in [
        (record::JSON_REPORT_NAME, json),
        (record::HTML_REPORT_NAME, html::render_page(&world, &report)),
    ] {
        let path = output_directory.join(name);
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok((report, traces))
}
