//! Tests of half-aggregated Ed25519.

use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use firemesh_aggsig::half_aggregate::{aggregate, verify};

type Entry = (VerifyingKey, &'static [u8], [u8; 64]);

/// Signs messages of different lengths. Keys repeat after 50 entries.
fn create_entries(count: usize) -> Vec<Entry> {
    static TEXT: [u8; 200] = [b'm'; 200];
    (0..count)
        .map(|index| {
            let (key, message) = (
                SigningKey::from_bytes(&[index as u8 % 50; 32]),
                &TEXT[..index],
            );
            (key.verifying_key(), message, key.sign(message).to_bytes())
        })
        .collect()
}

fn verify_entries(entries: &[Entry], bytes: &[u8]) -> bool {
    let statements: Vec<_> = entries
        .iter()
        .map(|&(key, message, _)| (key, message))
        .collect();
    verify(&statements, bytes)
}

#[test]
fn aggregate_has_the_stated_size_and_verifies() {
    for count in [1, 2, 31, 200] {
        let entries = create_entries(count);
        let bytes = aggregate(&entries);
        assert_eq!(bytes.len(), 32 * count + 32);
        assert!(verify_entries(&entries, &bytes));
    }
}

#[test]
fn every_flipped_bit_and_every_other_length_is_refused() {
    let entries = create_entries(2);
    let bytes = aggregate(&entries);
    for bit in 0..8 * bytes.len() {
        let mut corrupted = bytes.clone();
        corrupted[bit / 8] ^= 1 << (bit % 8);
        assert!(!verify_entries(&entries, &corrupted), "bit {bit}");
    }
    for length in (0..200).filter(|&length| length != bytes.len()) {
        let mut resized = bytes.clone();
        resized.resize(length, 0);
        assert!(!verify_entries(&entries, &resized), "length {length}");
    }
}

#[test]
fn changed_key_message_or_order_is_refused() {
    let entries = create_entries(3);
    let mut bytes = aggregate(&entries);
    let [mut other_key, mut other_message, mut reordered] = [(); 3].map(|()| entries.clone());
    other_key[2].0 = entries[0].0;
    other_message[2].1 = b"other";
    assert!(!verify_entries(&other_key, &bytes));
    assert!(!verify_entries(&other_message, &bytes));
    reordered.swap(0, 1);
    bytes[..64].rotate_left(32);
    assert!(!verify_entries(&reordered, &bytes));
}

#[test]
fn empty_list_is_refused() {
    let no_entries: [(_, &[u8]); 0] = [];
    assert!(!verify(&no_entries, &[0; 32]));
}

#[test]
fn cancelling_errors_are_refused() {
    let mut entries = create_entries(2);
    for (entry, error) in entries.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let response = entry.2.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
    }
    assert!(!verify_entries(&entries, &aggregate(&entries)));
}

#[test]
fn key_of_small_order_is_refused() {
    let identity = EdwardsPoint::identity().compress().to_bytes();
    let key = VerifyingKey::from_bytes(&identity).unwrap();
    let signature = Signature::from_components(identity, [0; 32]);
    assert!(key.verify(b"any message", &signature).is_ok());
    let entries = [(key, b"any message".as_slice(), signature.to_bytes())];
    assert!(!verify_entries(&entries, &aggregate(&entries)));
}
