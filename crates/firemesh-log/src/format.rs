//! The envelope of every stored format, and the domains that separate Ed25519 signatures.

use ed25519_dalek::{Signer as _, SigningKey, Verifier as _, VerifyingKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::simulation_cache::{SimulationCache, verify_cached};

/// Why bytes were refused. Each variant names the format that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("not a firemesh {0}")]
    WrongFormat(&'static str),
    #[error("the {name} has format version {version}, which this program does not support")]
    UnsupportedVersion { name: &'static str, version: u8 },
    #[error("the {0} is truncated or corrupt")]
    Corrupt(&'static str),
    #[error("the {0} was not signed by this incident's authority")]
    InvalidSignature(&'static str),
}

/// A file format: magic, version, a postcard body and a checksum of all three.
pub(crate) struct FileFormat {
    pub name: &'static str,
    pub magic: [u8; 4],
    pub version: u8,
}

const CHECKSUM_BYTES: usize = 8;

impl FileFormat {
    pub fn encode(&self, body: &impl Serialize) -> Vec<u8> {
        let mut bytes = [&self.magic[..], &[self.version], &serialize(body)].concat();
        let checksum: [u8; CHECKSUM_BYTES] = truncate_hash(blake3::hash(&bytes));
        bytes.extend(checksum);
        bytes
    }

    /// Returns, in parts, what `encode` does for a sequence of `item_count` serialized `items`.
    pub fn encode_sequence<Items: Iterator<Item = Vec<u8>>>(
        &self,
        item_count: usize,
        items: Items,
    ) -> impl Iterator<Item = Vec<u8>> + use<Items> {
        let header = [&self.magic[..], &[self.version], &serialize(&item_count)].concat();
        let mut hasher = blake3::Hasher::new();
        let parts = std::iter::once(header).chain(items).map(Some).chain([None]);
        parts.map(move |part| match part {
            Some(bytes) => {
                hasher.update(&bytes);
                bytes
            }
            None => truncate_hash::<CHECKSUM_BYTES>(hasher.finalize()).into(),
        })
    }

    pub fn decode<Body: DeserializeOwned>(&self, bytes: &[u8]) -> Result<Body, DecodeError> {
        let versioned = bytes
            .strip_prefix(&self.magic)
            .ok_or(DecodeError::WrongFormat(self.name))?;
        let (body, checksum) = strip_version(self.name, self.version, versioned)?
            .split_last_chunk::<CHECKSUM_BYTES>()
            .ok_or(DecodeError::Corrupt(self.name))?;
        if *checksum != truncate_hash(blake3::hash(&bytes[..bytes.len() - CHECKSUM_BYTES])) {
            return Err(DecodeError::Corrupt(self.name));
        }
        deserialize(self.name, body)
    }

    /// For a format of three versions, each of which appends one part to the body.
    pub fn decode_extended<First, Second, Third>(
        &self,
        bytes: &[u8],
    ) -> Result<(First, Option<Second>, Option<Third>), DecodeError>
    where
        First: DeserializeOwned,
        Second: DeserializeOwned,
        Third: DeserializeOwned,
    {
        Ok(match bytes.get(self.magic.len()) {
            Some(&version @ 1) => (Self { version, ..*self }.decode(bytes)?, None, None),
            Some(&version @ 2) => {
                let (first, second) = Self { version, ..*self }.decode(bytes)?;
                (first, Some(second), None)
            }
            _ => {
                let (first, second, third) = self.decode(bytes)?;
                (first, Some(second), Some(third))
            }
        })
    }
}

/// Returns what follows the version byte.
pub(crate) fn strip_version<'a>(
    name: &'static str,
    expected_version: u8,
    bytes: &'a [u8],
) -> Result<&'a [u8], DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Corrupt(name)),
        Some((&version, body)) if version == expected_version => Ok(body),
        Some((&version, _)) => Err(DecodeError::UnsupportedVersion { name, version }),
    }
}

pub(crate) fn serialize(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence in this crate has a known length")
}

/// Refuses trailing bytes.
pub(crate) fn deserialize<Value: DeserializeOwned>(
    name: &'static str,
    bytes: &[u8],
) -> Result<Value, DecodeError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(DecodeError::Corrupt(name)),
    }
}

pub(crate) fn truncate_hash<const LENGTH: usize>(hash: blake3::Hash) -> [u8; LENGTH] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// The first byte of every Ed25519 message, so that no signature is valid for a second purpose.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    Update = 1,
    Frame = 2,
    Certificate = 3,
    Revocation = 4,
    UnitChunk = 5,
    Perimeter = 6,
    Roster = 7,
    SubtreeChunk = 8,
    Message = 9,
    Backhaul = 10,
    Export = 20,
}

/// A public key, a message and a signature.
type SignedMessage = ([u8; 32], [u8; 33], [u8; 64]);

/// A signer enters its own signatures, so that a simulation checks only forged and altered ones.
static VERDICTS: SimulationCache<SignedMessage, bool> = SimulationCache::new(1 << 15);

impl Domain {
    /// Hashes with BLAKE3 first, which is several times faster than Ed25519's SHA-512.
    pub fn build_message(self, context: &[u8], payload: &[u8]) -> [u8; 33] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[context.len() as u8]);
        hasher.update(context).update(payload);
        let mut message = [self as u8; 33];
        message[1..].copy_from_slice(hasher.finalize().as_bytes());
        message
    }

    pub fn sign(self, key: &SigningKey, context: &[u8], payload: &[u8]) -> [u8; 64] {
        let message = self.build_message(context, payload);
        let signature = key.sign(&message).to_bytes();
        VERDICTS.get_or_compute(
            || (key.verifying_key().to_bytes(), message, signature),
            || true,
        );
        signature
    }

    pub fn verify_strict(
        self,
        public_key: &[u8; 32],
        context: &[u8],
        payload: &[u8],
        signature: &[u8; 64],
    ) -> bool {
        self.verify_shared(public_key, context, payload, signature, |message| {
            VerifyingKey::from_bytes(public_key)
                .and_then(|key| key.verify_strict(message, &signature.into()))
                .is_ok()
        })
    }

    /// Saves two point decompressions, a fifth of `verify_strict`. `key` must not be weak. Its owner
    /// can then make a signature that only `verify_strict` refuses, and nobody else can.
    pub fn verify_decompressed(
        self,
        key: &VerifyingKey,
        context: &[u8],
        payload: &[u8],
        signature: &[u8; 64],
    ) -> bool {
        self.verify_shared(key.as_bytes(), context, payload, signature, |message| {
            key.verify(message, &signature.into()).is_ok()
        })
    }

    /// The thread's cache comes first, because it needs neither a hash nor a lock.
    fn verify_shared(
        self,
        public_key: &[u8; 32],
        context: &[u8],
        payload: &[u8],
        signature: &[u8; 64],
        verify_message: impl FnOnce(&[u8]) -> bool,
    ) -> bool {
        let inputs = [&[self as u8], &public_key[..], context, payload];
        verify_cached(signature, inputs, || {
            let message = self.build_message(context, payload);
            VERDICTS.get_or_compute(
                || (*public_key, message, *signature),
                || verify_message(&message),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_simulation_refuses_a_known_signature_with_any_other_input() {
        crate::enable_simulation_cache();
        let [signer, other] = [1, 2].map(|seed| SigningKey::from([seed; 32]));
        let signature = Domain::Roster.sign(&signer, b"a", b"b");
        let verify = |domain: Domain, key: &SigningKey, context, payload, signature| {
            domain.verify_strict(key.verifying_key().as_bytes(), context, payload, &signature)
        };
        assert!(verify(Domain::Roster, &signer, b"a", b"b", signature));
        assert!(!verify(Domain::Perimeter, &signer, b"a", b"b", signature));
        assert!(!verify(Domain::Roster, &other, b"a", b"b", signature));
        assert!(!verify(Domain::Roster, &signer, b"c", b"b", signature));
        assert!(!verify(Domain::Roster, &signer, b"a", b"c", signature));
        assert!(!verify(
            Domain::Roster,
            &signer,
            b"a",
            b"b",
            signature.map(|byte| byte ^ 1)
        ));
    }
}
