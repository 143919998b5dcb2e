//! Traffic reports under the merge rule.

use firemesh_types::{MAX_REPORTED_TRACK_COUNT, MessageRefusal, PerimeterVertex, ReportedTrack};

use super::*;

fn create_track(callsign: &str) -> ReportedTrack {
    ReportedTrack {
        address: 1,
        callsign: callsign.to_owned(),
        fix: PerimeterVertex::default().into(),
        height_error_m: 0,
        age_ms: 0,
    }
}

fn sign_report(fleet: &Fleet, serial: u64) -> SignedMessage {
    fleet.sign(
        CREW,
        serial,
        MessageBody::Traffic(vec![create_track("N123")]),
    )
}

#[test]
fn only_a_report_that_is_known_to_be_fresh_is_taken_or_kept() {
    let fleet = Fleet::enroll();
    let report = sign_report(&fleet, 0);
    for (age_ms, expected) in [
        (Some(-1000), true),
        (Some(3000), true),
        (Some(-3000), false),
        (Some(4000), false),
        (None, false),
    ] {
        let (mut holder, mut node) = (fleet.start_node(), fleet.start_node());
        holder.merge(&report);
        let time_ms = age_ms.map(|age_ms| NOW_MS + age_ms);
        (holder.time_ms, node.time_ms) = (time_ms, time_ms);
        holder.refresh();
        assert_eq!(node.merge(&report), expected, "{age_ms:?}");
        assert_eq!(
            holder.list_shared().len(),
            usize::from(expected),
            "{age_ms:?}"
        );
    }
}

#[test]
fn key_has_one_report_in_each_interval_and_delays_no_emergency_with_more() {
    let fleet = Fleet::enroll();
    let count_taken = |interval_ms| {
        let mut node = fleet.start_node();
        let taken = (0..100).filter(|&serial| {
            node.now = node.now + Duration::from_millis(interval_ms);
            node.merge(&sign_report(&fleet, serial))
        });
        let taken_count = taken.count();
        assert_eq!(node.list_shared().len(), 1);
        assert!(node.merge(&fleet.raise_emergency(CREW, 0)));
        taken_count
    };
    assert_eq!(count_taken(2000), 100);
    assert!(count_taken(100) < 15);
}

#[test]
fn report_past_its_limits_is_invalid() {
    let mut distant = create_track("");
    distant.fix.latitude = i32::MAX;
    for tracks in [
        vec![create_track(""); MAX_REPORTED_TRACK_COUNT + 1],
        vec![create_track("<b>")],
        vec![create_track("N12345678")],
        vec![distant],
    ] {
        let result = MessageBody::Traffic(tracks).validate();
        assert_eq!(result, Err(MessageRefusal::InvalidTraffic));
    }
}
