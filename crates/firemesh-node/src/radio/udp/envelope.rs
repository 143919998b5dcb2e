//! The datagram format: a counter byte, an 8-byte tag, and the encrypted frame.
//!
//! This is the SIV construction. The tag is SipHash-2-4 of the counter and the frame, and also
//! makes ChaCha20's nonce. So no sender needs unique state: a repeated counter shows only whether
//! two frames are equal. See `docs/cryptography.md`.

use std::hash::Hasher;

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use firemesh_types::HopKey;
use siphasher::sip::SipHasher24;

/// What a datagram adds to its frame.
pub(super) const ENVELOPE_BYTES: usize = 1 + size_of::<Tag>();

/// The format's version is part of the key, and takes no byte of a datagram.
const KEY_CONTEXT: &str = "firemesh 2027-01 UDP radio datagram keys, version 4";

/// The library computes four blocks at once in less time than two one by one.
const KEYSTREAM_BATCH_BYTES: usize = 256;

pub(super) type Tag = u64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct DatagramKey {
    cipher_key: [u8; 32],
    tag_key: [u8; 16],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Envelope {
    /// It makes the protocol's repeats of a frame differ, for outsiders and for the detector of duplicates.
    pub counter: u8,
    pub tag: Tag,
}

impl Envelope {
    /// Returns the envelope and the ciphertext.
    pub fn decode(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (&[counter, tag @ ..], ciphertext) = datagram.split_first_chunk::<ENVELOPE_BYTES>()?;
        let tag = Tag::from_le_bytes(tag);
        Some((Self { counter, tag }, ciphertext))
    }

    fn encode(self) -> [u8; ENVELOPE_BYTES] {
        let mut bytes = [self.counter; ENVELOPE_BYTES];
        bytes[1..].copy_from_slice(&self.tag.to_le_bytes());
        bytes
    }
}

impl DatagramKey {
    pub fn derive(hop_key: HopKey) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(KEY_CONTEXT);
        let mut output = hasher.update(&hop_key.0).finalize_xof();
        let (mut cipher_key, mut tag_key) = ([0; 32], [0; 16]);
        output.fill(&mut cipher_key);
        output.fill(&mut tag_key);
        Self {
            cipher_key,
            tag_key,
        }
    }

    /// Returns the envelope and the whole datagram.
    pub fn encrypt(&self, counter: u8, frame: &[u8]) -> (Envelope, Vec<u8>) {
        let tag = self.compute_tag(counter, frame);
        let envelope = Envelope { counter, tag };
        let mut ciphertext = frame.to_vec();
        self.apply_keystream(envelope, &mut ciphertext);
        (envelope, [&envelope.encode()[..], &ciphertext].concat())
    }

    /// Returns whether the datagram is authentic. Only then may the caller read `frame`.
    #[must_use]
    pub fn decrypt(&self, envelope: Envelope, ciphertext: &[u8], frame: &mut Vec<u8>) -> bool {
        ciphertext.clone_into(frame);
        self.apply_keystream(envelope, frame);
        // A comparison of two integers takes constant time.
        self.compute_tag(envelope.counter, frame) == envelope.tag
    }

    fn compute_tag(&self, counter: u8, frame: &[u8]) -> Tag {
        let mut hasher = SipHasher24::new_with_key(&self.tag_key);
        hasher.write(&[counter]);
        hasher.write(frame);
        hasher.finish()
    }

    /// The length is part of the nonce, so only frames of one length can ever share a keystream.
    fn apply_keystream(&self, envelope: Envelope, bytes: &mut Vec<u8>) {
        let (mut nonce, length) = ([0; 12], bytes.len());
        nonce[..ENVELOPE_BYTES].copy_from_slice(&envelope.encode());
        nonce[ENVELOPE_BYTES..].copy_from_slice(&(length as u32).to_le_bytes()[..3]);
        bytes.resize(length.next_multiple_of(KEYSTREAM_BATCH_BYTES), 0);
        ChaCha20::new(&self.cipher_key.into(), &nonce.into()).apply_keystream(bytes);
        bytes.truncate(length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `blackbox/cipher.py` computes the same datagram with OpenSSL.
    #[test]
    fn datagram_equals_that_of_a_second_implementation() {
        let (_, datagram) = DatagramKey::derive(HopKey([1; 32])).encrypt(7, b"44.06884,-121.31419");
        assert_eq!(
            hex::encode(datagram),
            "0755e2f73ca17143ecb1e3fd7c1107f06e902c503b504a3b894e36cd"
        );
    }

    #[test]
    fn repeated_counter_repeats_no_keystream() {
        let key = DatagramKey::derive(HopKey([1; 32]));
        let mut keystreams = std::collections::BTreeSet::new();
        for index in 0..64 {
            let mut frame = [0; 64];
            frame[index] = 1;
            let mut keystream = key.encrypt(0, &frame).1.split_off(ENVELOPE_BYTES);
            keystream[index] ^= 1;
            for block in keystream.chunks(8) {
                assert!(keystreams.insert(block.to_vec()));
            }
        }
    }
}
