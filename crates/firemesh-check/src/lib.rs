//! The record of a run and the promise checker. It shares no logic with any protocol.
//!
//! The checker reads the ground truth, then what each node signed, and then streams each honest
//! node's feed through its own copy of that node's picture, in parallel.

pub mod record;
pub mod report;

mod checker;
mod findings;
mod histogram;
mod html;
mod interval;
mod jamming;
mod measurements;
mod network;
mod promises;
mod summary;
mod topology;
mod updates;
mod verdict;
mod world;

use std::fs;
use std::path::Path;

use anyhow::Context;

pub use findings::Clause;
pub use record::Promise;
pub use report::Report;
use world::World;

/// Judges the record in `output_directory`, and writes nothing.
pub fn check_record(output_directory: &Path) -> anyhow::Result<Report> {
    checker::check_world(&World::read(output_directory)?)
}

/// Judges the record in `output_directory`, and writes `report.json` and `report.html` there.
pub fn check_and_write(output_directory: &Path) -> anyhow::Result<Report> {
    let world = World::read(output_directory)?;
    record::list_reports(output_directory)?;
    let report = checker::check_world(&world)?;
    let json = serde_json::to_string_pretty(&report)? + "\n";
    for (name, content) in [
        (record::JSON_REPORT_NAME, json),
        (record::HTML_REPORT_NAME, html::render_page(&world, &report)),
    ] {
        let path = output_directory.join(name);
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report)
}
