use firemesh_check::record::{DiskMode, JammerPattern, SignedUpdate, TruthEvent};
use firemesh_check::{Clause, Promise};
use firemesh_types::{FeedEvent, GnssFix, HopKey, PictureEntry};

use crate::fixture::*;

#[test]
fn an_entry_must_equal_a_signed_update_in_every_field() {
    let clean = Run::new(3, 20.0).play();
    assert!(clean.assert_passes().promises[&Promise::Authenticity].checked > 300);
    let alterations: [fn(&mut PictureEntry); 9] = [
        |entry| entry.report.fix.as_mut().unwrap().latitude += 1,
        |entry| entry.report.fix.as_mut().unwrap().altitude_hae_m = None,
        |entry| entry.report.fix.as_mut().unwrap().climb = Some(1),
        |entry| entry.report.fix.as_mut().unwrap().time_ms += 1,
        |entry| entry.report.has_fix = false,
        |entry| entry.hash[15] ^= 1,
        |entry| entry.sequence += 1000,
        |entry| entry.key.epoch = 1,
        |entry| entry.key.unit = to_unit(77),
    ];
    for alter in alterations {
        // During the warm-up, because safety holds from time 0.
        let run = clean.with(|run| {
            run.edit_entries(1, 0, |_, entry| {
                if entry.sequence == to_slot(2.0) {
                    alter(entry)
                }
            })
        });
        let report = run.assert_violations(&[(Clause::UnsignedEntry, 1)]);
        let example = &report.promises[&Promise::Authenticity].examples[0];
        assert_eq!((example.observer, example.time_s), (1, 2.7));
    }
}

#[test]
fn an_entry_must_be_within_one_metre_and_one_metre_per_second_of_the_fix() {
    let clean = Run::new(3, 20.0).play();
    let shifts: [fn(&mut GnssFix, f64); 5] = [
        |fix, error| fix.latitude_deg += error / 111_195.0,
        |fix, error| fix.longitude_deg += error / 85_305.0,
        |fix, error| fix.altitude_hae_m = Some(100.0 - error),
        |fix, error| fix.ground_velocity_mps = Some([2.0, error]),
        |fix, error| fix.climb_mps = Some(error),
    ];
    for shift in shifts {
        let shift_fix = |error| {
            clean.with(|run| {
                let (_, TruthEvent::GnssEpoch { epoch, .. }) = &mut run.truth[20] else {
                    panic!("expected an epoch")
                };
                shift(epoch.fix.as_mut().unwrap(), error);
            })
        };
        shift_fix(0.99).assert_passes();
        shift_fix(1.01).assert_violations(&[(Clause::InaccurateEntry, 3)]);
    }
    clean
        .with(|run| drop(run.truth.remove(20)))
        .assert_violations(&[(Clause::InaccurateEntry, 3)]);
}

#[test]
fn an_update_without_a_position_may_keep_only_a_signed_one() {
    let empty_update = SignedUpdate {
        report: Default::default(),
        ..create_update(create_key(0, 0), 20.0)
    };
    let show_position_of = |origin| {
        let mut run = Run::new(2, 20.0).play();
        run.publish(0, 20.0, create_made_event(empty_update));
        let mut entry = create_entry(empty_update);
        entry.report.fix = create_update(create_key(origin, 0), 19.5).report.fix;
        run.publish(1, 20.0, FeedEvent::Shown(entry));
        run
    };
    show_position_of(0).assert_passes();
    show_position_of(1).assert_violations(&[(Clause::UnsignedEntry, 1)]);
}

/// Node 0 rotates at 12 s. Node 1 learns of it at 12.5 s, and node 2 at `learned_s`.
fn create_rotation(learned_s: f64) -> Run {
    create_rotation_in(Run::new(3, 40.0), learned_s)
}

fn create_rotation_in(mut run: Run, learned_s: f64) -> Run {
    let new_key = create_key(0, 1);
    run.truth.push((12.0, TruthEvent::KeyRotated { new_key }));
    for (index, time_s) in [12.0, 12.5, learned_s].into_iter().enumerate() {
        run.publish(index, time_s, FeedEvent::KeyReplaced(new_key));
    }
    run.play()
}

#[test]
fn a_thief_s_update_is_accepted_only_until_the_observer_knows_the_new_key() {
    let show_stolen_update = |time_s| {
        let mut run = create_rotation(12.5);
        let mut stolen = create_update(create_key(0, 0), 12.0);
        stolen.report.fix.as_mut().unwrap().latitude += 300;
        run.truth.push((12.0, TruthEvent::Signed(stolen)));
        run.publish(2, time_s, FeedEvent::Shown(create_entry(stolen)));
        run
    };
    show_stolen_update(12.4).assert_passes();
    show_stolen_update(12.6).assert_violations(&[(Clause::ShownUnderRetiredKey, 1)]);
}

#[test]
fn a_key_change_must_spread_within_ten_seconds_of_connection() {
    create_rotation(22.0).assert_passes();
    let late = create_rotation(22.1);
    late.assert_violations(&[(Clause::KeyChangeNotLearned, 1)]);
    late.with(|run| run.partition(&[0, 0, 1], 12.0..12.1))
        .assert_passes();
}

#[test]
fn a_restarted_node_must_know_a_key_change_again() {
    let run = create_rotation_in(
        Run::new(3, 40.0).with(|run| run.restart(2, 20.0..21.0, DiskMode::Empty)),
        12.5,
    );
    run.assert_violations(&[(Clause::KeyChangeNotLearned, 1)]);
    run.with(|run| run.publish(2, 34.0, FeedEvent::KeyReplaced(create_key(0, 1))))
        .assert_passes();
}

/// Node 3 is revoked at 12 s through node 0. Nodes 0 and 1 adopt the hop key at 15 s.
fn create_revocation(duration_s: f64) -> Run {
    let mut run = Run::new(4, duration_s);
    run.truth.push((
        12.0,
        TruthEvent::Revoked {
            keys: vec![create_key(3, 0)],
            via: to_unit(0),
            hop_key_epoch: 1,
        },
    ));
    (0..3).for_each(|index| run.publish(index, 13.0, FeedEvent::KeyRevoked(create_key(3, 0))));
    (0..2).for_each(|index| run.publish(index, 15.0, FeedEvent::HopKeyAdopted { epoch: 1 }));
    run
}

fn get_latency_until_revoked(origin: usize, _: usize, time_s: f64) -> Option<f64> {
    (origin != 3 || time_s < 12.0).then_some(LATENCY_S)
}

#[test]
fn nothing_new_is_shown_under_a_revoked_key() {
    let mut run = create_revocation(20.0).play_with(get_latency_until_revoked);
    run.publish(1, 13.0, create_shown_event(3, 11.5));
    run.assert_passes();
    run.publish(1, 14.0, create_shown_event(3, 12.0));
    run.assert_violations(&[(Clause::ShownUnderRetiredKey, 1)]);
}

#[test]
fn a_new_hop_key_must_be_in_use_within_twenty_seconds_even_under_a_keyed_jammer() {
    let adopt_at = |time_s| {
        create_revocation(40.0)
            .with(|run| run.publish(2, time_s, FeedEvent::HopKeyAdopted { epoch: 1 }))
            .play_with(get_latency_until_revoked)
    };
    adopt_at(32.0).assert_passes();
    adopt_at(32.1).assert_violations(&[(Clause::HopKeyNotAdopted, 1)]);
    let jammed = adopt_at(32.1).with(|run| {
        run.header
            .jammers
            .push(create_jammer(JammerPattern::Keyed, 1.0));
        run.truth.push((
            0.0,
            TruthEvent::JammerKeyed {
                jammer_index: 0,
                key: (&HopKey([0; 32])).into(),
            },
        ));
    });
    jammed.assert_violations(&[(Clause::HopKeyNotAdopted, 1)]);
}

#[test]
fn a_node_that_missed_the_hop_key_runs_from_ten_seconds_after_it_regains_a_path() {
    let mut run = create_revocation(50.0);
    run.partition(&[0, 0, 1, 0], 14.0..25.0);
    run.publish(2, 33.0, FeedEvent::HopKeyAdopted { epoch: 1 });
    let lose_until = |end_s: f64| {
        run.clone().play_with(|origin, observer, time_s| {
            let is_lost = (origin == 2 || observer == 2) && (14.0..end_s).contains(&time_s);
            get_latency_until_revoked(origin, observer, time_s).filter(|_| !is_lost)
        })
    };
    // The update made at 37 s is the last that meets the deadline of the one made at 35 s.
    lose_until(37.0).assert_passes();
    lose_until(37.5).assert_violations(&[(Clause::LateUpdate, 4)]);
}
