//! Key derivation, encoding, validation and signing.

use std::fmt;
use std::sync::{Arc, OnceLock};

use zeroize::Zeroizing;

use crate::curve::{G2Affine, Scalar};
use crate::table::{KeyTable, TableSize};
use crate::table_cache::{CacheEntry, TABLE_CACHE};
use crate::{Error, Message, Period, Signature};

/// X followed by Y. Both are uncompressed, so loading a key needs no square root.
pub const PUBLIC_KEY_BYTES: usize = 2 * COMPONENT_BYTES;

/// The scalars `[x, y]`, zeroized on drop.
#[derive(Clone)]
pub struct SecretKey {
    pub(crate) scalars: [Scalar; 2],
    public_digest: OnceLock<[u8; 32]>,
}

/// The points `[X, Y]`. Repeated verifications build a table for the key, which its clones share.
#[derive(Clone)]
pub struct PublicKey {
    bytes: [u8; PUBLIC_KEY_BYTES],
    /// Of `bytes`. It stands for the key in each batch's transcript.
    pub(crate) digest: [u8; 32],
    pub(crate) points: [G2Affine; 2],
    table: Arc<CacheEntry>,
}

impl SecretKey {
    /// Derives the key from 32 uniformly random secret bytes.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::from_scalars([0, 1].map(|component_index| {
            let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(SECRET_KEY_DOMAIN));
            Scalar::from_hasher(hasher.update(seed).update(&[component_index]))
        }))
    }

    pub(crate) fn from_scalars(scalars: [Scalar; 2]) -> Self {
        Self {
            scalars,
            public_digest: OnceLock::new(),
        }
    }

    pub(crate) fn get_public_digest(&self) -> [u8; 32] {
        (self.public_digest.get().copied()).unwrap_or_else(|| self.derive_public_key().digest)
    }

    pub fn derive_public_key(&self) -> PublicKey {
        let generator = G2Affine::get_generator().to_jacobian();
        let points = (self.scalars.each_ref()).map(|secret| (generator * secret).to_affine());
        let key = PublicKey::from_points(points);
        self.public_digest.get_or_init(|| key.digest);
        key
    }

    /// Signs `message`. The caller must never sign two different messages in one `period`.
    pub fn sign(&self, period: &Period, message: &Message) -> Signature {
        Signature(
            (period.0 * &self.compute_exponent(message))
                .to_affine()
                .encode(),
        )
    }

    pub(crate) fn compute_exponent(&self, message: &Message) -> Scalar {
        let [x, y] = &self.scalars;
        x.add_product(&Scalar::from_le_bytes(message), y)
    }
}

impl PublicKey {
    /// Decodes an untrusted key, with subgroup checks. The authority calls this before it certifies.
    pub fn from_bytes(bytes: &[u8; PUBLIC_KEY_BYTES]) -> Result<Self, Error> {
        let key = Self::from_certified_bytes(bytes)?;
        key.points.iter().try_for_each(G2Affine::check_subgroup)?;
        Ok(key)
    }

    /// Decodes a key that the authority has validated, without the subgroup checks.
    pub fn from_certified_bytes(bytes: &[u8; PUBLIC_KEY_BYTES]) -> Result<Self, Error> {
        let (components, _) = bytes.as_chunks::<COMPONENT_BYTES>();
        let x = G2Affine::decode(&components[0])?;
        let y = G2Affine::decode(&components[1])?;
        if x == y {
            return Err(Error::EqualComponents);
        }
        Ok(Self::from_points([x, y]))
    }

    pub fn to_bytes(&self) -> [u8; PUBLIC_KEY_BYTES] {
        self.bytes
    }

    /// Returns the canonical encodings of X and Y: equal points have equal bytes.
    pub fn get_components(&self) -> [&[u8]; 2] {
        self.bytes.split_at(COMPONENT_BYTES).into()
    }

    /// Builds the table for verification now, if the cache has room.
    pub fn prepare(&self, size: TableSize) {
        Self::prepare_all(&[self], size);
    }

    /// As [`PublicKey::prepare`] for each of `keys`, in a part of the time.
    pub fn prepare_all(keys: &[&Self], size: TableSize) {
        /// They share each inversion, and need about 1 MB meanwhile.
        const BATCH_KEY_COUNT: usize = 64;
        let keys = Vec::from_iter(keys.iter().filter(|key| !key.is_prepared()));
        for batch in keys.chunks(BATCH_KEY_COUNT) {
            let points = Vec::from_iter(batch.iter().map(|key| &key.points));
            for (key, table) in batch.iter().zip(KeyTable::build_all(&points, size)) {
                TABLE_CACHE.insert_table(&key.table, size, || table);
            }
        }
    }

    pub fn is_prepared(&self) -> bool {
        self.table.get_table().is_some()
    }

    pub(crate) fn use_table(&self) -> Option<Arc<KeyTable>> {
        TABLE_CACHE.use_table(&self.table, &self.points)
    }

    fn from_points(points: [G2Affine; 2]) -> Self {
        let mut bytes = [0; PUBLIC_KEY_BYTES];
        bytes.copy_from_slice(points.map(|point| point.encode()).as_flattened());
        Self {
            bytes,
            digest: blake3::hash(&bytes).into(),
            points,
            table: Arc::default(),
        }
    }
}

/// Halves an encoded key. Expanding it takes two square roots.
pub fn compress_key(bytes: &[u8; PUBLIC_KEY_BYTES]) -> Result<Vec<u8>, Error> {
    let (components, _) = bytes.as_chunks();
    let points = components
        .iter()
        .map(|component| Ok(G2Affine::decode(component)?.compress()));
    Ok(points.collect::<Result<Vec<_>, _>>()?.concat())
}

/// Returns the encoding from which [`compress_key`] made `bytes`. It validates no key.
pub fn expand_key(bytes: &[u8; PUBLIC_KEY_BYTES / 2]) -> Result<Vec<u8>, Error> {
    let (components, _) = bytes.as_chunks();
    let points = components
        .iter()
        .map(|component| Ok(G2Affine::decompress(component)?.encode()));
    Ok(points.collect::<Result<Vec<_>, _>>()?.concat())
}

impl PartialEq for PublicKey {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for PublicKey {}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PublicKey({:02x?}..)", &self.bytes[..8])
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(redacted)")
    }
}

const COMPONENT_BYTES: usize = 192;
const SECRET_KEY_DOMAIN: &str = "firemesh aggsig v1 secret key";
