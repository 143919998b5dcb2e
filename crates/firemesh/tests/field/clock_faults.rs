//! One of three receivers reports a wrong time, and is then corrected.

use std::time::Duration;

use firemesh_interop::time::{WEEK_ROLLOVER_MS, parse_time};
use firemesh_node::api::Condition;
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::Trust;

use crate::autopilot::start_drone;
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::{Receiver, format_epoch};

const HOUR_MS: i64 = 3_600_000;
const FAULT_DURATION: Duration = Duration::from_secs(15);

#[test]
fn receiver_that_jumps_an_hour_ahead_harms_no_one_and_recovers() {
    play_clock_fault(HOUR_MS, false);
}

#[test]
fn receiver_that_starts_an_hour_ahead_harms_no_one_and_recovers() {
    play_clock_fault(HOUR_MS, true);
}

#[test]
fn receiver_that_falls_1024_weeks_behind_harms_no_one_and_recovers() {
    play_clock_fault(-WEEK_ROLLOVER_MS, false);
}

#[test]
fn receiver_18_s_ahead_is_flagged_for_as_long_as_it_is_wrong() {
    for is_skewed_at_start in [false, true] {
        let fleet = Fleet::enroll();
        let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
        let set_skew =
            |skew_ms| receivers[0].set_script(move |time_ms| format_epoch(time_ms + skew_ms, 4.0));
        set_skew(if is_skewed_at_start { 18_000 } else { 0 });
        let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
        let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
        let charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
        bravo.wait_until_live("Charlie");
        charlie.wait_until_live("Bravo");
        if !is_skewed_at_start {
            alpha.wait_until_live("Bravo");
            set_skew(18_000);
        }
        let has_conflict = |node: &Node| node.get_mesh_status("has_time_conflict") == true;
        let is_flagged = || has_conflict(&alpha).then_some(());
        wait_until(
            "the conflict is flagged",
            Duration::from_secs(10),
            is_flagged,
        );
        check_repeatedly(FAULT_DURATION, || {
            assert!(has_conflict(&alpha));
            for (observer, callsign) in [(&bravo, "Charlie"), (&charlie, "Bravo")] {
                let unit = observer.find_unit(callsign).unwrap();
                assert_eq!(unit.condition, Condition::Live, "{unit:?}");
            }
        });
        assert!(!has_conflict(&bravo));
        set_skew(0);
        let is_cleared = || (!has_conflict(&alpha)).then_some(());
        wait_until("the flag clears", STARTUP_TIMEOUT, is_cleared);
    }
}

#[test]
fn drone_whose_autopilot_clock_is_off_is_shown_on_the_time_of_its_receiver() {
    for clock_error_ms in [1200, -5000] {
        let fleet = Fleet::enroll();
        let receiver = Receiver::start_stationary(4.1);
        let bravo = fleet.start_node("units/0001-bravo", &receiver);
        let (alpha, autopilot) = start_drone(&fleet);
        wait_until("the drone is live", STARTUP_TIMEOUT, || {
            autopilot.send_epoch(&alpha, clock_error_ms);
            (bravo.find_unit("Alpha")).filter(|unit| unit.condition == Condition::Live)
        });
        [&alpha, &bravo].into_iter().for_each(check_times);
    }
}

#[test]
fn signing_resumes_after_a_key_change_under_a_time_that_was_an_hour_ahead() {
    // The second key is not due yet under the corrected time, so the old key signs again.
    let later_time = jiff::Timestamp::now() + Duration::from_secs(1800);
    for (first_time, expected_epoch) in [(None, 1), (Some(later_time), 0)] {
        let fleet = Fleet::enroll();
        let receivers = [4.0, 4.1].map(Receiver::start_stationary);
        receivers[0].set_script(|time_ms| format_epoch(time_ms + HOUR_MS, 4.0));
        let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
        let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
        alpha.wait_until_live("Alpha");
        std::thread::sleep(Duration::from_secs(3));
        match first_time {
            Some(time) => fleet.schedule_rotation(time, "new"),
            None => _ = fleet.run_command("authority rotate authority Alpha --output new"),
        }
        alpha.install_identity(&fleet.get_path("new/0000-alpha/identity.key"));
        alpha.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| unit.key_epoch == 1);

        receivers[0].set_script(|time_ms| format_epoch(time_ms, 4.0));
        alpha.wait_for_unit("Alpha", Duration::from_secs(10), |unit| {
            parse_time(unit.fix_time.as_ref().unwrap()).unwrap() <= read_wall_clock_ms()
        });
        assert_eq!(bravo.wait_until_live("Alpha").key_epoch, expected_epoch);
    }
}

#[test]
fn stored_update_keeps_its_age_when_the_receiver_is_corrected_between_two_starts() {
    let fleet = Fleet::enroll();
    let receivers = [(); 2].map(|()| Receiver::start_silent());
    for receiver in &receivers {
        receiver.set_script(|time_ms| format_epoch(time_ms + 8000, 4.0));
    }
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    alpha.wait_until_live("Bravo");
    let heads_file = fleet.get_path("units/0000-alpha/state/heads");
    wait_until("the time is stored", STARTUP_TIMEOUT, || {
        heads_file.exists().then_some(())
    });
    drop((alpha, bravo));
    let stopped_ms = read_wall_clock_ms();
    receivers[0].set_script(|time_ms| format_epoch(time_ms, 4.0));
    std::thread::sleep(Duration::from_secs(8));
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let unit = alpha.wait_for_unit("Bravo", STARTUP_TIMEOUT, |unit| unit.age_ms.is_some());
    let fix_time_ms = read_wall_clock_ms() - unit.age_ms.unwrap() as i64;
    // The source's delay may differ between the starts.
    assert!(fix_time_ms <= stopped_ms + 2000, "{unit:?}");
}

#[test]
fn epochs_that_waited_while_the_node_was_stopped_do_not_set_its_time() {
    let fleet = Fleet::enroll();
    let receiver = Receiver::start_silent();
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    receiver.wait_for_connection();
    alpha.send_signal("STOP");
    receiver.set_script(|time_ms| format_epoch(time_ms, 4.0));
    std::thread::sleep(Duration::from_secs(6));
    receiver.set_script(|_| String::new());
    std::thread::sleep(Duration::from_secs(2));
    alpha.send_signal("CONT");
    check_repeatedly(Duration::from_secs(2), || {
        assert_eq!(alpha.get_picture().time, None)
    });
    receiver.set_script(|time_ms| format_epoch(time_ms, 4.0));
    alpha.wait_until_live("Alpha");
    check_times(&alpha);
}

#[test]
fn node_without_gnss_time_takes_its_neighbours_and_raises_alerts() {
    let fleet = Fleet::enroll();
    let receivers = [Receiver::start_stationary(4.0), Receiver::start_silent()];
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    charlie.wait_until_live("Alpha");
    check_times(&charlie);
    let (_, status) = fleet.run_node_command("status", &charlie);
    assert!(status.contains("(from the neighbours)"), "{status}");
    drop(alpha);
    wait_until("Alpha is overdue", STARTUP_TIMEOUT, || {
        let alerts = charlie.get_json("/v1/alerts")["alerts"].take();
        let is_overdue = |alert: &serde_json::Value| alert["id"] == "overdue-0";
        alerts.as_array()?.iter().any(is_overdue).then_some(())
    });
}

fn play_clock_fault(skew_ms: i64, is_skewed_at_start: bool) {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    let set_skew =
        |skew_ms| receivers[0].set_script(move |time_ms| format_epoch(time_ms + skew_ms, 4.0));
    if is_skewed_at_start {
        set_skew(skew_ms);
    }
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
    bravo.wait_until_live("Charlie");
    charlie.wait_until_live("Bravo");
    if !is_skewed_at_start {
        bravo.wait_until_live("Alpha");
        set_skew(skew_ms);
    }

    check_repeatedly(FAULT_DURATION, || {
        [&bravo, &charlie].into_iter().for_each(check_times)
    });
    bravo.wait_until_live("Charlie");
    let has_time_conflict = alpha.get_json("/v1/status")["mesh"]["has_time_conflict"] == true;
    let is_flagged = has_time_conflict || alpha.read_log().contains("week rollover");

    set_skew(0);
    let corrected_ms = read_wall_clock_ms();
    for observer in [&alpha, &bravo, &charlie] {
        observer.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| {
            let fix_time_ms = parse_time(unit.fix_time.as_ref().unwrap()).unwrap();
            unit.condition == Condition::Live
                && (corrected_ms..=read_wall_clock_ms()).contains(&fix_time_ms)
        });
        check_times(observer);
    }
    alpha.wait_until_live("Bravo");
    assert!(is_flagged, "the skew was not flagged while it lasted");
}

fn check_times(node: &Node) {
    let picture = node.get_picture();
    let now_ms = read_wall_clock_ms();
    assert!((parse_time(&picture.time.unwrap()).unwrap() - now_ms).abs() < 1000);
    for unit in picture.units {
        assert!(
            parse_time(unit.fix_time.as_ref().unwrap()).unwrap() <= now_ms,
            "{unit:?}"
        );
        assert!(
            unit.age_ms.is_some() && unit.trust == Trust::Trusted,
            "{unit:?}"
        );
    }
}
