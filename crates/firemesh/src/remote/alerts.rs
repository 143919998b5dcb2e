//! The alerts as text for a terminal.

use firemesh_node::alerts::AlertReport;

use super::display::{escape_controls, format_age, format_table};

const HEADER: [&str; 6] = ["ALERT", "UNITS", "LATITUDE", "LONGITUDE", "AGE", "DETAILS"];

pub fn format_alerts(report: &AlertReport) -> String {
    let mut lines = match report.alerts.as_deref() {
        None => Vec::new(),
        Some([]) => vec!["No alerts.".to_owned()],
        Some(alerts) => {
            let format_degrees =
                |value: Option<f64>| value.map_or("-".into(), |deg| format!("{deg:.5}"));
            let rows = alerts.iter().map(|alert| {
                vec![
                    alert.kind.get_title().to_owned(),
                    escape_controls(&alert.callsigns.join(" and ")),
                    format_degrees(alert.latitude_deg),
                    format_degrees(alert.longitude_deg),
                    format_age(alert.position_age_ms),
                    escape_controls(&alert.describe_details()),
                ]
            });
            vec![format_table(&HEADER, rows, 2..5)]
        }
    };
    lines.extend(list_limitations(report));
    lines.join("\n")
}

/// Returns a sentence for each thing that the report does not cover.
pub fn list_limitations(report: &AlertReport) -> Vec<String> {
    let mut lines: Vec<_> = (report.incomplete_reasons.iter())
        .map(|reason| format!("Alerts may be missing: {}.", reason.get_description()))
        .collect();
    let heard_count = report.heard_without_position_count;
    for (count, description) in [
        (
            report.never_heard_count.saturating_sub(heard_count),
            "never heard",
        ),
        (heard_count, "heard without a position"),
    ] {
        if count > 0 {
            lines.push(format!(
                "Units that were {description}, and are not checked: {count}."
            ));
        }
    }
    if !report.has_perimeter {
        lines.push("Without a perimeter, crews are not checked against burned ground.".to_owned());
    }
    lines
}
