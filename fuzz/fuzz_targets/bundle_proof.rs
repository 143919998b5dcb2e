//! Version 2 proofs: patched true ones, and any selection from an honest log, which is never one.
#![no_main]

use std::sync::LazyLock;

use firemesh_fuzz::fleet::{FIRST_SLOT, FLEET};
use firemesh_fuzz::patch::{Patch, apply_patches, select_element};
use firemesh_log::{
    Bundle, Checkpoint, HashedUpdate, Identity, Preamble, Proof, Run, Scheme, encode_bundle,
    encode_bundle_proof,
};
use firemesh_types::Report;

/// The encoded bundles of an honest unit's log, and of a rogue's, whose checkpoints are false.
static LOGS: LazyLock<[Vec<Vec<u8>>; 2]> = LazyLock::new(|| {
    [
        sign_log(&FLEET.honest[0], true),
        sign_log(&FLEET.rogues[0], false),
    ]
});

/// Indexes into a log, each with the patches to its bundle.
type Selection = Vec<(u8, Vec<Patch>)>;

libfuzzer_sys::fuzz_target!(|input: (bool, Selection, Vec<Patch>)| {
    let (is_rogue, selection, patches) = input;
    let rogue_key = FLEET.rogues[0].certificate.key;
    let key = [FLEET.honest[0].certificate.key, rogue_key][usize::from(is_rogue)];
    let log = &LOGS[usize::from(is_rogue)];
    let bundles: Vec<_> = (selection.iter())
        .map(|(index, patches)| apply_patches(select_element(log, *index).unwrap(), patches))
        .collect();
    let bytes = encode_bundle_proof(key, &Vec::from_iter(bundles.iter().map(Vec::as_slice)));
    let bytes = apply_patches(&bytes, &patches);
    let peeked_key = Proof::peek_key(&bytes);
    let proof = Proof::decode(&bytes, Scheme::Aggregate, |key| FLEET.resolve(key));
    if let Ok(proof) = proof.and_then(|proof| proof.verify(&[1; 32])) {
        assert_eq!((proof.key(), peeked_key), (rogue_key, Some(rogue_key)));
        let authority_key = &FLEET.roster.incident.authority_public_key;
        let exported = Proof::verify_exported(&proof.export(), authority_key, &Scheme::ALL);
        assert_eq!(exported, Ok(proof));
    }
});

/// Every second run carries a checkpoint over the two before it.
fn sign_log(identity: &Identity, is_honest: bool) -> Vec<Vec<u8>> {
    let (mut hashes, mut log) = (Vec::new(), Vec::new());
    for index in 0..6 {
        let checkpoint = match index {
            0 => Some(Checkpoint::SEGMENT_START),
            2 | 4 => Some(Checkpoint {
                slot_count: 2,
                digest: Checkpoint::compute_digest(&hashes[index - 1 - usize::from(is_honest)..]),
            }),
            _ => None,
        };
        let link_report = None;
        let preamble = Preamble {
            checkpoint,
            link_report,
            ..Preamble::default()
        }
        .into_boxed();
        let (certificate, slot) = (identity.certificate.clone(), FIRST_SLOT + index as u64);
        let update =
            HashedUpdate::open_run(&certificate, slot, Report::default(), preamble.as_deref());
        hashes.push(*update.hash());
        let run = Run {
            certificate,
            updates: [update][..].into(),
            preamble,
        };
        let seal = identity.sign_update(Scheme::Aggregate, &update);
        log.push(encode_bundle(&Bundle::new(slot, vec![run], seal).unwrap()));
    }
    log
}
