//! Zones under the merge rule.

use firemesh_log::MAX_MESSAGE_BYTES;
use firemesh_types::{
    KeyId, MAX_EXCLUDED_KEY_COUNT, MAX_LABEL_BYTES, MAX_ZONE_VERTEX_COUNT, MessageRefusal,
    PerimeterVertex, Zone, ZoneKind, ZoneShape,
};

use super::*;

const CREW_QUOTA: i64 = 16;
const LARGEST_KEY: KeyId = KeyId {
    unit: UnitId(u16::MAX),
    epoch: u16::MAX,
};

pub fn create_zone(kind: ZoneKind, lifetime_s: i64) -> MessageBody {
    MessageBody::Zone(Box::new(Zone {
        kind,
        name: String::new(),
        shape: ZoneShape::Circle {
            center: PerimeterVertex::default(),
            radius_m: 100,
        },
        expiry_ms: NOW_MS + lifetime_s * 1000,
        drawing_tag: None,
        excluded_keys: Vec::new(),
    }))
}

fn create_spot_fire(number: i64, lifetime_s: i64) -> MessageBody {
    let zone = Zone {
        name: number.to_string(),
        ..create_zone(ZoneKind::SpotFire, lifetime_s)
            .get_zone()
            .unwrap()
            .clone()
    };
    MessageBody::Zone(zone.into())
}

fn create_withdrawal(zone: MessageId) -> MessageBody {
    MessageBody::Cancellation {
        target: zone,
        on_behalf_of: None,
    }
}

#[test]
fn shared_zones_depend_on_neither_order_nor_the_time_of_arrival() {
    let fleet = Fleet::enroll();
    for seed in 0..30 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut messages = Vec::new();
        for serial in 0..40 {
            let body = create_zone(ZoneKind::SpotFire, rng.random_range(1..100));
            let zone = fleet.sign(CREW, serial, body);
            let canceller = rng.random_range(0..6);
            messages.extend((canceller <= CREW).then(|| fleet.cancel(canceller, &zone)));
            messages.push(zone);
        }
        let (mut early, mut late) = (fleet.start_node(), fleet.start_node());
        early.merge_slowly(&messages);
        let time_ms = Some(NOW_MS + rng.random_range(0..90_000));
        (early.time_ms, late.time_ms) = (time_ms, time_ms);
        early.refresh();
        messages.shuffle(&mut rng);
        late.merge_slowly(&messages);
        assert!(!early.list_shared().is_empty(), "seed {seed}");
        assert!(early.list_shared() == late.list_shared(), "seed {seed}");
    }
}

#[test]
fn withdrawn_zone_stays_away_after_shorter_ones_have_filled_the_quota_and_expired() {
    let fleet = Fleet::enroll();
    let zone = fleet.sign(CREW, 0, create_zone(ZoneKind::SpotFire, 1000));
    let (withdrawal, mut node) = (fleet.cancel(COMMAND, &zone), fleet.start_node());
    node.merge(&withdrawal);
    for serial in 1..=CREW_QUOTA as u64 {
        node.merge_slowly([&fleet.sign(CREW, serial, create_zone(ZoneKind::SpotFire, 10))]);
    }
    node.time_ms = Some(NOW_MS + 10_000);
    node.refresh();
    assert!(!node.merge(&zone));
    node.assert_shares(&[&withdrawal]);
    node.time_ms = Some(NOW_MS + 1_000_000);
    node.refresh();
    assert!(!node.merge(&zone) && !node.merge(&withdrawal));
    node.assert_shares(&[]);
}

#[test]
fn author_displaces_no_zone_that_is_in_effect() {
    let fleet = Fleet::enroll();
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    let mut sign_bodies = |bodies: &[MessageBody]| {
        node.run_author(&fleet, |store, signatory| {
            author.sign_bodies(store, signatory, bodies)
        })
    };
    let zones = Vec::from_iter((1..=30).map(|index| create_spot_fire(index, 10 * index)));
    let refusal = Err(MessageRefusal::TooManyZones(CREW_QUOTA as usize));
    assert_eq!(sign_bodies(&zones), refusal);
    let ids = sign_bodies(&zones[1..=CREW_QUOTA as usize]).unwrap();
    assert_eq!(sign_bodies(&zones[29..]), refusal);
    assert_eq!(
        sign_bodies(&[zones[29].clone(), create_withdrawal(ids[1])]),
        refusal
    );
    assert_eq!(
        sign_bodies(&[zones[0].clone(), create_withdrawal(ids[0])]),
        refusal
    );
    sign_bodies(&[zones[29].clone(), create_withdrawal(ids[0])]).unwrap();
    assert_eq!(node.list_shared().len(), CREW_QUOTA as usize);
}

#[test]
fn crew_marks_only_spot_fires_and_withdraws_only_its_own() {
    let fleet = Fleet::enroll();
    let sign_body = |body, attachment| {
        SignedMessage::sign(&fleet.identities[CREW], create_stamp(0), body, attachment)
    };
    let other = fleet.sign(3, 0, create_zone(ZoneKind::SpotFire, 10));
    for (body, attachment) in [
        (create_zone(ZoneKind::SafetyZone, 10), None),
        (create_zone(ZoneKind::DropZone, 10), None),
        (create_zone(ZoneKind::NoFlyZone, 10), None),
        (create_withdrawal(get_id(&other)), Some(&other)),
    ] {
        let result = sign_body(body, attachment);
        assert!(matches!(result, Err(MessageRefusal::NoCommandRole(_))));
    }
}

#[test]
fn revocation_removes_a_safety_zone_and_keeps_a_hazard_shown() {
    let mut fleet = Fleet::enroll();
    let [safety_zone, drop_zone] = [ZoneKind::SafetyZone, ZoneKind::DropZone]
        .map(|kind| fleet.sign(COMMAND, 0, create_zone(kind, 1000)));
    let mut node = fleet.start_node();
    node.merge_slowly([&safety_zone, &drop_zone]);
    fleet.revoke(COMMAND);
    node.directory = fleet.load_directory();
    node.refresh();
    let changes = node.store.take_changes().into_iter();
    let removed_ids = Vec::from_iter(changes.filter_map(|change| match change {
        MessageChange::Removed(id) => Some(id),
        _ => None,
    }));
    assert_eq!(removed_ids, [get_id(&safety_zone)]);
    assert!(!node.merge(&safety_zone));
    node.assert_shares(&[&drop_zone]);
}

#[test]
fn largest_zone_fits_into_its_withdrawal() {
    let fleet = Fleet::enroll();
    let vertices = (0..MAX_ZONE_VERTEX_COUNT as i32).map(|index| PerimeterVertex {
        latitude: (8_000_000 + index) * (1 - index % 2 * 2),
        longitude: 17_000_000 * (1 - index % 2 * 2),
    });
    let zone = Zone {
        kind: ZoneKind::NoFlyZone,
        name: "x".repeat(MAX_LABEL_BYTES),
        shape: ZoneShape::Polygon(vertices.collect()),
        expiry_ms: UnixMs::MAX - (1 << 50),
        drawing_tag: Some(u32::MAX),
        excluded_keys: vec![LARGEST_KEY; MAX_EXCLUDED_KEY_COUNT],
    };
    let zone = fleet.sign(COMMAND, u64::MAX, MessageBody::Zone(zone.into()));
    // Its revision takes five bytes, and both other numbers of its correction ten.
    let zone = (zone.sign_renewal(&fleet.identities[COMMAND], 1 << 45, UnixMs::MAX)).unwrap();
    let time_ms = i64::MIN / 4 * 3;
    let zone = (zone.sign_renewal(&fleet.identities[COMMAND], time_ms, UnixMs::MAX)).unwrap();
    let withdrawal = fleet.cancel(COMMAND, &zone);
    assert!(withdrawal.get_bytes().len() <= MAX_MESSAGE_BYTES);
    assert!(fleet.start_node().merge(&withdrawal));
}

#[test]
fn withdrawal_by_a_revoked_key_lapses_only_for_a_hazard() {
    for (kind, is_lapsed) in [(ZoneKind::DropZone, true), (ZoneKind::SafetyZone, false)] {
        let mut fleet = Fleet::enroll();
        let withdrawal = fleet.cancel(1, &fleet.sign(COMMAND, 0, create_zone(kind, 1000)));
        let mut node = fleet.start_node();
        node.merge(&withdrawal);
        fleet.revoke(1);
        node.directory = fleet.load_directory();
        for _ in 0..2 {
            node.now = node.now + Duration::from_secs(60);
            node.refresh();
        }
        let is_removed = (node.store.take_changes().iter()).any(
            |change| matches!(change, MessageChange::Removed(id) if *id == get_id(&withdrawal)),
        );
        assert_eq!(is_removed, is_lapsed, "{kind:?}");
    }
}

#[test]
fn withdrawal_by_a_revoked_key_reaches_a_node_that_holds_its_safety_zone() {
    let mut fleet = Fleet::enroll();
    let zone = fleet.sign(COMMAND, 0, create_zone(ZoneKind::SafetyZone, 1000));
    let withdrawal = fleet.cancel(1, &zone);
    let (mut witness, mut absent) = (fleet.start_node(), fleet.start_node());
    assert!(witness.merge(&withdrawal) && absent.merge(&zone));
    fleet.revoke(1);
    for node in [&mut witness, &mut absent] {
        node.directory = fleet.load_directory();
        node.refresh();
    }
    assert!(
        (witness.list_shared().iter()).any(|bytes| absent.merge_bytes(bytes)),
        "the withdrawal has not reached the node that was away"
    );
}

#[test]
fn withdrawal_by_a_revoked_key_travels_in_place_of_its_safety_zone_in_any_order() {
    let mut fleet = Fleet::enroll();
    let zone = fleet.sign(COMMAND, 0, create_zone(ZoneKind::SafetyZone, 1000));
    let withdrawal = fleet.cancel(1, &zone);
    let mut witness = fleet.start_node();
    witness.merge(&withdrawal);
    fleet.revoke(1);
    witness.directory = fleet.load_directory();
    witness.refresh();
    witness.assert_shares(&[&withdrawal]);
    for messages in [[&zone, &withdrawal], [&withdrawal, &zone]] {
        let mut node = fleet.start_node();
        node.merge_slowly(messages);
        node.assert_shares(&[&withdrawal]);
    }
}

#[test]
fn revoked_key_withdraws_neither_a_hazard_nor_a_safety_zone_from_after_its_revocation() {
    let mut fleet = Fleet::enroll();
    let hazard = fleet.sign(COMMAND, 0, create_zone(ZoneKind::DropZone, 1000));
    fleet.revoke(1);
    let mut node = fleet.start_node();
    let signatory = Signatory {
        context: MessageContext {
            directory: &node.directory,
            now: node.now,
            time_ms: node.time_ms,
        },
        identity: &fleet.identities[COMMAND],
        wall_clock_ms: 0,
    };
    let bodies = [create_zone(ZoneKind::SafetyZone, 1000)];
    (MessageAuthor::new([0; 32]).sign_bodies(&mut node.store, signatory, &bodies)).unwrap();
    let bytes = node.list_shared().pop_first().unwrap();
    let zone = SignedMessage::verify(&bytes, &|key| node.directory.get_certificate(key)).unwrap();
    node.merge(&hazard);
    for target in [&zone, &hazard] {
        assert!(!node.merge(&fleet.cancel(1, target)));
    }
    node.assert_shares(&[&zone, &hazard]);
}

#[test]
fn full_list_of_excluded_keys_excludes_every_retired_key() {
    let mut fleet = Fleet::enroll();
    fleet.revoke(1);
    for (key_count, is_taken) in [
        (MAX_EXCLUDED_KEY_COUNT - 1, true),
        (MAX_EXCLUDED_KEY_COUNT, false),
    ] {
        let mut zone = create_zone(ZoneKind::SafetyZone, 1000)
            .get_zone()
            .unwrap()
            .clone();
        zone.excluded_keys = vec![LARGEST_KEY; key_count];
        let withdrawal = fleet.cancel(1, &fleet.sign(COMMAND, 0, MessageBody::Zone(zone.into())));
        assert_eq!(
            fleet.start_node().merge(&withdrawal),
            is_taken,
            "{key_count} keys"
        );
    }
}

#[test]
fn void_zone_is_reported_until_its_expiry_and_only_if_the_node_has_held_it() {
    let mut fleet = Fleet::enroll();
    let [held, late] =
        [0, 1].map(|serial| fleet.sign(COMMAND, serial, create_zone(ZoneKind::SafetyZone, 1000)));
    let mut node = fleet.start_node();
    node.merge(&held);
    node.store.take_changes();
    fleet.revoke(COMMAND);
    node.directory = fleet.load_directory();
    node.merge_slowly([&late, &fleet.cancel(1, &late)]);
    node.refresh();
    let changes = node.store.take_changes();
    assert!(
        matches!(&changes[..], [MessageChange::Unshared(_), MessageChange::Removed(_), MessageChange::Voided(zone)] if zone.id == get_id(&held)),
        "{changes:?}"
    );
    node.time_ms = Some(NOW_MS + 1_000_000);
    node.refresh();
    let changes = node.store.take_changes();
    assert!(
        matches!(changes[..], [MessageChange::Removed(id)] if id == get_id(&held)),
        "{changes:?}"
    );
}

#[test]
fn latest_correction_counts_and_revives_no_withdrawn_zone() {
    let fleet = Fleet::enroll();
    let shift_zone = |zone: &SignedMessage, shift_ms| {
        (zone.sign_again(&fleet.identities[COMMAND], shift_ms)).unwrap()
    };
    let first = fleet.sign(COMMAND, 0, create_zone(ZoneKind::SafetyZone, 100));
    let second = shift_zone(&first, 900_000);
    let third = shift_zone(&second, -400_000);
    let zone = third.get_message().body.get_zone().unwrap();
    assert_eq!(
        (get_id(&third), zone.expiry_ms),
        (get_id(&first), NOW_MS + 600_000)
    );
    assert_eq!(first.sign_again(&fleet.identities[1], 1), None);
    for messages in [[&first, &second, &third], [&third, &second, &first]] {
        let mut node = fleet.start_node();
        node.merge_slowly(messages);
        node.assert_shares(&[&third]);
        let withdrawal = fleet.cancel(1, &first);
        node.merge(&withdrawal);
        node.assert_shares(&[&withdrawal]);
        node.time_ms = Some(NOW_MS + 100_000);
        node.refresh();
        node.assert_shares(&[]);
    }
}

#[test]
fn neighbour_lacks_no_zone_at_any_point_of_a_renewal_of_the_whole_quota() {
    let fleet = Fleet::enroll();
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    let (mut neighbour, mut ids) = (fleet.start_node(), Vec::new());
    for lifetime_s in [100, 2000, 5000] {
        let zones = (0..CREW_QUOTA).map(|number| create_spot_fire(number, lifetime_s));
        let bodies = Vec::from_iter(zones.chain(ids.iter().copied().map(create_withdrawal)));
        let new_ids = node.run_author(&fleet, |store, signatory| {
            author.sign_bodies(store, signatory, &bodies)
        });
        assert!(ids.is_empty() || new_ids.as_ref() == Ok(&ids));
        ids = new_ids.unwrap();
        for bytes in node.list_shared() {
            assert!(neighbour.merge_bytes(&bytes));
            let signed = SignedMessage::verify(&bytes, &|key| node.directory.get_certificate(key));
            let zone = signed.unwrap().get_message().body.get_zone().cloned();
            assert_eq!(
                zone.map(|zone| zone.expiry_ms),
                Some(NOW_MS + lifetime_s * 1000)
            );
        }
        assert!(neighbour.list_shared() == node.list_shared());
        let changes = neighbour.store.take_changes();
        assert!(!(changes.iter()).any(|change| matches!(change, MessageChange::Removed(_))));
        for node in [&mut node, &mut neighbour] {
            node.now = node.now + Duration::from_secs(600);
            node.time_ms = node.time_ms.map(|time_ms| time_ms + 1000);
        }
    }
}

#[test]
fn withdrawal_of_an_earlier_version_lasts_as_long_as_the_renewal() {
    let fleet = Fleet::enroll();
    let identity = &fleet.identities[COMMAND];
    let first = fleet.sign(COMMAND, 0, create_zone(ZoneKind::SafetyZone, 100));
    let renewal = (first.sign_renewal(identity, NOW_MS + 50_000, NOW_MS + 900_000)).unwrap();
    assert_eq!(
        first.sign_renewal(&fleet.identities[1], NOW_MS, NOW_MS),
        None
    );
    let mut node = fleet.start_node();
    node.merge_slowly([&renewal, &fleet.cancel(1, &first)]);
    let signatory = Signatory {
        context: MessageContext {
            directory: &node.directory,
            now: node.now,
            time_ms: node.time_ms,
        },
        identity,
        wall_clock_ms: 0,
    };
    MessageAuthor::new([0; 32]).repeat_retired(&mut node.store, signatory);
    // A crew that was away returns with the renewal, after the first version has expired.
    let mut crew = fleet.start_node();
    crew.merge(&renewal);
    for node in [&mut node, &mut crew] {
        node.time_ms = Some(NOW_MS + 200_000);
        node.refresh();
    }
    assert!(
        node.list_shared()
            .iter()
            .all(|bytes| crew.merge_bytes(bytes))
    );
    assert!(!crew.list_shared().contains(renewal.get_bytes()));
}

#[test]
#[should_panic(expected = "the withdrawal travels apart from the new zone")]
fn renewal_of_another_units_zone_leaves_no_gap() {
    let fleet = Fleet::enroll();
    let (zone, mut node) = (
        fleet.sign(CREW, 0, create_spot_fire(1, 100)),
        fleet.start_node(),
    );
    node.merge(&zone);
    let bodies = [create_spot_fire(1, 900), create_withdrawal(get_id(&zone))];
    let ids = node.run_author(&fleet, |store, signatory| {
        let identity = &fleet.identities[COMMAND];
        MessageAuthor::new([0; 32]).sign_bodies(
            store,
            Signatory {
                identity,
                ..signatory
            },
            &bodies,
        )
    });
    assert_eq!(
        ids.unwrap().len(),
        1,
        "the withdrawal travels apart from the new zone"
    );
}

/// Returns the id of the new version.
fn renew_spot_fire(fleet: &Fleet, node: &mut Node, id: MessageId, lifetime_s: i64) -> MessageId {
    let bodies = [create_spot_fire(1, lifetime_s), create_withdrawal(id)];
    let ids = node.run_author(fleet, |store, signatory| {
        MessageAuthor::new([0; 32]).sign_bodies(store, signatory, &bodies)
    });
    ids.unwrap()[0]
}

#[test]
fn earlier_version_does_not_return_after_a_shorter_renewal_has_expired() {
    let (fleet, mut author) = (Fleet::enroll(), MessageAuthor::new([0; 32]));
    let mut node = fleet.start_node();
    let ids = node.run_author(&fleet, |store, signatory| {
        author.sign_bodies(store, signatory, &[create_spot_fire(1, 900)])
    });
    let first_version = Vec::from_iter(node.list_shared()).remove(0);
    renew_spot_fire(&fleet, &mut node, ids.unwrap()[0], 100);
    node.time_ms = Some(NOW_MS + 200_000);
    node.refresh();
    node.merge_bytes(&first_version);
    assert!(!node.list_shared().contains(&first_version));
}

#[test]
fn renewal_from_an_old_disk_replaces_the_renewals_that_it_lacks() {
    let fleet = Fleet::enroll();
    let identity = &fleet.identities[COMMAND];
    let first = fleet.sign(COMMAND, 0, create_zone(ZoneKind::SafetyZone, 100));
    let sign_renewal = |zone: &SignedMessage, elapsed_s: i64| {
        let time_ms = NOW_MS + elapsed_s * 1000;
        (zone.sign_renewal(identity, time_ms, time_ms + 100_000)).unwrap()
    };
    let lost = sign_renewal(&sign_renewal(&first, 10), 20);
    let latest = sign_renewal(&first, 30);
    for versions in [[&lost, &latest], [&latest, &lost]] {
        let mut node = fleet.start_node();
        node.merge_slowly(versions);
        node.assert_shares(&[&latest]);
    }
}

#[test]
fn revision_with_an_earlier_expiry_is_taken_into_a_full_quota() {
    let fleet = Fleet::enroll();
    let zones = Vec::from_iter(
        (0..CREW_QUOTA).map(|number| fleet.sign(CREW, 0, create_spot_fire(number, 5000))),
    );
    let mut node = fleet.start_node();
    node.merge_slowly(&zones);
    let corrected = zones[0].sign_again(&fleet.identities[CREW], -60_000);
    assert!(node.merge(&corrected.unwrap()));
    assert_eq!(node.list_shared().len(), zones.len());
}

#[test]
#[should_panic(expected = "the renewal is in effect")]
fn withdrawal_outlasts_a_renewal_that_arrives_after_the_first_expiry() {
    let fleet = Fleet::enroll();
    let first = fleet.sign(COMMAND, 0, create_zone(ZoneKind::SafetyZone, 100));
    let renewal = first.sign_renewal(&fleet.identities[COMMAND], NOW_MS, NOW_MS + 900_000);
    let mut node = fleet.start_node();
    node.merge(&fleet.cancel(1, &first));
    node.time_ms = Some(NOW_MS + 200_000);
    node.refresh();
    assert!(!node.merge(&renewal.unwrap()), "the renewal is in effect");
}
