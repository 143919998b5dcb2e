//! Version 1 of the encodings: blst and the reference implementation reproduce `vectors.txt`.

mod common;

use std::fmt::Write;

use common::*;
use firemesh_aggsig::{Message, Signature, add_signatures};

const EXPECTED: &str = include_str!("vectors.txt");
const CONTEXT: &[u8] = b"possession context";
/// The byte that each seed repeats, and the message that its key signs.
const INPUTS: [(u8, Message); 3] = [(1, [0; 16]), (2, *b"0123456789abcdef"), (3, [0xff; 16])];

#[test]
fn crate_reproduces_the_vectors() {
    let outputs = INPUTS.map(|(seed_byte, message)| {
        let key = create_secret_key(seed_byte);
        (
            key.derive_public_key().to_bytes(),
            key.prove_possession(CONTEXT),
            key.sign(&create_period(SLOT), &message),
        )
    });
    let aggregate = add_signatures(&outputs.map(|(_, _, signature)| signature)).unwrap();
    assert_eq!(format_vectors(outputs, aggregate), EXPECTED);
}

#[test]
fn reference_reproduces_and_verifies_the_vectors() {
    let signers = INPUTS.map(|(seed_byte, message)| (ReferenceKey::new(seed_byte), message));
    let outputs = signers.each_ref().map(|(key, message)| {
        (
            key.public.to_bytes(),
            key.prove_possession(CONTEXT),
            encode_signature(key.sign(SLOT, message)),
        )
    });
    let aggregate = encode_signature(
        signers
            .iter()
            .map(|(key, message)| key.sign(SLOT, message))
            .sum(),
    );
    assert_eq!(format_vectors(outputs, aggregate), EXPECTED);

    let claims = [create_claim(
        &aggregate,
        &signers
            .each_ref()
            .map(|(key, message)| (&key.public, message)),
    )];
    assert!(satisfies_naive_equation(&claims));
    assert_eq!(compute_verdicts(&claims), [true]);
}

fn format_vectors(outputs: [([u8; 384], [u8; 96], Signature); 3], aggregate: Signature) -> String {
    let mut text = format!("slot = {SLOT}\n");
    let mut append_field =
        |name: &str, bytes: &[u8]| writeln!(text, "{name} = {}", hex::encode(bytes)).unwrap();
    append_field("incident_id", &INCIDENT_ID);
    append_field("context", CONTEXT);
    for ((seed_byte, message), (public_key, proof, signature)) in INPUTS.into_iter().zip(outputs) {
        append_field("seed", &[seed_byte; 32]);
        append_field("public_key", &public_key);
        append_field("possession_proof", &proof);
        append_field("message", &message);
        append_field("signature", &signature.0);
    }
    append_field("aggregate", &aggregate.0);
    text
}
