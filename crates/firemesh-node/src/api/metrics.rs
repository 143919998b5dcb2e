//! The body of `GET /metrics`, in Prometheus's text format.

use firemesh_types::SigningState;
use prometheus::{CounterVec, Gauge, GaugeVec, Opts, Registry, TextEncoder};

use super::{Status, to_variant_name};
use crate::alerts::{AlertKind, AlertReport};

/// A value that the node does not know has no sample, so that it never reads as zero.
pub(super) fn encode_metrics(status: &Status, report: &AlertReport) -> prometheus::Result<String> {
    let registry = Registry::new_custom(Some("firemesh".to_owned()), None)?;
    let protocol = &status.mesh.protocol;
    let from_flag = |flag: bool| Some(f64::from(flag));
    let to_seconds = |milliseconds: u64| milliseconds as f64 / 1000.0;
    let perimeter = status.perimeter.as_ref();
    let is_evaluated = |kind| {
        let needs_perimeter = matches!(
            kind,
            AlertKind::InsideBurnedGround | AlertKind::NearBurnedGround
        );
        report.incomplete_reasons.is_empty() && (report.has_perimeter || !needs_perimeter)
    };
    #[rustfmt::skip]
    let gauges = [
        ("time_known", "1 if the node knows GNSS time.", from_flag(status.time.is_some())),
        ("unreadable_traffic", "1 while the node hears traffic and can read none.", from_flag(protocol.has_unreadable_traffic)),
        ("unheard", "1 while no other node confirms this unit's updates.", from_flag(protocol.is_unheard)),
        ("radio_problem", "1 while the status names a problem of the radio's network.", from_flag(protocol.radio_problem.is_some())),
        ("time_conflict", "1 while the receiver's time contradicts the node's.", from_flag(protocol.has_time_conflict)),
        ("alerts_complete", "1 while the node can evaluate every kind of alert.", from_flag(AlertKind::ALL.into_iter().all(is_evaluated))),
        ("signing", "1 while the node signs its own updates.", from_flag(protocol.signing == SigningState::Signing)),
        ("relay", "1 while the node is a relay.", from_flag(protocol.is_relay)),
        ("congested", "1 while the channel cannot carry every update.", from_flag(protocol.is_congested)),
        ("far_interval_seconds", "Time between the positions of a unit over 1.5 km away, while the mesh is thinning.", protocol.thinning.map(|thinning| f64::from(thinning.far_interval_ms) / 1000.0)),
        ("heard_relays", "Relays that the node hears.", Some(protocol.heard_relay_count as f64)),
        ("frame_loss_ratio", "Share of the heard relays' frames lost recently.", protocol.frame_loss),
        ("sent_airtime_ratio", "Share of the airtime that the node sends.", Some(status.mesh.sent_airtime_fraction)),
        ("heard_airtime_ratio", "Share of the airtime that the node hears.", Some(status.mesh.heard_airtime_fraction)),
        ("fixes_per_signature", "Fixes that one signature on air covers.", Some(protocol.fixes_per_signature.into())),
        ("hop_key_epoch", "Epoch of the hop key in use.", Some(protocol.hop_key_epoch.into())),
        ("marked_keys", "Keys that the node holds a proof against.", Some(status.marked_keys.len() as f64)),
        ("position_age_p50_seconds", "Median age of the positions.", status.age_ms.map(|age| to_seconds(age.p50))),
        ("position_age_p99_seconds", "99th percentile age of the positions.", status.age_ms.map(|age| to_seconds(age.p99))),
        ("position_age_max_seconds", "Age of the oldest position.", status.age_ms.map(|age| to_seconds(age.max))),
        ("perimeter_version", "Version of the perimeter.", perimeter.map(|perimeter| perimeter.version.into())),
        ("perimeter_mapped_age_seconds", "Time since the perimeter was mapped.", perimeter.and_then(|perimeter| perimeter.mapped_age_ms).map(to_seconds)),
    ];
    for (name, help, value) in gauges {
        if let Some(value) = value {
            let gauge = Gauge::new(name, help)?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
    }

    let units = GaugeVec::new(
        Opts::new("units", "Enrolled units, by condition."),
        &["condition"],
    )?;
    for (condition, &count) in &status.unit_counts {
        units
            .with_label_values(&[to_variant_name(condition)])
            .set(count as f64);
    }
    registry.register(Box::new(units))?;

    if let Some(alerts) = &report.alerts {
        let gauges = GaugeVec::new(Opts::new("alerts", "Listed alerts, by kind."), &["kind"])?;
        for kind in AlertKind::ALL {
            let count = alerts.iter().filter(|alert| alert.kind == kind).count();
            if count > 0 || is_evaluated(kind) {
                (gauges.with_label_values(&[to_variant_name(&kind)])).set(count as f64);
            }
        }
        registry.register(Box::new(gauges))?;
    }

    let options = Opts::new(
        "dropped_frames_total",
        "Received frames that were dropped, by reason.",
    );
    let dropped_frames = CounterVec::new(options, &["reason"])?;
    for (reason, &count) in &protocol.dropped_frames {
        dropped_frames
            .with_label_values(&[reason])
            .inc_by(count as f64);
    }
    registry.register(Box::new(dropped_frames))?;

    TextEncoder::new().encode_to_string(&registry.gather())
}
