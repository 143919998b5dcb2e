//! The report of `firemesh plan` as text for a terminal.

use super::assessment::{Assessment, Report};
use crate::remote::display::{escape_controls, format_table};

const HEADER: [&str; 7] = [
    "SITES",
    "FORWARDERS",
    "HOPS",
    "LOAD",
    "CUT OFF",
    "SINGLE POINTS",
    "CAPACITY",
];
const MAX_LISTED_COUNT: usize = 10;

pub fn format_report(report: &Report) -> String {
    let [ground_m, mixed_m, elevated_m] = (report.ranges_m).map(|range_m| match range_m > 0.0 {
        true => format!("{range_m:.0} m"),
        false => "unknown".to_owned(),
    });
    let mut lines = vec![format!(
        "{} units, {} kbit/s, 40% jamming, {:.0}% fading; ranges: ground {ground_m}, mixed {mixed_m}, elevated {elevated_m}",
        report.unit_count,
        report.bitrate_bps / 1000,
        report.fading_loss * 100.0,
    )];
    if !report.omitted_units.is_empty() {
        let names = format_list(&report.omitted_units);
        lines.push(format!(
            "Left out for lack of a recent, trusted position: {names}"
        ));
    }
    lines.push(String::new());
    lines.push(format_table(
        &HEADER,
        report.options.iter().map(format_row),
        1..6,
    ));
    // The table has the counts for each site, and the JSON their lists.
    let last = report.options.iter().skip(1).next_back();
    for option in report.options.first().into_iter().chain(last) {
        let sites = format_sites(option);
        if !option.cut_off_units.is_empty() {
            lines.push(format!(
                "\nCut off (sites: {sites}): {}",
                format_list(&option.cut_off_units)
            ));
        }
        let points = &option.single_points_of_failure;
        if !points.is_empty() {
            lines.push(format!(
                "\nSingle points of failure (sites: {sites}), with the units behind each:"
            ));
        }
        for point in points.iter().take(MAX_LISTED_COUNT) {
            lines.push(format!(
                "  {}: {}",
                escape_controls(&point.unit),
                format_list(&point.dependent_units)
            ));
        }
        if points.len() > MAX_LISTED_COUNT {
            lines.push(format!("  and {} more", points.len() - MAX_LISTED_COUNT));
        }
    }
    lines.join("\n")
}

fn format_row(option: &Assessment) -> Vec<String> {
    vec![
        format_sites(option),
        format!("{:.1}", option.forwarder_count),
        option.hop_count.to_string(),
        format!("{:.0}%", option.load_fraction * 100.0),
        option.cut_off_units.len().to_string(),
        option.single_points_of_failure.len().to_string(),
        match option.is_past_capacity {
            true => "exceeded".to_owned(),
            false => format!("fits (fixes per signature: {})", option.fixes_per_signature),
        },
    ]
}

fn format_sites(option: &Assessment) -> String {
    match &option.sites[..] {
        [] => "none".to_owned(),
        [name] => escape_controls(name),
        names => format!("all {}", names.len()),
    }
}

fn format_list(names: &[String]) -> String {
    let text = escape_controls(&names[..names.len().min(MAX_LISTED_COUNT)].join(", "));
    match names.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => text,
        count => format!("{text} and {count} more"),
    }
}
