//! Identity and authority files of every version, which every later release must open.
//!
//! In version 3, units 0 to 5 were enrolled, unit 4 was rotated, unit 5 was revoked, and then unit 6
//! was enrolled. The keys protect nothing.

use std::fs;
use std::path::Path;

use firemesh_log::{Authority, Identity, Record, decode_record_file};
use firemesh_types::{HopKey, UnitKind};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// The authority file and one of its current identities.
const FILES_BY_VERSION: [(u8, &str, &str); 3] = [
    (1, "v1/authority/authority.key", "v1/unit/identity.key"),
    (2, "v2/authority.key", "v2/identity.key"),
    (3, "v3/authority.key", "v3/late.key"),
];
const VERSION_OFFSET: usize = 4;
const CHECKSUM_BYTES: usize = 8;

fn read_fixture(name: &str) -> Vec<u8> {
    fs::read(Path::new(FIXTURE_DIRECTORY).join(name)).unwrap()
}

fn read_identity(name: &str) -> Identity {
    Identity::decode(&read_fixture(name)).unwrap()
}

fn get_body(file: &[u8]) -> &[u8] {
    &file[VERSION_OFFSET + 1..file.len() - CHECKSUM_BYTES]
}

fn find_hop_key(identity: &Identity, records: &[Record]) -> Option<HopKey> {
    records.iter().find_map(|record| match record {
        Record::HopKey(chunk) => identity.unwrap_hop_key(chunk),
        _ => None,
    })
}

/// Each version appends to the body of the one before, so a file that was read whole is a prefix.
#[test]
fn no_field_of_any_version_is_lost() {
    for (version, authority_name, identity_name) in FILES_BY_VERSION {
        let [authority, identity] = [authority_name, identity_name].map(read_fixture);
        for (stored, encoded) in [
            (&authority, Authority::decode(&authority).unwrap().encode()),
            (&identity, Identity::decode(&identity).unwrap().encode()),
        ] {
            assert_eq!(stored[VERSION_OFFSET], version);
            assert!(get_body(&encoded).starts_with(get_body(stored)));
        }
    }
}

#[test]
fn an_identity_of_any_version_gets_new_hop_keys_until_it_is_revoked() {
    for (version, authority_name, identity_name) in FILES_BY_VERSION {
        let mut authority = Authority::decode(&read_fixture(authority_name)).unwrap();
        let identity = read_identity(identity_name);
        let added = (authority.enroll("Added", UnitKind::Crew, &[101; 32])).unwrap();
        let mut authority = Authority::decode(&authority.encode()).unwrap();

        let records = authority.revoke(&[], 0, &[102; 32]).unwrap();
        let hop_key = find_hop_key(&added, &records).unwrap();
        assert_eq!(find_hop_key(&identity, &records), Some(hop_key));

        let unit = identity.certificate.key.unit;
        let records = authority.revoke(&[unit], 0, &[103; 32]).unwrap();
        assert!(find_hop_key(&added, &records).is_some());
        assert_eq!(find_hop_key(&identity, &records), None, "version {version}");
    }
}

#[test]
fn stored_and_new_subtree_chunks_reach_only_current_version_3_identities() {
    let late = read_identity("v3/late.key");
    let stored = decode_record_file(&read_fixture("v3/records.bin"), &late.incident).unwrap();
    assert_eq!(late.hop_key_records, stored[1..]);
    let mut authority = Authority::decode(&read_fixture("v3/authority.key")).unwrap();
    let issued = authority.revoke(&[], 0, &[101; 32]).unwrap();
    let new_hop_key = find_hop_key(&late, &issued).unwrap();

    for (records, hop_key) in [(stored, late.hop_key), (issued, new_hop_key)] {
        for (name, expected) in [
            ("v3/first.key", Some(hop_key)),
            ("v3/rotated.key", Some(hop_key)),
            ("v3/replaced.key", None),
            ("v3/revoked.key", None),
        ] {
            let actual = find_hop_key(&read_identity(name), &records);
            assert_eq!(actual, expected, "{name}");
        }
    }
}
