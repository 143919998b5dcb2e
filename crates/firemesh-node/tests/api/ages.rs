//! Maximum ages, and the summary of ages in the status.

use firemesh_types::{FeedEvent, TimeBound, TimeOrigin, Trust, UnitId};

use crate::Server;
use crate::incident::{STALE_UNIT, UNTRUSTED_UNIT};

#[test]
fn revoked_units_do_not_count_in_the_ages_of_the_status() {
    let server = Server::start(20, "").unwrap();
    let get_max_age_ms = || {
        server.get_json("/v1/status")["age_ms"]["max"]
            .as_u64()
            .unwrap()
    };
    let oldest_age_ms = get_max_age_ms();
    assert!(oldest_age_ms >= 45_000);
    for unit in [STALE_UNIT, UNTRUSTED_UNIT].map(usize::from) {
        server.node.update_state(|state| {
            let mut entry = state.units[unit].as_ref().unwrap().entry.unwrap();
            entry.trust = Trust::Revoked;
            state.apply_event(&FeedEvent::Shown(entry));
        });
    }
    // The unit without a fix is 25 s younger.
    assert!((20_000..oldest_age_ms).contains(&get_max_age_ms()));
}

#[test]
fn maximum_ages_allow_for_the_bound_of_the_time_and_for_the_age_offset() {
    let server = Server::start(20, "").unwrap();
    server.node.update_state(|state| {
        let mut max_base = state.time_base.unwrap();
        max_base.offset_micros += 700_000;
        let origin = TimeOrigin::Neighbours;
        state.apply_event(&FeedEvent::TimeBoundSet(TimeBound { max_base, origin }));
        state.apply_event(&FeedEvent::AgeOffsetSet {
            unit: UnitId(0),
            offset_ms: 3_600_000,
        });
    });
    let picture = server.get_json("/v1/picture");
    assert_eq!(picture["time_source"], "neighbours");
    for unit in picture["units"].as_array().unwrap() {
        let age_ms = unit["age_ms"].as_u64().unwrap();
        assert_eq!(unit["age_max_ms"], age_ms + 700);
        assert_eq!(age_ms >= 3_600_000, unit["id"] == 0);
    }
}
