//! The hop keys that a node refuses, and the merge of its records into an old copy of the authority.

use std::collections::BTreeMap;

use firemesh_log::*;
use firemesh_types::{UnitId, UnitKind};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

/// The records that a node has taken.
struct Node(Vec<Record>);

impl Node {
    fn new(authority: &Authority) -> Self {
        let roster = authority.build_roster();
        let certificates = roster.certificates.into_iter().map(Record::Certificate);
        Self(certificates.chain(roster.records).collect())
    }

    fn build_snapshot(&self) -> RecordSnapshot {
        let (mut snapshot, mut certificates) = (RecordSnapshot::default(), BTreeMap::new());
        for record in &self.0 {
            match record {
                Record::Certificate(certificate) => {
                    certificates
                        .entry(certificate.key)
                        .or_insert(certificate.clone());
                    continue;
                }
                Record::Revocation(Revocation { key, .. }) => {
                    let epoch = snapshot.revoked_epochs.entry(key.unit).or_default();
                    *epoch = key.epoch.max(*epoch);
                }
                Record::HopKey(chunk) => {
                    snapshot.hop_key_epoch = chunk.epoch.max(snapshot.hop_key_epoch)
                }
                Record::Perimeter(_) => {}
            }
            snapshot.encoded_records.push(record.encode().into());
        }
        snapshot.certificates = certificates.into_values().collect();
        snapshot
    }

    fn submit_file(&mut self, file: &[Record]) -> Result<(), OutdatedHopKey> {
        self.build_snapshot().check_hop_keys(file)?;
        self.0.extend_from_slice(file);
        Ok(())
    }
}

fn draw_seed(rng: &mut ChaCha8Rng) -> [u8; 32] {
    ChaCha8Rng::from_rng(rng).unwrap().get_seed()
}

/// Issues the files that the command line does.
struct Operator {
    authority: Authority,
    identities: Vec<Identity>,
    rng: ChaCha8Rng,
}

impl Operator {
    fn new(seed: u64, unit_count: usize) -> Self {
        let mut operator = Self {
            authority: Authority::new(&[1; 32], 500),
            identities: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        (0..unit_count).for_each(|_| drop(operator.enroll_unit()));
        operator
    }

    fn copy_authority(&mut self) -> Self {
        Self {
            authority: Authority::decode(&self.authority.encode()).unwrap(),
            identities: Vec::new(),
            rng: ChaCha8Rng::from_seed(draw_seed(&mut self.rng)),
        }
    }

    fn enroll_unit(&mut self) -> Vec<Record> {
        let callsign = format!("Crew {}", self.rng.next_u32());
        let identity = self
            .authority
            .enroll(&callsign, UnitKind::Crew, &draw_seed(&mut self.rng));
        self.build_file(identity.unwrap(), Vec::new())
    }

    fn revoke_unit(&mut self, unit: u16) -> Vec<Record> {
        let records = self.authority.revoke(
            &[UnitId(unit)],
            i64::from(self.rng.next_u32() % 9),
            &draw_seed(&mut self.rng),
        );
        self.authority.complete_record_file(records.unwrap())
    }

    fn rotate_unit(&mut self, unit: u16) -> Vec<Record> {
        let (units, time_ms) = (
            [(UnitId(unit), draw_seed(&mut self.rng))],
            i64::from(self.rng.next_u32() % 9),
        );
        let result =
            (self.authority).rotate_with_hop_key(&units, 0, time_ms, &draw_seed(&mut self.rng));
        let (mut identities, mut chunks) = result.unwrap();
        if chunks.is_empty() {
            chunks = self.authority.list_hop_key_records(&identities);
        }
        self.build_file(identities.remove(0), chunks)
    }

    fn make_random_change(&mut self) -> Vec<Record> {
        // Unit 0 stays, because a hop key for nobody has no chunk.
        let unit_count = self.authority.iter_certificates().count() as u16;
        let unit = 1 + self.rng.next_u32() as u16 % (unit_count - 1);
        match self.rng.next_u32() % 3 {
            0 => self.enroll_unit(),
            1 => self.revoke_unit(unit),
            _ => self.rotate_unit(unit),
        }
    }

    fn build_file(&mut self, identity: Identity, mut records: Vec<Record>) -> Vec<Record> {
        records.insert(0, Record::Certificate(identity.certificate.clone()));
        self.identities.push(identity);
        self.authority.complete_record_file(records)
    }

    fn merge_from(&mut self, node: &Node) -> Result<MergeReport, AuthorityError> {
        let file = Vec::from_iter(node.build_snapshot().into_file_parts().flatten());
        let records = decode_record_file(&file, self.authority.incident()).unwrap();
        let mut report = self
            .authority
            .merge_records(&records, 10, &draw_seed(&mut self.rng))?;
        report.issued_records = self.authority.complete_record_file(report.issued_records);
        self.authority = Authority::decode(&self.authority.encode()).unwrap();
        Ok(report)
    }
}

#[test]
fn no_order_of_the_files_of_one_authority_is_refused_or_needs_a_merge() {
    for seed in 0..40 {
        let mut operator = Operator::new(seed, 3);
        let initial_records = Node::new(&operator.authority).0;
        let mut files = Vec::from_iter((0..8).map(|_| operator.make_random_change()));
        for _ in 0..20 {
            let mut node = Node(initial_records.clone());
            files.sort_by_cached_key(|_| operator.rng.next_u32());
            for file in &files {
                assert_eq!(node.submit_file(file), Ok(()), "seed {seed}");
            }
        }
        let before = operator.authority.encode();
        operator
            .merge_from(&Node([initial_records, files[0].clone()].concat()))
            .unwrap();
        assert_eq!(operator.authority.encode(), before, "seed {seed}");
    }
}

#[test]
fn hop_key_that_lacks_a_later_change_is_refused() {
    type Change = fn(&mut Operator) -> Vec<Record>;
    let cases: [(Change, &str); 4] = [
        (|operator| operator.enroll_unit(), "cut off"),
        (|operator| operator.rotate_unit(3), "cut off"),
        (
            |operator| operator.rotate_unit(0),
            "reach revoked or replaced",
        ),
        (
            |operator| operator.revoke_unit(2),
            "reach revoked or replaced",
        ),
    ];
    for (change, expected_text) in cases {
        let mut operator = Operator::new(1, 6);
        operator.revoke_unit(3);
        let mut restored = operator.copy_authority();
        change(&mut operator);
        // The first hop key of a copy may repeat an epoch, which a node refuses as a conflict.
        restored.revoke_unit(5);
        let error = Node::new(&operator.authority).submit_file(&restored.revoke_unit(4));
        assert!(error.unwrap_err().to_string().contains(expected_text));
    }
}

#[test]
fn merged_copy_issues_a_hop_key_for_exactly_the_current_identities() {
    for seed in 0..60 {
        let mut operator = Operator::new(seed, 4);
        let make_changes = |operator: &mut Operator| {
            for _ in 0..operator.rng.next_u32() % 4 {
                operator.make_random_change();
            }
        };
        make_changes(&mut operator);
        let mut restored = operator.copy_authority();
        make_changes(&mut operator);
        make_changes(&mut restored);
        let mut node = Node::new(&operator.authority);
        let report = restored.merge_from(&node).unwrap();
        assert_eq!(
            node.submit_file(&report.issued_records),
            Ok(()),
            "seed {seed}"
        );
        assert!(
            restored
                .merge_from(&node)
                .unwrap()
                .issued_records
                .is_empty(),
            "seed {seed}"
        );

        let late_file = restored.enroll_unit();
        assert_eq!(node.submit_file(&late_file), Ok(()), "seed {seed}");
        let late = restored.identities.pop().unwrap();
        let chunks = late
            .hop_key_records
            .iter()
            .filter_map(|record| match record {
                Record::HopKey(chunk) => (chunk.epoch == late.hop_key_epoch).then_some(chunk),
                _ => None,
            });
        // Discarded identities too.
        for identity in operator.identities.iter().chain(&restored.identities) {
            let key = identity.certificate.key;
            let is_current = restored.authority.get_certificate(key.unit)
                == Ok(&identity.certificate)
                && !restored.authority.is_revoked(key);
            let unwrapped_key = chunks
                .clone()
                .find_map(|chunk| identity.unwrap_hop_key(chunk));
            let has_key = unwrapped_key.unwrap_or(identity.hop_key) == late.hop_key;
            assert_eq!(has_key, is_current, "seed {seed}, {key:?}");
        }
    }
}

#[test]
fn merge_takes_the_perimeter_and_refuses_a_gap_in_the_unit_ids() {
    let mut operator = Operator::new(1, 2);
    let mut restored = operator.copy_authority();
    let mut node = Node::new(&operator.authority);
    let files = [operator.enroll_unit(), operator.enroll_unit()];
    node.submit_file(&files[1]).unwrap();
    let error = restored.merge_from(&node).unwrap_err();
    assert_eq!(error, AuthorityError::MissingCertificate(UnitId(2)));

    operator.authority.sign_perimeter(vec![1]).unwrap();
    let own_perimeter = restored.authority.sign_perimeter(vec![2]).unwrap();
    let report = restored
        .merge_from(&Node::new(&operator.authority))
        .unwrap();
    assert_eq!(
        (report.discarded_records, report.issued_records),
        (vec![own_perimeter], vec![])
    );
    assert_eq!(
        restored.authority.build_roster(),
        operator.authority.build_roster()
    );
}

#[test]
fn merge_issues_whatever_the_node_lacks() {
    for seed in 0..40 {
        let mut operator = Operator::new(seed, 3);
        let mut node = Node::new(&operator.authority);
        (0..1 + seed % 4).for_each(|_| drop(operator.make_random_change()));
        let report = operator.merge_from(&node).unwrap();
        assert!(!report.has_new_hop_key, "seed {seed}");
        node.submit_file(&report.issued_records).unwrap();
        let [held, expected] = [&node, &Node::new(&operator.authority)].map(|node| {
            let snapshot = node.build_snapshot();
            let keys = snapshot
                .certificates
                .iter()
                .map(|certificate| certificate.key);
            let epochs = BTreeMap::from_iter(keys.map(|key| (key.unit, key.epoch)));
            (epochs, snapshot.revoked_epochs, snapshot.hop_key_epoch)
        });
        assert_eq!(held, expected, "seed {seed}");
    }
}

#[test]
fn change_of_an_id_that_another_unit_has_is_refused_also_in_later_files() {
    for change in [Operator::rotate_unit, Operator::revoke_unit] {
        let mut operator = Operator::new(1, 3);
        let mut restored = operator.copy_authority();
        operator.enroll_unit();
        restored.enroll_unit();
        for file in [change(&mut restored, 3), restored.revoke_unit(1)] {
            let result = Node::new(&operator.authority).submit_file(&file);
            assert!(
                matches!(result, Err(OutdatedHopKey::RetiresOtherKeys { .. })),
                "{result:?}"
            );
        }
    }
}

#[test]
fn hop_key_for_the_replaced_key_of_a_unit_with_its_own_entry_is_refused() {
    // Unit 2 has an entry of its own after a rotation, and after the revocation of unit 3.
    for (change, unit) in [Operator::rotate_unit, Operator::revoke_unit]
        .into_iter()
        .zip([2, 3])
    {
        let mut operator = Operator::new(1, 6);
        change(&mut operator, unit);
        let mut restored = operator.copy_authority();
        operator.rotate_unit(2);
        restored.revoke_unit(5);
        let result = Node::new(&operator.authority).submit_file(&restored.revoke_unit(5));
        assert!(
            matches!(result, Err(OutdatedHopKey::ReachesRetiredKeys { .. })),
            "{result:?}"
        );
    }
}

#[test]
fn file_does_not_grow_with_the_rotations_of_a_unit() {
    let mut operator = Operator::new(1, 3);
    let lengths = Vec::from_iter((0..5).map(|_| operator.rotate_unit(1).len()));
    assert_eq!(lengths, [lengths[0]; 5]);
}

#[test]
fn merge_brings_back_a_unit_whose_rotation_the_newest_hop_key_lacks() {
    let mut operator = Operator::new(1, 4);
    operator.rotate_unit(0);
    let mut restored = operator.copy_authority();
    operator.rotate_unit(0);
    restored.revoke_unit(3);
    let (mut node, identity) = (
        Node::new(&restored.authority),
        operator.identities.pop().unwrap(),
    );
    node.0
        .push(Record::Certificate(identity.certificate.clone()));
    let records = restored.merge_from(&node).unwrap().issued_records;
    let can_unwrap = |record: &Record| matches!(record, Record::HopKey(chunk) if identity.unwrap_hop_key(chunk).is_some());
    assert!(records.iter().any(can_unwrap));
}

#[test]
fn readmission_and_identity_carry_every_revocation_with_their_hop_keys() {
    let mut operator = Operator::new(1, 4);
    operator.revoke_unit(1);
    let revocation = operator.revoke_unit(2);
    let file = operator.rotate_unit(1);
    let identity = operator.identities.pop().unwrap();
    for record in revocation
        .iter()
        .filter(|record| !matches!(record, Record::Certificate(_)))
    {
        assert!(
            file.contains(record) && identity.hop_key_records.contains(record),
            "{record:?}"
        );
    }
}

#[test]
#[should_panic(expected = "the roster has the abandoned rotation")]
fn rotation_that_was_never_submitted_reaches_no_later_device() {
    let mut operator = Operator::new(1, 2);
    operator.rotate_unit(1);
    operator.enroll_unit();
    let certificates = operator.authority.build_roster().certificates;
    let has_rotation = certificates
        .iter()
        .any(|certificate| certificate.key.epoch > 0);
    assert!(!has_rotation, "the roster has the abandoned rotation");
}

#[test]
#[should_panic(expected = "the identity revokes the unit that has this id in the mesh")]
fn identity_of_an_old_copy_revokes_no_other_unit() {
    let mut operator = Operator::new(1, 2);
    let mut copy = Authority::decode(&operator.authority.encode()).unwrap();
    operator.enroll_unit();
    let working_key = operator.identities[2].certificate.key;
    let other = (copy.enroll("Dozer", UnitKind::Crew, &[201; 32])).unwrap();
    (copy.revoke(&[other.certificate.key.unit], 0, &[203; 32])).unwrap();
    let identity = copy.rotate(UnitId(1), 0, &[202; 32]).unwrap();
    let is_revocation = |record: &Record| matches!(record, Record::Revocation(revocation) if revocation.key == working_key);
    assert!(
        !identity.hop_key_records.iter().any(is_revocation),
        "the identity revokes the unit that has this id in the mesh"
    );
}

#[test]
#[should_panic(expected = "the identity has the hop key without its rotation")]
fn identity_carries_the_rotation_of_each_hop_key() {
    let mut operator = Operator::new(1, 3);
    let file = operator.rotate_unit(1);
    operator.rotate_unit(2);
    let [.., rotated, later] = &operator.identities[..] else {
        unreachable!()
    };
    let has_hop_key = later.hop_key_records.contains(file.last().unwrap());
    let has_rotation =
        (later.hop_key_records).contains(&Record::Certificate(rotated.certificate.clone()));
    assert!(
        has_rotation || !has_hop_key,
        "the identity has the hop key without its rotation"
    );
}
