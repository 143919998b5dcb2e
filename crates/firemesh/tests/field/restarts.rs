//! What a node shows after a restart.

use std::time::Duration;

use firemesh_interop::time::parse_time;
use firemesh_node::alerts::{AlertKind, IncompleteReason};
use firemesh_node::api::Condition;
use firemesh_node::clock::read_wall_clock_ms;

use crate::alerts::{find_alert, get_report, start_crew_in_fire};
use crate::fleet::{Fleet, STARTUP_TIMEOUT, check_repeatedly};
use crate::receiver::{Receiver, format_epoch};

#[test]
fn node_restarted_alone_serves_the_last_positions_flagged_and_with_true_ages() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.2].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    let before = alpha.wait_until_live("Charlie");
    drop((alpha, charlie));

    // The second restart shows that a stored entry is kept until an update replaces it.
    drop(fleet.start_node("units/0000-alpha", &receivers[0]));
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let stored = alpha.find_unit("Charlie").expect("the first response");
    assert!(stored.is_from_before_restart && stored.sequence.is_none());
    assert_eq!(stored.condition, Condition::Stale);
    assert_eq!(stored.latitude_deg, before.latitude_deg);
    assert!(stored.fix_time >= before.fix_time);

    let aged = alpha.wait_for_unit("Charlie", STARTUP_TIMEOUT, |unit| unit.age_ms.is_some());
    let true_age_ms = read_wall_clock_ms() - parse_time(&aged.fix_time.unwrap()).unwrap();
    assert!((aged.age_ms.unwrap() as i64 - true_age_ms).abs() < 500);

    let _charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    let live = alpha.wait_until_live("Charlie");
    assert!(!live.is_from_before_restart && live.sequence > before.sequence);
}

#[test]
fn restarted_node_never_falls_back_to_the_older_update_of_its_only_neighbour() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
    bravo.wait_until_live("Charlie");
    fleet.set_connected(&bravo, false);
    std::thread::sleep(Duration::from_secs(4));
    let before = alpha.wait_until_live("Charlie");
    drop((alpha, charlie));
    assert!(bravo.find_unit("Charlie").unwrap().sequence < before.sequence);

    fleet.set_connected(&bravo, true);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    check_repeatedly(Duration::from_secs(20), || {
        let unit = alpha.find_unit("Charlie").unwrap();
        assert!(unit.fix_time >= before.fix_time, "{unit:?}");
        assert!(unit.sequence.is_none() || unit.sequence >= before.sequence);
    });
    alpha.wait_until_live("Bravo");
}

#[test]
fn entry_stored_under_a_time_that_was_ahead_does_not_freeze_its_unit() {
    let fleet = Fleet::enroll();
    let receiver = Receiver::start_silent();
    for skew_ms in [3_600_000, 0] {
        receiver.set_script(move |time_ms| format_epoch(time_ms + skew_ms, 4.0));
        let alpha = fleet.start_node("units/0000-alpha", &receiver);
        let _bravo = fleet.start_node("units/0001-bravo", &receiver);
        alpha.wait_until_live("Bravo");
    }
}

#[test]
fn revoked_neighbour_gives_a_restarted_node_no_all_clear() {
    let fleet = Fleet::enroll();
    let (alpha, charlie, receivers) = start_crew_in_fire(&fleet);
    let _bravo = fleet.start_node("units/0001-bravo", &receivers[0]);
    alpha.wait_until_live("Bravo");
    fleet.run_command("authority revoke authority Bravo --output revoked");
    alpha.submit_records(&fleet.get_path("revoked/records.bin"));
    drop((alpha, charlie));

    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    // Longer than a node with contact takes to catch up.
    check_repeatedly(Duration::from_secs(15), || {
        assert!(find_alert(&alpha, AlertKind::InsideBurnedGround).is_some());
        let reasons = get_report(&alpha).incomplete_reasons;
        assert!(
            matches!(
                reasons[..],
                [IncompleteReason::NoTime | IncompleteReason::NoContact]
            ),
            "{reasons:?}"
        );
    });
}
