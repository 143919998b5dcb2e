//! Proofs against logs of self-contained runs.

use firemesh_log::bits::BitWriter;
use firemesh_log::*;
use firemesh_types::{Report, Slot, UnitId};

use crate::fleet::*;

const SLOT: Slot = 3_600_000_010;

fn sign_pair(
    fleet: &Fleet,
    first_slot: Slot,
    latitude: i32,
    checkpoint: Option<Checkpoint>,
) -> VerifiedBundle {
    let preamble = Preamble {
        checkpoint,
        ..Preamble::default()
    };
    sign_reports(
        &fleet.units[0],
        first_slot,
        &[build_report(latitude); 2],
        preamble,
    )
}

fn build_checkpoint(slot_count: u8, covered: &[&VerifiedBundle]) -> Option<Checkpoint> {
    let digest =
        Checkpoint::compute_digest(covered.iter().map(|bundle| bundle.runs()[0].head().hash()));
    Some(Checkpoint { slot_count, digest })
}

fn verify_proof(fleet: &Fleet, bundles: &[&VerifiedBundle]) -> Result<Proof, ProofError> {
    let encoded = Vec::from_iter(bundles.iter().map(|bundle| encode_bundle(bundle)));
    let key = fleet.units[0].certificate.key;
    let bytes = encode_bundle_proof(key, &Vec::from_iter(encoded.iter().map(Vec::as_slice)));
    assert_eq!(Proof::peek_key(&bytes), Some(key));
    Proof::decode(&bytes, Scheme::Aggregate, |key| fleet.resolve(key))?.verify(&[1; 32])
}

#[test]
fn overlapping_runs_are_a_proof_that_verifies_offline() {
    let fleet = Fleet::new(1);
    let first = sign_pair(&fleet, SLOT, 1, None);
    for conflicting in [
        sign_pair(&fleet, SLOT, 2, None),
        sign_pair(&fleet, SLOT + 1, 1, None),
    ] {
        let proof = verify_proof(&fleet, &[&first, &conflicting]).unwrap();
        let authority_key = fleet.units[0].incident.authority_public_key;
        let exported =
            Proof::verify_exported(&proof.export(), &authority_key, &[Scheme::Aggregate]);
        assert_eq!(exported, Ok(proof));
    }
}

#[test]
fn a_checkpoint_over_other_runs_is_a_proof() {
    let fleet = Fleet::new(1);
    let [first, second] = [SLOT, SLOT + 2].map(|slot| sign_pair(&fleet, slot, 1, None));
    let hidden = sign_pair(&fleet, SLOT, 2, None);
    let checkpoint = sign_pair(
        &fleet,
        SLOT + 4,
        1,
        build_checkpoint(4, &[&hidden, &second]),
    );
    let proof = verify_proof(&fleet, &[&first, &second, &checkpoint]).unwrap();
    assert_eq!(
        proof.get_conflicting_updates().map(HashedUpdate::slot),
        [SLOT + 3, SLOT + 4]
    );
}

#[test]
fn no_selection_from_an_honest_log_is_a_proof() {
    let fleet = Fleet::new(1);
    let [before, first, second] =
        [SLOT - 2, SLOT, SLOT + 2].map(|slot| sign_pair(&fleet, slot, 1, None));
    let checkpoint = sign_pair(&fleet, SLOT + 4, 1, build_checkpoint(4, &[&first, &second]));
    let restart = sign_pair(&fleet, SLOT + 6, 1, Some(Checkpoint::SEGMENT_START));
    let log = [&before, &first, &second, &checkpoint, &restart];
    for length in 0..=4 {
        for code in 0..log.len().pow(length) {
            let selection = Vec::from_iter(
                (0..length).map(|digit| log[code / log.len().pow(digit) % log.len()]),
            );
            assert_eq!(
                verify_proof(&fleet, &selection),
                Err(ProofError::NoConflict)
            );
        }
    }
}

#[test]
fn a_run_cannot_shed_or_change_its_preamble() {
    let fleet = Fleet::new(1);
    let bundle = sign_pair(&fleet, SLOT, 1, Some(Checkpoint::SEGMENT_START));
    let other = Preamble {
        checkpoint: build_checkpoint(2, &[]),
        ..Preamble::default()
    };
    for preamble in [None, other.into_boxed()] {
        let run = Run {
            preamble,
            ..bundle.runs()[0].clone()
        };
        let result = Bundle::new(bundle.slot(), vec![run], bundle.seal().clone());
        assert!(matches!(result, Err(BundleError::BrokenChain(_))));
    }
}

/// Returns a run of one update without a fix, whose link report has code order 0 and is shorter than `encode_bundle`'s.
fn encode_short_link_report(fleet: &Fleet, range_code: u8) -> Vec<u8> {
    let link_report = LinkReport {
        range_codes: [range_code; 2],
        unheard: (0..39).chain([900]).map(UnitId).collect(),
    };
    let preamble = Preamble {
        link_report: Some(link_report),
        ..Preamble::default()
    };
    let bundle = sign_reports(&fleet.units[0], SLOT, &[Report::default()], preamble);
    let mut writer = BitWriter::default();
    writer.write_unsigned(32, SLOT);
    writer.write_units(&[UnitId(0)]);
    writer.write_flag(false);
    (0..2).for_each(|_| writer.write_signed(25, 0));
    // An unusual run of one update, which opens it with a link report and no checkpoint.
    writer.write_flag(false);
    writer.write_unsigned(1, 0);
    writer.write_bits(3, 0b101);
    writer.write_bytes(&[range_code; 2]);
    writer.write_unsigned(1, 40);
    writer.write_bits(3, 0);
    for gap in [0; 39].into_iter().chain([900 - 39]) {
        writer.write_unsigned(0, gap);
    }
    // A layout without any field.
    writer.write_bits(6, 0b100000);
    writer.write_signed(0, 0);
    let bytes = [&writer.finish(), bundle.seal().as_bytes()].concat();
    assert!(bytes.len() < encode_bundle(&bundle).len());
    bytes
}

#[test]
fn a_proof_is_sent_and_exported_as_it_was_received() {
    let fleet = Fleet::new(1);
    let [first, second] = [1, 2].map(|range_code| encode_short_link_report(&fleet, range_code));
    let bytes = encode_bundle_proof(fleet.units[0].certificate.key, &[&first, &second]);
    let proof = Proof::decode(&bytes, Scheme::Aggregate, |key| fleet.resolve(key));
    let proof = proof.unwrap().verify(&[1; 32]).unwrap();
    assert_eq!(proof.encode(), bytes);
    let authority_key = fleet.units[0].incident.authority_public_key;
    let exported = Proof::verify_exported(&proof.export(), &authority_key, &[Scheme::Aggregate]);
    assert_eq!(exported.unwrap().encode(), bytes);
}

/// Returns whether `file` verifies after its checksum is recomputed.
fn verify_altered_file(fleet: &Fleet, mut file: Vec<u8>) -> bool {
    let (body, checksum) = file.split_last_chunk_mut::<8>().unwrap();
    checksum.copy_from_slice(&blake3::hash(body).as_bytes()[..8]);
    let authority_key = fleet.units[0].incident.authority_public_key;
    Proof::verify_exported(&file, &authority_key, &[Scheme::Aggregate]).is_ok()
}

#[test]
fn exported_proof_with_a_flipped_bit_and_a_correct_checksum_is_refused() {
    let fleet = Fleet::new(1);
    let [first, second] = [1, 2].map(|latitude| sign_pair(&fleet, SLOT, latitude, None));
    let file = verify_proof(&fleet, &[&first, &second]).unwrap().export();
    assert!(verify_altered_file(&fleet, file.clone()));
    let accepted_bits = Vec::from_iter((0..8 * (file.len() - 8)).filter(|bit| {
        let mut altered = file.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        verify_altered_file(&fleet, altered)
    }));
    assert_eq!(accepted_bits, [0; 0], "of {} bytes", file.len());
}

/// No signature covers the padding, so a rogue must not be able to make its proof unexportable.
#[test]
fn proof_that_arrived_with_padding_bits_set_is_exported_without_them() {
    let fleet = Fleet::new(1);
    let [first, second] = [1, 2].map(|latitude| sign_pair(&fleet, SLOT, latitude, None));
    let mut padded = encode_bundle(&first);
    let index = padded.len() - first.seal().as_bytes().len() - 1;
    padded[index] |= 1;
    assert_ne!(padded, encode_bundle(&first));
    let key = fleet.units[0].certificate.key;
    let bytes = encode_bundle_proof(key, &[&padded, &encode_bundle(&second)]);
    let proof = Proof::decode(&bytes, Scheme::Aggregate, |key| fleet.resolve(key));
    let file = proof.unwrap().verify(&[1; 32]).unwrap().export();
    let expected = verify_proof(&fleet, &[&first, &second]).unwrap().export();
    assert_eq!(file, expected);
}
