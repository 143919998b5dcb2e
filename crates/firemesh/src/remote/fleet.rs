//! The report of `firemesh fleet` as text for a terminal.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use firemesh_node::api::fleet::{Fleet, FleetUnit, FleetWarning};
use firemesh_node::api::to_variant_name;

use super::display::{escape_controls, format_age, format_condition, format_table};

const HEADER: [&str; 10] = [
    "CALLSIGN",
    "KIND",
    "STATE",
    "NET",
    "VERSION",
    "NEIGHBOURS",
    "LOSS",
    "BATTERY",
    "AGE",
    "WARNINGS",
];
const UNKNOWN: &str = "-";

/// The units with the most warnings come first, and then those with the highest loss.
pub fn format_fleet(fleet: &Fleet) -> String {
    let mut units = Vec::from_iter(&fleet.units);
    units.sort_by_key(|unit| {
        let loss_percent = unit.report.as_ref().map(|report| report.loss_percent);
        Reverse((unit.warnings.len(), loss_percent))
    });
    let mut version_counts = BTreeMap::<&str, usize>::new();
    for report in units.iter().filter_map(|unit| unit.report.as_ref()) {
        *version_counts.entry(&report.version).or_default() += 1;
    }
    let versions =
        (version_counts.iter()).map(|(version, count)| format!("; {count} run {version}"));
    format!(
        "{} of {} units have reported, {} with warnings{}\n\n{}",
        version_counts.values().sum::<usize>(),
        units.len(),
        (units.iter().filter(|unit| !unit.warnings.is_empty())).count(),
        escape_controls(&String::from_iter(versions)),
        format_table(&HEADER, units.iter().copied().map(format_row), 5..9),
    )
}

fn format_row(unit: &FleetUnit) -> Vec<String> {
    let format_percent = |percent: Option<u8>| Some(format!("{}%", percent?));
    let values = unit
        .report
        .as_ref()
        .map_or_else(Default::default, |report| {
            [
                report.net.as_deref().map(escape_controls),
                Some(escape_controls(&report.version)),
                Some(
                    (report.neighbour_count)
                        .map_or("no radio".to_owned(), |count| count.to_string()),
                ),
                format_percent(report.loss_percent),
                format_percent(report.battery_percent),
                Some(format_age(report.age_ms)),
            ]
        });
    let warnings = unit.warnings.iter().map(|warning| match warning {
        FleetWarning::NoStandby => format!("no standby (cuts off {})", unit.dependent_count),
        _ => to_variant_name(warning).replace('_', " "),
    });
    let mut row = vec![
        escape_controls(&unit.callsign),
        to_variant_name(&unit.kind),
        format_condition(unit.condition),
    ];
    row.extend(values.map(|value| value.unwrap_or_else(|| UNKNOWN.to_owned())));
    row.push(Vec::from_iter(warnings).join(", "));
    row
}
