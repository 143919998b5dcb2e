//! The summary of ages in the status.

use firemesh_types::{FeedEvent, Trust};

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
