//! What each candidate envelope needs to reject one junk datagram under one key.
//!
//! `cargo run --release` prints nanoseconds for each length. See `journal/udp-overhead.md`.

use std::hash::Hasher;
use std::hint::black_box;
use std::time::Instant;

use aes_siv::aead::{AeadInOut, KeyInit};
use chacha20::cipher::{KeyIvInit, StreamCipher};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

const KEY: [u8; 32] = [1; 32];
const ITERATION_COUNT: u32 = 20_000;

fn main() {
    let cipher = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &KEY).unwrap());
    measure_rejection("ChaCha20-Poly1305, ring", |junk| {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        cipher.open_in_place(nonce, Aad::empty(), junk).is_ok()
    });
    let cipher = aes_gcm_siv::Aes256GcmSiv::new(&KEY.into());
    measure_rejection("AES-GCM-SIV", |junk| {
        (cipher.decrypt_inout_detached(&[0; 12].into(), &[], junk.into(), &[0; 16].into())).is_ok()
    });
    let mut cipher = aes_siv::siv::Aes128Siv::new(&KEY.into());
    measure_rejection("AES-SIV", |junk| {
        (cipher.decrypt_inout_detached([[0]], junk.into(), &[0; 16].into())).is_ok()
    });
    let cipher = adiantum::Cipher::<chacha20::XChaCha12, aes::Aes256>::new(&KEY.into());
    measure_rejection("Adiantum", |junk| {
        cipher.decrypt(junk, &[]);
        junk[..8] == [0; 8]
    });
    measure_rejection("SIV of ChaCha20 and BLAKE3", |junk| {
        apply_keystream(junk);
        blake3::keyed_hash(&KEY, junk).as_bytes()[..8] == [0; 8]
    });
    measure_rejection("SIV of ChaCha20 and SipHash-2-4", |junk| {
        apply_keystream(junk);
        let mut hasher = siphasher::sip::SipHasher24::new_with_key(black_box(&[1; 16]));
        hasher.write(junk);
        hasher.finish() == 0
    });
    let mut buffer = Vec::new();
    measure_rejection("The same, in batches of 4 blocks", |junk| {
        junk.as_ref().clone_into(&mut buffer);
        buffer.resize(junk.len().next_multiple_of(256), 0);
        apply_keystream(&mut buffer);
        let mut hasher = siphasher::sip::SipHasher24::new_with_key(black_box(&[1; 16]));
        hasher.write(&buffer[..junk.len()]);
        hasher.finish() == 0
    });
}

fn apply_keystream(bytes: &mut [u8]) {
    chacha20::ChaCha20::new(&KEY.into(), &black_box([0; 12]).into()).apply_keystream(bytes);
}

fn measure_rejection(label: &str, mut is_accepted: impl FnMut(&mut [u8]) -> bool) {
    print!("{label:<32}");
    for length in [64, 120, 1200] {
        let mut junk = vec![7; length];
        let durations = (0..15).map(|_| {
            let start = Instant::now();
            for _ in 0..ITERATION_COUNT {
                black_box(is_accepted(black_box(&mut junk)));
            }
            start.elapsed() / ITERATION_COUNT
        });
        print!(" {length} B: {:>5}", durations.min().unwrap().as_nanos());
    }
    println!();
}
