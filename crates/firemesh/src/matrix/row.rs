//! One run's figures, as a CSV record and as a line of the table.

use std::fs::File;
use std::path::Path;

use anyhow::Context;
use comfy_table::{CellAlignment, Table, presets};
use firemesh_check::Report;
use firemesh_check::report::{INFINITE_MS, Percentiles};
use serde::{Deserialize, Serialize};

use crate::batch::format_violations;

/// A spreadsheet takes a field that starts with one of these for a formula.
const FORMULA_PREFIXES: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];
const TITLES: [&str; 19] = [
    "scenario",
    "protocol",
    "seed",
    "exit",
    "late",
    "last late s",
    "on time",
    "p50",
    "p99",
    "p99.9",
    "max",
    "all max",
    "near max",
    "rostered max",
    "detect",
    "converge",
    "stale",
    "air",
    "wall s",
];

/// A figure is `None` if nothing was there to measure.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Row {
    pub scenario: String,
    pub protocol: String,
    pub seed: u64,
    pub exit_status: u8,
    pub late_pairs: Option<u64>,
    /// The last second in which an update was made that came late.
    pub last_late_s: Option<usize>,
    pub on_time_fraction: Option<f64>,
    pub p50_ms: Option<u64>,
    pub p99_ms: Option<u64>,
    pub p999_ms: Option<u64>,
    pub max_ms: Option<u64>,
    pub all_pairs_max_ms: Option<u64>,
    pub near_max_ms: Option<u64>,
    pub rostered_max_ms: Option<u64>,
    pub detection_ms_max: Option<u64>,
    pub convergence_ms_max: Option<u64>,
    pub stale_updates_sent: Option<u64>,
    pub airtime_utilization: Option<f64>,
    pub wall_time_s: u64,
    pub violations: String,
    pub harness_failure: String,
}

impl Row {
    /// `None` stands for a simulation that panicked.
    pub fn from_report(report: Option<&Report>) -> Self {
        let Some(report) = report else {
            return Self {
                exit_status: 2,
                harness_failure: "panicked".into(),
                ..Self::default()
            };
        };
        let get_max = |latency: Option<Percentiles>| latency.map(|latency| latency.max);
        let last_late = report.timeline.iter().rfind(|second| second.late_pairs > 0);
        Self {
            exit_status: report.get_exit_status(),
            late_pairs: Some(report.late_pairs.count),
            last_late_s: last_late.map(|second| second.time_s),
            on_time_fraction: Some(report.on_time_fraction),
            p50_ms: report.latency_ms.map(|latency| latency.p50),
            p99_ms: report.latency_ms.map(|latency| latency.p99),
            p999_ms: report.latency_ms.map(|latency| latency.p999),
            max_ms: get_max(report.latency_ms),
            all_pairs_max_ms: get_max(report.latency_all_pairs_ms),
            near_max_ms: get_max(report.latency_near_ms),
            rostered_max_ms: get_max(report.latency_rostered_ms),
            detection_ms_max: report.detection_ms_max,
            convergence_ms_max: report.heal.convergence_ms_max,
            stale_updates_sent: report.heal.stale_updates_sent,
            airtime_utilization: Some(report.airtime.utilization),
            violations: format_violations(report),
            harness_failure: report.harness.failures.first().cloned().unwrap_or_default(),
            ..Self::default()
        }
    }

    pub fn format_progress(&self) -> String {
        let [scenario, protocol, seed, exit_status, ..] = self.format_cells();
        let remarks = self.format_remarks();
        format!("{scenario} {protocol} {seed}: exit {exit_status} {remarks}")
    }

    fn format_cells(&self) -> [String; TITLES.len()] {
        let format_count = |count: Option<u64>| count.map_or("-".into(), |count| count.to_string());
        let format_ms = |time_ms| match time_ms {
            Some(INFINITE_MS) => "inf".into(),
            _ => format_count(time_ms),
        };
        // Rounded down, so that 100% means all.
        let format_share = |share: Option<f64>| {
            share.map_or("-".into(), |share| {
                format!("{:.1}%", (share * 1e3).floor() / 10.0)
            })
        };
        [
            replace_control_characters(&self.scenario),
            replace_control_characters(&self.protocol),
            self.seed.to_string(),
            self.exit_status.to_string(),
            format_count(self.late_pairs),
            format_count(self.last_late_s.map(|time_s| time_s as u64)),
            format_share(self.on_time_fraction),
            format_ms(self.p50_ms),
            format_ms(self.p99_ms),
            format_ms(self.p999_ms),
            format_ms(self.max_ms),
            format_ms(self.all_pairs_max_ms),
            format_ms(self.near_max_ms),
            format_ms(self.rostered_max_ms),
            format_ms(self.detection_ms_max),
            format_ms(self.convergence_ms_max),
            format_count(self.stale_updates_sent),
            format_share(self.airtime_utilization),
            self.wall_time_s.to_string(),
        ]
    }

    fn format_remarks(&self) -> String {
        replace_control_characters(format!("{} {}", self.violations, self.harness_failure).trim())
    }
}

/// Latencies are in milliseconds.
pub fn format_table(rows: &[Row]) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.set_header(TITLES.into_iter().chain(["violations"]));
    for row in rows {
        table.add_row(row.format_cells().into_iter().chain([row.format_remarks()]));
    }
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 1));
        if (2..TITLES.len()).contains(&index) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    let passed_count = rows.iter().filter(|row| row.exit_status == 0).count();
    format!(
        "{}\n{passed_count} of {} runs passed\n",
        table.trim_fmt(),
        rows.len()
    )
}

pub struct RowWriter(csv::Writer<File>);

impl RowWriter {
    pub fn create(path: &Path, has_header: bool) -> anyhow::Result<Self> {
        let writer = csv::WriterBuilder::new()
            .has_headers(has_header)
            .from_path(path);
        Ok(Self(writer.with_context(|| {
            format!("cannot create {}", path.display())
        })?))
    }

    pub fn write_row(&mut self, row: &Row) -> anyhow::Result<()> {
        let mut row = row.clone();
        if row.scenario.starts_with(FORMULA_PREFIXES) {
            row.scenario.insert(0, '\'');
        }
        self.0.serialize(row)?;
        Ok(self.0.flush()?)
    }
}

/// Skips a header on any line, so that files may be concatenated in any order.
pub fn read_rows(path: &Path) -> anyhow::Result<Vec<Row>> {
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .from_path(path)?;
    let mut rows = Vec::new();
    for record in reader.records() {
        let record = record?;
        if record.get(2) != Some("seed") {
            rows.push(record.deserialize(None)?);
        }
    }
    Ok(rows)
}

/// File names must not reach the terminal as control sequences.
fn replace_control_characters(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
