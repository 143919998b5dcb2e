//! A non-interactive Schnorr proof of knowledge of both secret scalars.

use zeroize::Zeroizing;

use crate::curve::{G2, G2Affine, Scalar};
use crate::{Error, PublicKey, SecretKey};

/// The challenge and the responses for x and y, each a canonical little-endian scalar.
pub const POSSESSION_PROOF_BYTES: usize = 3 * SCALAR_BYTES;

impl SecretKey {
    /// Proves knowledge of x and y. `context` must identify the incident, the unit and the key epoch.
    pub fn prove_possession(&self, context: &[u8]) -> [u8; POSSESSION_PROOF_BYTES] {
        let [x, y] = &self.scalars;
        // The nonces depend on every input of the challenge, so none is used with two challenges.
        let nonces = [0, 1].map(|component_index| {
            let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(NONCE_DOMAIN));
            hasher.update(x.as_le_bytes()).update(y.as_le_bytes());
            Scalar::from_hasher(hasher.update(&[component_index]).update(context))
        });
        let generator = G2Affine::get_generator().to_jacobian();
        let commitments = nonces.each_ref().map(|nonce| generator * nonce);
        let challenge = compute_challenge(&self.derive_public_key(), commitments, context);
        let x_response = nonces[0].add_product(&challenge, x);
        let y_response = nonces[1].add_product(&challenge, y);
        let scalars = [challenge, x_response, y_response].map(|scalar| *scalar.as_le_bytes());
        let mut proof = [0; POSSESSION_PROOF_BYTES];
        proof.copy_from_slice(scalars.as_flattened());
        proof
    }
}

impl PublicKey {
    /// Verifies a proof made by [`SecretKey::prove_possession`] with the same `context`.
    pub fn verify_possession(
        &self,
        context: &[u8],
        proof: &[u8; POSSESSION_PROOF_BYTES],
    ) -> Result<(), Error> {
        // The key may come from `from_certified_bytes`, and the proof is sound only in the subgroup.
        self.points.iter().try_for_each(G2Affine::check_subgroup)?;
        let (encodings, _) = proof.as_chunks::<SCALAR_BYTES>();
        let scalars = [0, 1, 2].map(|index| Scalar::from_le_bytes(&encodings[index]));
        let is_canonical = scalars.iter().map(Scalar::as_le_bytes).eq(encodings);
        let [challenge, responses @ ..] = &scalars;
        let generator = G2Affine::get_generator().to_jacobian();
        let commitments = [0, 1].map(|index| {
            generator * &responses[index] + -(self.points[index].to_jacobian() * challenge)
        });
        let expected = compute_challenge(self, commitments, context);
        if is_canonical && expected.as_le_bytes() == challenge.as_le_bytes() {
            Ok(())
        } else {
            Err(Error::InvalidPossessionProof)
        }
    }
}

const SCALAR_BYTES: usize = 32;
const NONCE_DOMAIN: &str = "firemesh aggsig v1 possession nonce";
const CHALLENGE_DOMAIN: &str = "firemesh aggsig v1 possession challenge";

fn compute_challenge(key: &PublicKey, commitments: [G2; 2], context: &[u8]) -> Scalar {
    let mut hasher = blake3::Hasher::new_derive_key(CHALLENGE_DOMAIN);
    hasher.update(&key.to_bytes());
    for commitment in commitments {
        hasher.update(&commitment.to_affine().encode());
    }
    Scalar::from_hasher(hasher.update(context))
}
