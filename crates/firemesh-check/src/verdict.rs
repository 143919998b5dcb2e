//! The report as one screen of text.

use std::collections::BTreeMap;

use firemesh_types::FrameType;

use crate::findings::format_name;
use crate::report::{
    Example, INFINITE_MS, LateNode, MessageKind, Percentiles, PromiseReport, Report, SlowPairs,
};

const EXAMPLES_PER_PROMISE: usize = 3;
const LISTED_NODE_COUNT: usize = 4;
const LISTED_PHASE_COUNT: usize = 4;

impl Report {
    /// Returns the verdict for a terminal, with a final newline.
    pub fn format_verdict(&self) -> String {
        let mut lines = vec![self.format_title(), String::new()];
        for (promise, report) in &self.promises {
            lines.push(format!(
                "{:<16}{:<24}{} violations in {} checks",
                promise.get_name(),
                report.get_outcome(),
                report.violations,
                report.checked
            ));
            let step = report.examples.len().div_ceil(EXAMPLES_PER_PROMISE).max(1);
            lines.extend(
                report
                    .examples
                    .iter()
                    .step_by(step)
                    .map(|example| format!("    {}", example.format_line())),
            );
        }
        lines.push(String::new());
        lines.extend(
            self.list_figures()
                .into_iter()
                .map(|(name, value)| format!("{name:<16}{value}")),
        );
        lines.extend(
            self.harness
                .unscripted_outages
                .iter()
                .map(|outage| format!("unscripted outage at {outage}")),
        );
        lines.extend(
            self.harness
                .failures
                .iter()
                .take(EXAMPLES_PER_PROMISE)
                .map(|failure| format!("harness failure: {failure}")),
        );
        lines.extend([String::new(), self.get_outcome().to_owned()]);
        join_terminal_lines(&lines)
    }

    pub(crate) fn format_title(&self) -> String {
        let Self {
            scenario,
            protocol,
            seed,
            node_count,
            duration_s,
            ..
        } = self;
        format!(
            "{scenario}: {} of {protocol}, {node_count} nodes, {duration_s} s, seed {seed}",
            format_name(self.mode)
        )
    }

    pub(crate) fn get_outcome(&self) -> &'static str {
        [
            "PASSED",
            "FAILED",
            "INVALID: the harness failed",
            "NOT TESTED: delivery had no checks",
        ][usize::from(self.get_exit_status())]
    }

    /// Returns the name and value of each figure that the run has.
    pub(crate) fn list_figures(&self) -> Vec<(&'static str, String)> {
        let late = &self.late_pairs;
        let pairs = format!(
            "{:.2}% connected, {:.2}% received exactly, {} late ({:.4}%)",
            100.0 * self.connected_pair_fraction,
            100.0 * self.exact_delivery_fraction,
            late.count,
            100.0 * late.fraction
        );
        // Rounded down, so that 100% means every pair.
        let on_time = format!(
            "{:.2}% of all pairs of running honest nodes, connected or not",
            (self.on_time_fraction * 1e4).floor() / 100.0
        );
        let format_shares = |total: String, shares: &BTreeMap<FrameType, f64>| {
            (shares.iter()).fold(total, |text, (frame_type, share)| {
                format!("{text}, {} {:.1}%", format_name(frame_type), 100.0 * share)
            })
        };
        let airtime = format_shares(
            format!("{:.1}%", 100.0 * self.airtime.utilization),
            &self.airtime.utilization_by_frame_type,
        );
        let collisions = (self.airtime.collision_loss_by_frame_type.as_ref())
            .map(|shares| format_shares("lost at receivers in range".into(), shares));
        let heal = self.heal.convergence_ms_max.map(|convergence_ms| {
            format!(
                "converged in {}, {} stale updates sent",
                format_ms(convergence_ms),
                self.heal.stale_updates_sent.unwrap_or(0)
            )
        });
        let node = self.node.as_ref().map(|node| {
            format!(
                "{:.4} cores mean, {:.4} max; {:.1} MiB max",
                node.cpu_cores_mean, node.cpu_cores_max, node.rss_mib_max
            )
        });
        let harness = self.node.as_ref().map(|_| {
            let clock_offset = self
                .harness
                .clock_offset_bound_ms
                .map(|bound_ms| format!(", clocks within {bound_ms:.1} ms"))
                .unwrap_or_default();
            format!(
                "lag {} ms max, {} dropped frames, {} spot checks{clock_offset}",
                self.harness.lag_ms_max, self.harness.dropped_frames, self.harness.spot_checks
            )
        });
        let traced = self.traced_pairs.as_ref();
        let format_messages =
            |kind| (self.latency_messages_ms.get(&kind).copied()).map(format_percentiles);
        let figures = [
            (
                "latency",
                Some(
                    self.latency_ms
                        .map_or("no connected pairs".to_owned(), format_percentiles),
                ),
            ),
            (
                "  at any loss",
                self.latency_all_pairs_ms
                    .filter(|&all| Some(all) != self.latency_ms)
                    .map(format_percentiles),
            ),
            (
                "  within 1 km",
                self.latency_near_ms.map(format_percentiles),
            ),
            (
                "  near drones",
                self.latency_near_drones_ms.map(format_percentiles),
            ),
            (
                "  close drones",
                self.latency_close_drones_ms.map(format_percentiles),
            ),
            (
                "  rostered",
                self.latency_rostered_ms
                    .filter(|&rostered| Some(rostered) != self.latency_ms)
                    .map(format_percentiles),
            ),
            ("on time", Some(on_time)),
            ("pairs", Some(pairs)),
            (
                "slowest 1%",
                traced.map(|traced| format_largest_phases(&traced.slowest_percent)),
            ),
            (
                "late pairs",
                traced.and_then(|traced| traced.late.as_ref().map(format_largest_phases)),
            ),
            (
                "late in 1.5 km",
                (late.count > 0)
                    .then(|| format!("{} ({:.4}%)", late.local_count, 100.0 * late.local_fraction)),
            ),
            ("late origins", format_late_nodes(&late.top_origins)),
            ("late observers", format_late_nodes(&late.top_observers)),
            ("emergencies", format_messages(MessageKind::Emergency)),
            ("orders", format_messages(MessageKind::Order)),
            ("  received", format_messages(MessageKind::Receipt)),
            (
                "  acknowledged",
                format_messages(MessageKind::Acknowledgement),
            ),
            ("detection", self.detection_ms_max.map(format_ms)),
            ("heal", heal),
            ("airtime", Some(airtime)),
            ("collisions", collisions),
            ("node", node),
            ("harness", harness),
        ];
        figures
            .into_iter()
            .filter_map(|(name, value)| Some((name, value?)))
            .collect()
    }
}

impl PromiseReport {
    pub(crate) fn get_outcome(&self) -> &'static str {
        match (self.violations, self.informational) {
            (0, _) if self.checked == 0 => "not tested",
            (0, _) => "held",
            (_, true) => "broken (informational)",
            (_, false) => "BROKEN",
        }
    }
}

impl Example {
    fn format_line(&self) -> String {
        let origin = self
            .origin
            .map_or(String::new(), |origin| format!(" origin {origin}"));
        let sequence = self
            .sequence
            .map_or(String::new(), |sequence| format!(" sequence {sequence}"));
        format!(
            "{:.3} s{origin} observer {}{sequence}: {}",
            self.time_s, self.observer, self.cause
        )
    }
}

/// Names come from scenario files, and must not reach the terminal as control sequences.
pub(crate) fn join_terminal_lines(lines: &[String]) -> String {
    lines
        .iter()
        .map(|line| line.replace(char::is_control, "\u{fffd}") + "\n")
        .collect()
}

/// Lists the phases that are most often a pair's largest.
fn format_largest_phases(pairs: &SlowPairs) -> String {
    let mut fractions = Vec::from_iter(&pairs.fraction_by_largest_phase);
    fractions.sort_by(|first, second| second.1.total_cmp(first.1));
    let items = (fractions.into_iter().take(LISTED_PHASE_COUNT))
        .map(|(phase, fraction)| format!("{} {:.0}%", format_name(phase), 100.0 * fraction));
    format!("largest phase: {}", Vec::from_iter(items).join(", "))
}

pub(crate) fn format_ms(milliseconds: u64) -> String {
    if milliseconds == INFINITE_MS {
        "infinite".to_owned()
    } else {
        format!("{milliseconds} ms")
    }
}

fn format_percentiles(percentiles: Percentiles) -> String {
    let [p50, p99, p999, max] = [
        percentiles.p50,
        percentiles.p99,
        percentiles.p999,
        percentiles.max,
    ]
    .map(format_ms);
    format!("p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
}

fn format_late_nodes(nodes: &[LateNode]) -> Option<String> {
    let items: Vec<_> = nodes
        .iter()
        .take(LISTED_NODE_COUNT)
        .map(|node| format!("{} {} ({})", node.id, node.callsign, node.count))
        .collect();
    (!items.is_empty()).then(|| items.join(", "))
}
