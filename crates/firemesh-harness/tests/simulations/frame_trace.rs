//! The frame inspector must explain what the protocol really sends.

use firemesh_check::report::{AirtimeCause, Phase};
use firemesh_types::FrameType;

/// Crews on a line of several hops, so that pairs need collectors and forwarders.
const SCENARIO: &str = r#"
name = "trace"
duration_s = 20

[[group]]
name = "crews"
kind = "crew"
count = 20
layout = { shape = "line", from_m = [0, 0], to_m = [4000, 0] }

[[jammer]]
pattern = "random"
loss = 0.4

[channel]
"#;

#[test]
fn every_display_and_every_frame_of_a_jammed_mesh_is_explained() {
    for radio in ["hopping", "ip"] {
        let report = crate::support::simulate_text(&format!("{SCENARIO}radio = \"{radio}\""));
        let (phases, traced) = (
            report.latency_phases_ms.unwrap(),
            report.traced_pairs.unwrap(),
        );
        assert_eq!(
            Some(traced.latency_ms.percentiles),
            report.latency_ms,
            "{radio}"
        );
        let sum_ms: f64 = phases.values().map(|phase| phase.mean).sum();
        assert!((sum_ms - traced.latency_ms.mean).abs() < 1e-6, "{radio}");
        assert_eq!(phases[&Phase::Untraced].percentiles.max, 0, "{radio}");
        for phase in [
            Phase::UplinkRepeats,
            Phase::CollectorHold,
            Phase::Repeats,
            Phase::Verification,
        ] {
            assert!(phases[&phase].mean > 0.0, "{radio}: {phase:?}");
        }
        assert!(
            (2.0..4.0).contains(&traced.hop_count_mean),
            "{radio}: {traced:?}"
        );

        let shares = report.airtime.utilization_by_cause.unwrap();
        assert!(
            (shares.values().sum::<f64>() - report.airtime.utilization).abs() < 1e-5,
            "{radio}"
        );
        assert!(
            !shares.contains_key(&AirtimeCause::Other),
            "{radio}: {shares:?}"
        );
        assert!(shares[&AirtimeCause::Lost] > 0.0, "{radio}");
        // The protocol's own labels of its frames agree with their contents.
        let types = report.airtime.utilization_by_frame_type;
        // Polls ride in other frames too.
        let poll_shares = types[&FrameType::Poll]..types[&FrameType::Poll] + 0.01;
        assert!(
            poll_shares.contains(&(shares[&AirtimeCause::Poll] + 1e-5)),
            "{radio}"
        );
        for (cause, frame_type) in [
            (AirtimeCause::Pull, FrameType::Pull),
            // Every node has the whole roster, so no record is sent.
            (AirtimeCause::KeyRequest, FrameType::Record),
        ] {
            assert!(
                (shares[&cause] - types[&frame_type]).abs() < 1e-5,
                "{radio}: {cause:?}"
            );
        }
    }
}
