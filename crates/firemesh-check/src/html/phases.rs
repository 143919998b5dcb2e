//! The tables of the latency's phases and of the airtime's causes.

use maud::{Markup, html};

use crate::findings::format_name;
use crate::report::{Distribution, Report, SlowPairs};

pub fn render_phases(report: &Report) -> Markup {
    let (Some(phases), Some(traced)) = (&report.latency_phases_ms, &report.traced_pairs) else {
        return html! { p.note { "No pair was traced." } };
    };
    let groups: Vec<(&str, &SlowPairs)> = [
        ("slowest 1%", Some(&traced.slowest_percent)),
        ("late", traced.late.as_ref()),
    ]
    .into_iter()
    .filter_map(|(name, group)| Some((name, group?)))
    .collect();
    html! {
        p.note {
            "Milliseconds, over a uniform sample of " (traced.count) " pairs that were shown, with "
            (format!("{:.1}", traced.hop_count_mean)) " hops on average. The means sum to the total. "
            @if let Some(late) = &traced.late { (late.traced_count) " late pairs were traced too. " }
            "“Largest” is the share of those pairs whose longest phase, after the signature, is this one."
        }
        table {
            tr {
                th { "phase" }
                @for name in ["mean", "p50", "p90", "p99", "max"] { th.number { (name) } }
                @for (name, _) in &groups { th.number { (name) ":" br; "mean" } th.number { (name) ":" br; "largest" } }
            }
            @for (phase, distribution) in phases {
                tr {
                    td { (format_name(phase)) }
                    (render_distribution(distribution))
                    @for (_, group) in &groups {
                        td.number { (format!("{:.0}", group.mean_ms_by_phase[phase])) }
                        td.number { @if let Some(fraction) = group.fraction_by_largest_phase.get(phase) { (format!("{:.1}%", 100.0 * fraction)) } }
                    }
                }
            }
            tr {
                th { "total" }
                (render_distribution(&traced.latency_ms))
                @for (_, group) in &groups {
                    td.number { (format!("{:.0}", group.mean_ms_by_phase.values().sum::<f64>())) }
                    td {}
                }
            }
        }
    }
}

pub fn render_airtime_causes(report: &Report) -> Markup {
    let format_share = |share: f64| format!("{:.2}%", 100.0 * share);
    html! {
        @if let Some(shares) = &report.airtime.utilization_by_cause {
            table {
                tr { th { "cause" } th.number { "share of the channel" } }
                @for (cause, &share) in shares { tr { td { (format_name(cause)) } td.number { (format_share(share)) } } }
                tr { th { "total" } td.number { (format_share(shares.values().sum())) } }
            }
        }
    }
}

fn render_distribution(distribution: &Distribution) -> Markup {
    let percentiles = distribution.percentiles;
    html! {
        td.number { (format!("{:.0}", distribution.mean)) }
        @for value_ms in [percentiles.p50, distribution.p90, percentiles.p99, percentiles.max] { td.number { (value_ms) } }
    }
}
