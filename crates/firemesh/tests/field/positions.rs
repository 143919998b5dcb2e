//! Receivers that work, fall silent, lose their fix and start cold.

use std::collections::BTreeMap;
use std::fs;
use std::net::UdpSocket;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use firemesh_interop::time::parse_time;
use firemesh_node::api::{Condition, Unit};
use firemesh_node::clock::read_wall_clock_ms;

use crate::clients::{CotClient, TrafficListener};
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::{Receiver, format_epoch, format_sentence, sleep_until_next_epoch};
use crate::samples::read_sample;

/// Alpha has a silent receiver, for the test to drive. Bravo observes it.
struct Pair {
    alpha: Node,
    bravo: Node,
    alpha_receiver: Receiver,
    traffic: TrafficListener,
    _bravo_receiver: Receiver,
    _fleet: Fleet,
}

impl Pair {
    fn start() -> Self {
        let (fleet, traffic) = (Fleet::enroll(), TrafficListener::start());
        let (alpha_receiver, bravo_receiver) =
            (Receiver::start_silent(), Receiver::start_stationary(4.0));
        let bravo_config = format!("{}\n{}", bravo_receiver.format_config(), traffic.config);
        let bravo = fleet.start_configured_node("units/0001-bravo", &bravo_config);
        let alpha = fleet.start_node("units/0000-alpha", &alpha_receiver);
        bravo.wait_until_live("Bravo");
        alpha_receiver.wait_for_connection();
        Self {
            alpha,
            bravo,
            alpha_receiver,
            traffic,
            _bravo_receiver: bravo_receiver,
            _fleet: fleet,
        }
    }
}

fn get_fix_time_ms(unit: &Unit) -> i64 {
    parse_time(unit.fix_time.as_ref().unwrap()).unwrap()
}

fn is_near(unit: &Unit, latitude_deg: f64, longitude_deg: f64) -> bool {
    (unit.latitude_deg - latitude_deg)
        .abs()
        .max((unit.longitude_deg - longitude_deg).abs())
        < 0.6e-5
}

#[test]
fn replayed_log_is_the_track_that_another_node_serves() {
    let Some(log) = read_sample("nmea/neo-m8n.log") else {
        return;
    };
    // Read apart from the product's decoder.
    let expected_track: Vec<[f64; 3]> = (String::from_utf8_lossy(&log).lines())
        .filter(|line| line.starts_with("$GNGGA"))
        .map(|line| {
            let parse_field = |index| line.split(',').nth(index).unwrap().parse::<f64>().unwrap();
            let to_degrees = |value: f64| (value / 100.0).floor() + value % 100.0 / 60.0;
            [
                to_degrees(parse_field(2)),
                -to_degrees(parse_field(4)),
                parse_field(9) + parse_field(11),
            ]
        })
        .collect();
    let pair = Pair::start();
    let mut shown_fixes = BTreeMap::new();
    pair.alpha_receiver.play_log(&log);
    check_repeatedly(Duration::from_secs(expected_track.len() as u64 + 4), || {
        shown_fixes.extend(
            pair.bravo
                .find_unit("Alpha")
                .map(|unit| (get_fix_time_ms(&unit), unit)),
        );
    });
    let last_time_ms = get_fix_time_ms(&pair.alpha.find_unit("Alpha").unwrap());
    assert_eq!(shown_fixes.keys().last(), Some(&last_time_ms));
    // A node signs from its second epoch on, and the first updates wait for a relay.
    assert!(
        shown_fixes.len() + 4 >= expected_track.len(),
        "{shown_fixes:?}"
    );
    for (time_ms, unit) in shown_fixes {
        let index = expected_track.len() - 1 - (last_time_ms - time_ms) as usize / 1000;
        let [latitude_deg, longitude_deg, altitude_m] = expected_track[index];
        assert!(
            is_near(&unit, latitude_deg, longitude_deg),
            "{index}: {unit:?}"
        );
        assert!((unit.altitude_hae_m.unwrap() - altitude_m).abs() <= 0.51);
    }
}

#[test]
fn log_file_is_replayed_at_its_own_times_and_past_epochs_are_skipped() {
    let fleet = Fleet::enroll();
    let start_ms = read_wall_clock_ms() / 1000 * 1000;
    let to_north_minutes = |time_ms: i64| 4.0 + (time_ms - start_ms) as f64 * 3e-6;
    let log: String = (-60..60)
        .map(|second| start_ms + second * 1000)
        .map(|time_ms| format_epoch(time_ms, to_north_minutes(time_ms)))
        .collect();
    fs::write(fleet.get_path("units/0000-alpha/track.log"), log).unwrap();
    let _alpha =
        fleet.start_configured_node("units/0000-alpha", "position.nmea_file.path = 'track.log'");
    let receiver = Receiver::start_stationary(4.0);
    let bravo = fleet.start_node("units/0001-bravo", &receiver);
    bravo.wait_until_live("Alpha");
    check_repeatedly(Duration::from_secs(5), || {
        let unit = bravo.find_unit("Alpha").unwrap();
        let time_ms = get_fix_time_ms(&unit);
        assert!(
            (0..4000).contains(&(read_wall_clock_ms() - time_ms)),
            "{unit:?}"
        );
        assert!(
            is_near(&unit, 44.0 + to_north_minutes(time_ms) / 60.0, -121.3),
            "{unit:?}"
        );
    });
}

#[test]
fn silent_receiver_leaves_a_heard_unit_with_an_old_fix() {
    let pair = Pair::start();
    let last_fix_ms = read_wall_clock_ms() / 1000 * 1000 + 5000;
    pair.alpha_receiver
        .set_script(move |time_ms| match time_ms <= last_fix_ms {
            true => format_epoch(time_ms, 4.1),
            false => String::new(),
        });
    pair.bravo.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| {
        get_fix_time_ms(unit) == last_fix_ms
    });

    let mut cot = CotClient::connect(&pair.bravo);
    while read_wall_clock_ms() < last_fix_ms + 30_000 {
        let event = cot.read_event_of("firemesh-0");
        assert_eq!(event.get_time_ms("time"), last_fix_ms);
        assert!(event.get_time_ms("stale") <= event.get_time_ms("start").max(last_fix_ms + 10_000));
    }
    assert!(
        cot.read_event_of("firemesh-0")
            .get_attribute("callsign")
            .starts_with("Alpha [")
    );
    let unit = pair.bravo.find_unit("Alpha").unwrap();
    assert!((29_500..35_000).contains(&unit.age_ms.unwrap()), "{unit:?}");
    assert!(unit.last_heard_ms.unwrap() < 3500, "{unit:?}");
    assert_ne!(unit.condition, Condition::Live);

    let reports = Vec::from_iter(pair.traffic.reports.try_iter());
    assert!(!reports.is_empty());
    for (arrival_ms, report) in reports {
        let age_ms = arrival_ms - last_fix_ms;
        assert!(
            age_ms < 5000 && i64::from(report.tslc) * 1000 + 500 >= age_ms,
            "{age_ms}: {report:?}"
        );
    }
}

#[test]
fn node_reconnects_to_its_receiver() {
    let pair = Pair::start();
    pair.alpha_receiver
        .set_script(|time_ms| format_epoch(time_ms, 4.1));
    pair.bravo.wait_until_live("Alpha");
    pair.alpha_receiver.close_connections();
    let closed_ms = read_wall_clock_ms();
    pair.bravo
        .wait_for_unit("Alpha", Duration::from_secs(6), |unit| {
            get_fix_time_ms(unit) > closed_ms
        });
}

#[test]
fn udp_server_that_sends_sentences_without_line_feeds_is_read() {
    let (fleet, server) = (Fleet::enroll(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let config = format!(
        "position.nmea.link = 'udpout:{}'",
        server.local_addr().unwrap()
    );
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    server.set_read_timeout(Some(STARTUP_TIMEOUT)).unwrap();
    let (_, mut client) = server.recv_from(&mut [0; 16]).unwrap();
    server.set_nonblocking(true).unwrap();
    wait_until("Alpha has a position", STARTUP_TIMEOUT, || {
        let sentences = format_epoch(sleep_until_next_epoch(1000), 4.1);
        client = server
            .recv_from(&mut [0; 16])
            .map_or(client, |(_, sender)| sender);
        for sentence in sentences.lines() {
            server.send_to(sentence.as_bytes(), client).unwrap();
        }
        alpha.find_unit("Alpha")
    });
}

#[test]
fn lost_fix_keeps_the_last_position_and_ages_it() {
    let Some(log) = read_sample("nmea/bu353-glonass.log") else {
        return;
    };
    let pair = Pair::start();
    pair.alpha_receiver.play_log(&log);
    let last_unit = wait_until("the fix is 8 s old", Duration::from_secs(25), || {
        let unit = pair.bravo.find_unit("Alpha")?;
        assert!((unit.latitude_deg - 55.6866).abs() < 1e-3, "{unit:?}");
        (unit.age_ms? > 8000).then_some(unit)
    });
    assert_eq!(last_unit.condition, Condition::NoFix);
    assert!(is_near(
        &last_unit,
        55.0 + 41.1973 / 60.0,
        37.0 + 37.2934 / 60.0
    ));
    let event = CotClient::connect(&pair.bravo).read_event_of("firemesh-0");
    assert!(
        event
            .get_attribute("callsign")
            .starts_with("Alpha [NO FIX ")
    );
    assert_eq!(event.get_attribute("lat"), "55.68662");
}

#[test]
fn cold_start_shows_nothing_until_the_first_valid_fix() {
    let Some(log) = read_sample("nmea/mtk-3301.log") else {
        return;
    };
    let pair = Pair::start();
    pair.alpha_receiver.play_log(&log);
    // The eighth epoch is the first with a valid fix.
    let first_fix_at =
        Instant::now() + Duration::from_millis(8000 - read_wall_clock_ms() as u64 % 1000);
    let unit = pair.bravo.wait_for_unit("Alpha", STARTUP_TIMEOUT, |_| true);
    let delay = Instant::now().checked_duration_since(first_fix_at);
    assert!(
        delay.is_some_and(|delay| delay <= Duration::from_secs(3)),
        "{delay:?}"
    );
    assert!((unit.latitude_deg - 52.21636).abs() < 1e-4, "{unit:?}");
    assert_eq!((unit.condition, unit.suspicion), (Condition::Live, None));
}

#[test]
fn status_names_the_position_source_and_follows_its_state() {
    let fleet = Fleet::enroll();
    let receiver = Receiver::start_silent();
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    let wait_for_state = |state: &str| {
        crate::fleet::wait_until(state, STARTUP_TIMEOUT, || {
            let status = fleet.run_command(&format!("status --api {}", alpha.format_url("")));
            let line = status
                .lines()
                .find(|line| line.starts_with("Position source nmea tcp:"))?;
            line.ends_with(&format!(": {state}")).then_some(())
        })
    };
    wait_for_state("no_data");
    receiver.set_script(|time_ms| format_epoch(time_ms, 4.0));
    wait_for_state("fix");
    receiver.set_script(|_| "noise\r\n".to_owned());
    wait_for_state("no_fix");
    receiver.set_script(|_| String::new());
    wait_for_state("no_data");
}

#[test]
fn single_fix_after_a_start_is_the_last_position() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_silent());
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    receiver.wait_for_connection();
    let mut has_fix = true;
    receiver.set_script(move |time_ms| {
        let epoch = format_epoch(time_ms, 6.0);
        if std::mem::take(&mut has_fix) {
            return epoch;
        }
        let bodies = epoch.lines().map(|line| &line[1..line.len() - 3]);
        let bodies = bodies.map(|body| body.replace(",W,1,", ",W,0,").replace(",A,", ",V,"));
        bodies.map(|body| format_sentence(&body)).collect()
    });
    let unit = alpha.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| {
        unit.condition == Condition::NoFix
    });
    assert!((unit.latitude_deg - 44.1).abs() < 1e-5, "{unit:?}");
}

/// Requires that Alpha never reads `no_fix` on its own node for 30 s, while its receiver follows
/// `script`. The only exception is the 3 s after the host has delayed the mock receiver or this test.
fn assert_always_live(mut script: impl FnMut(i64) -> String + Send + 'static) {
    const POLL_INTERVAL_MS: i64 = 100;
    const MAX_SCHEDULING_DELAY_MS: i64 = 100;
    const RECOVERY_MS: i64 = 3000;
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_silent());
    // Each delay is the range from the due time to the actual time.
    let (delay_sender, write_delays_ms) = mpsc::channel();
    let mut next_epoch_ms = None;
    receiver.set_script(move |time_ms| {
        let due_ms = next_epoch_ms.replace(time_ms + 1000).unwrap_or(time_ms);
        delay_sender.send(due_ms..read_wall_clock_ms()).ok();
        script(time_ms)
    });
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    alpha.wait_until_live("Alpha");
    let (mut delays_ms, mut no_fix_times_ms) = (Vec::new(), Vec::new());
    let start_ms = read_wall_clock_ms();
    while read_wall_clock_ms() < start_ms + 30_000 {
        let condition = alpha.find_unit("Alpha").unwrap().condition;
        let now_ms = read_wall_clock_ms();
        no_fix_times_ms.extend((condition == Condition::NoFix).then_some(now_ms));
        std::thread::sleep(Duration::from_millis(POLL_INTERVAL_MS as u64));
        delays_ms.push(now_ms + POLL_INTERVAL_MS..read_wall_clock_ms());
    }
    let end_ms = read_wall_clock_ms();
    delays_ms.extend((write_delays_ms.iter()).take_while(|delay_ms| delay_ms.start < end_ms));
    delays_ms.retain(|delay_ms| delay_ms.end - delay_ms.start > MAX_SCHEDULING_DELAY_MS);
    for time_ms in no_fix_times_ms {
        assert!(
            (delays_ms.iter())
                .any(|delay_ms| (delay_ms.start..delay_ms.end + RECOVERY_MS).contains(&time_ms)),
            "the unit reads no_fix {} ms after {start_ms}; delays: {delays_ms:?}",
            time_ms - start_ms
        );
    }
}

#[test]
fn receiver_that_reports_every_2_s_keeps_its_fix() {
    assert_always_live(|time_ms| match time_ms % 2000 {
        0 => format_epoch(time_ms, 4.0),
        _ => String::new(),
    });
}

#[test]
fn epoch_that_loses_its_last_sentence_keeps_its_fix() {
    assert_always_live(|time_ms| {
        let epoch = format_epoch(time_ms, 4.0);
        let sentences = epoch.split_inclusive('\n');
        sentences
            .take(2 - usize::from(time_ms % 5000 == 0))
            .collect()
    });
}
