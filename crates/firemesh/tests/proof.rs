//! `firemesh proof verify` on a fork that only a checkpoint reveals.

use std::process::Command;

use firemesh_log::*;
use firemesh_types::{Report, Slot, UnitKind};

const SLOT: Slot = 3_600_000_000;

fn encode_signed_run(identity: &Identity, slot: Slot, checkpoint: Checkpoint) -> Vec<u8> {
    let preamble = Preamble {
        checkpoint: Some(checkpoint),
        ..Preamble::default()
    };
    let report = Report {
        fix: None,
        has_fix: false,
    };
    let update = HashedUpdate::open_run(&identity.certificate, slot, report, Some(&preamble));
    let run = Run {
        certificate: identity.certificate.clone(),
        updates: [update].into_iter().collect(),
        preamble: preamble.into_boxed(),
    };
    let seal = identity.sign_update(Scheme::Aggregate, &update);
    encode_bundle(&Bundle::new(slot, vec![run], seal).unwrap())
}

#[test]
fn checkpoint_fork_is_named_as_the_conflict() {
    let requests = [("Alpha".to_owned(), UnitKind::Crew, [1; 32])];
    let identities = Authority::new(&[7; 32], 500).enroll_all(&requests).unwrap();
    let (identity, certificate) = (&identities[0], &identities[0].certificate);
    let false_checkpoint = Checkpoint {
        slot_count: 1,
        digest: [9; 16],
    };
    let covered = encode_signed_run(identity, SLOT, Checkpoint::SEGMENT_START);
    let covering = encode_signed_run(identity, SLOT + 1, false_checkpoint);
    let encoded = encode_bundle_proof(certificate.key, &[&covered, &covering]);
    let proof = Proof::decode(&encoded, Scheme::Aggregate, |_| Some(certificate.clone())).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, proof.verify(&[1; 32]).unwrap().export()).unwrap();

    let output = Command::new(env!("CARGO_BIN_EXE_firemesh"))
        .args(["proof", "verify", "--authority"])
        .arg(hex::encode(identity.incident.authority_public_key))
        .arg(file.path())
        .output()
        .unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}");
    assert!(
        text.contains("the checkpoint in slot 3600000001 does not match the runs"),
        "{text}"
    );
}
