use firemesh_log::*;
use firemesh_types::{HopKey, UnitId, UnitKind};

use crate::fleet::*;

fn find_hop_key(identity: &Identity, records: &[Record]) -> Option<HopKey> {
    records.iter().find_map(|record| match record {
        Record::HopKey(chunk) => identity.unwrap_hop_key(chunk),
        _ => None,
    })
}

#[test]
fn repeated_callsign_or_key_is_refused_and_changes_nothing() {
    let mut authority = Fleet::new(2).authority;
    let before = authority.encode();
    let error = authority
        .enroll("CREW 1", UnitKind::Drone, &[50; 32])
        .unwrap_err();
    let expected = "callsign \"CREW 1\" for unit 2 is already used by unit 1";
    assert_eq!(error.to_string(), expected);
    let error = authority
        .enroll("Other", UnitKind::Drone, &[1; 32])
        .unwrap_err();
    let expected = "a public key for unit 2 is already certified for unit 1";
    assert_eq!(error.to_string(), expected);
    let error = authority.rotate(UnitId(0), 0, &[0; 32]).unwrap_err();
    assert!(matches!(error, AuthorityError::RepeatedKey { .. }));
    for callsign in ["", " A", "A\nB", &"A".repeat(MAX_CALLSIGN_BYTES + 1)] {
        let error = authority
            .enroll(callsign, UnitKind::Crew, &[50; 32])
            .unwrap_err();
        assert_eq!(error, AuthorityError::InvalidCallsign(callsign.to_owned()));
    }
    let error = authority
        .revoke(&[UnitId(0), UnitId(2)], 0, &[50; 32])
        .unwrap_err();
    assert_eq!(error, AuthorityError::UnknownUnit(UnitId(2)));
    assert!(
        authority
            .sign_perimeter(vec![0; MAX_PERIMETER_BYTES + 1])
            .is_err()
    );
    assert_eq!(authority.encode(), before);
}

#[test]
fn new_hop_key_reaches_only_current_keys() {
    let Fleet {
        mut authority,
        units,
    } = Fleet::new(40);
    let rotated = authority.rotate(UnitId(20), 0, &[90; 32]).unwrap();
    let first = authority.revoke(&[UnitId(3)], 1000, &[91; 32]).unwrap();
    let second = authority.revoke(&[UnitId(39)], 2000, &[91; 32]).unwrap();
    let hop_key = find_hop_key(&rotated, &second).unwrap();
    assert_ne!(hop_key, rotated.hop_key);
    assert_ne!(hop_key, find_hop_key(&units[39], &first).unwrap());
    for (index, unit) in units.iter().enumerate() {
        let expected = (![3, 20, 39].contains(&index)).then_some(hop_key);
        assert_eq!(find_hop_key(unit, &second), expected, "unit {index}");
    }
    assert!(second.iter().all(|record| record.encode().len() < 750));

    let readmitted = authority.rotate(UnitId(3), 0, &[92; 32]).unwrap();
    assert_eq!((readmitted.hop_key, readmitted.hop_key_epoch), (hop_key, 2));
    assert!(authority.is_revoked(units[3].certificate.key));
    assert!(!authority.is_revoked(readmitted.certificate.key));
}

#[test]
fn each_current_key_and_no_other_unwraps_a_hop_key_of_several_chunks() {
    let Fleet {
        mut authority,
        units,
    } = Fleet::new(130);
    let single = authority.revoke(&[UnitId(0)], 1000, &[200; 32]).unwrap();
    assert!(matches!(
        &single[..],
        [Record::Revocation(_), Record::HopKey(_)]
    ));
    let rotated = authority.rotate(UnitId(0), 0, &[201; 32]).unwrap();
    let revoked: Vec<_> = (1..130).step_by(7).map(UnitId).collect();
    let records = authority.revoke(&revoked, 2000, &[202; 32]).unwrap();
    let chunks = &records[revoked.len()..];
    assert_eq!(chunks.len(), 2);
    for record in chunks {
        assert!(matches!(record, Record::HopKey(chunk) if chunk.chunk_count == Some(2)));
        assert!(record.encode().len() < 700);
    }
    let hop_key = find_hop_key(&rotated, chunks).unwrap();
    for (index, unit) in units.iter().enumerate() {
        let expected = (index > 0 && index % 7 != 1).then_some(hop_key);
        assert_eq!(find_hop_key(unit, chunks), expected, "unit {index}");
    }
}

#[test]
fn records_verify_only_intact_and_under_their_incident() {
    let mut authority = Fleet::new(2).authority;
    let callsign = "A".repeat(MAX_CALLSIGN_BYTES);
    let identity = authority
        .enroll(&callsign, UnitKind::Drone, &[50; 32])
        .unwrap();
    let mut records = authority.revoke(&[UnitId(1)], 1000, &[51; 32]).unwrap();
    records.push(authority.sign_perimeter(vec![1, 2, 3]).unwrap());
    records.push(Record::Certificate(identity.certificate));
    let incident = authority.incident().clone();
    let other_incident = Incident::new(incident.authority_public_key, 250);
    for record in &records {
        let bytes = record.encode();
        assert!(bytes.len() < 700);
        assert_eq!(Record::decode(&bytes, &incident).as_ref(), Ok(record));
        assert!(Record::decode(&bytes, &other_incident).is_err());
        for corrupt in iter_corruptions(&bytes) {
            assert!(Record::decode(&corrupt, &incident).is_err(), "{record:?}");
        }
    }
    records.push(
        authority
            .sign_perimeter(vec![7; MAX_PERIMETER_BYTES])
            .unwrap(),
    );
    let largest = Record::decode(&records[4].encode(), &incident);
    assert!(matches!(
        largest,
        Ok(Record::Perimeter(Perimeter { version: 2, .. }))
    ));
    let file = encode_record_file(&records);
    assert!(decode_record_file(&file, &other_incident).is_err());
    assert_eq!(decode_record_file(&file, &incident), Ok(records));
}

#[test]
fn decoded_authority_continues_where_it_stopped() {
    let mut authority = Fleet::new(3).authority;
    authority.rotate(UnitId(0), 7, &[50; 32]).unwrap();
    authority.revoke(&[UnitId(1)], 1000, &[51; 32]).unwrap();
    authority.sign_perimeter(vec![1]).unwrap();
    let decoded = Authority::decode(&authority.encode()).unwrap();
    let [expected, actual] = [authority, decoded].map(|mut authority| {
        assert!(
            authority
                .enroll("crew 2", UnitKind::Crew, &[60; 32])
                .is_err()
        );
        assert!(authority.enroll("New", UnitKind::Crew, &[0; 32]).is_err());
        let identity = authority.rotate(UnitId(0), 9, &[61; 32]).unwrap();
        authority.revoke(&[UnitId(2)], 2000, &[62; 32]).unwrap();
        authority.sign_perimeter(vec![2]).unwrap();
        (identity.encode(), authority.encode())
    });
    assert_eq!(actual, expected);
}

#[test]
fn files_round_trip_and_damage_is_refused() {
    let Fleet { authority, units } = Fleet::new(2);
    let mut roster = authority.build_roster();
    assert_eq!(Roster::decode(&roster.encode()).as_ref(), Ok(&roster));
    assert!(iter_corruptions(&roster.encode()).all(|bytes| Roster::decode(&bytes).is_err()));
    roster.certificates.pop();
    let error = DecodeError::InvalidSignature("roster");
    assert_eq!(Roster::decode(&roster.encode()), Err(error));

    let bytes = units[1].encode();
    assert_eq!(Identity::decode(&bytes).unwrap().encode(), bytes);
    assert!(iter_corruptions(&bytes).all(|bytes| Identity::decode(&bytes).is_err()));
    assert_eq!(
        Roster::decode(&bytes),
        Err(DecodeError::WrongFormat("roster"))
    );
}

#[test]
fn pair_keys_match_across_a_pair_and_nowhere_else() {
    let (units, other_units) = (Fleet::new(3).units, Fleet::with_seed(201, 2).units);
    let keys = units[0].derive_pair_keys(&units[1].certificate);
    let reverse = units[1].derive_pair_keys(&units[0].certificate);
    assert_eq!((keys.send, keys.receive), (reverse.receive, reverse.send));
    assert_ne!(keys.send, keys.receive);
    assert_ne!(
        keys.send,
        units[2].derive_pair_keys(&units[1].certificate).send
    );
    // The other incident's units have the same secret keys.
    let other_keys = other_units[0].derive_pair_keys(&other_units[1].certificate);
    assert_ne!(keys.send, other_keys.send);
}
