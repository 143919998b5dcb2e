//! Batch verification.

use std::collections::HashSet;

use crate::curve::{G2, G2Affine, Scalar, is_pairing_product_one};
use crate::{Message, Period, PublicKey, Signature};

/// The statement that each member signed its message in `slot`, and that `signature` is the sum.
#[derive(Clone, Debug)]
pub struct Claim<'a> {
    pub slot: u64,
    pub signature: &'a Signature,
    pub members: Vec<(&'a PublicKey, &'a Message)>,
}

/// Returns the validity of each claim. `weight_seed` must be secret.
pub fn verify_claims(
    incident_id: &[u8; 16],
    claims: &[Claim],
    _weight_seed: &[u8; 32],
) -> Vec<bool> {
    claims
        .iter()
        .map(|claim| verify_claim(incident_id, claim))
        .collect()
}

/// Estimates the CPU time of one [`verify_claims`] call in which all claims are valid.
pub fn estimate_verify_micros(claim_count: usize, member_count: usize, slot_count: usize) -> u64 {
    (700 + 350 * slot_count + 170 * claim_count + 16 * member_count) as u64
}

fn verify_claim(incident_id: &[u8; 16], claim: &Claim) -> bool {
    let mut seen = HashSet::new();
    let mut components = claim
        .members
        .iter()
        .flat_map(|(key, _)| key.get_components());
    if claim.members.is_empty() || !components.all(|component| seen.insert(component)) {
        return false;
    }
    let Ok(signature) = claim.signature.decode() else {
        return false;
    };
    let mut key_sum = G2::default();
    for (key, message) in &claim.members {
        let [x, y] = key.points.map(G2Affine::to_jacobian);
        key_sum += x + y * &Scalar::from_le_bytes(*message);
    }
    is_pairing_product_one(&[
        ((-signature).to_affine(), G2Affine::get_generator()),
        (
            Period::new(incident_id, claim.slot).0.to_affine(),
            key_sum.to_affine(),
        ),
    ])
}

#[test]
fn sum_verifies_only_for_the_signed_messages() {
    let secrets = [1, 2].map(|byte| crate::SecretKey::from_seed(&[byte; 32]));
    let keys = secrets.each_ref().map(crate::SecretKey::derive_public_key);
    let key = PublicKey::from_bytes(&keys[0].to_bytes()).unwrap();
    assert_eq!(
        key.verify_possession(b"a", &secrets[0].prove_possession(b"a")),
        Ok(())
    );
    let period = Period::new(&[0; 16], 3);
    let signature =
        &crate::add_signatures(&secrets.map(|key| key.sign(&period, &[200; 16]))).unwrap();
    let claims = [&[200; 16], &[8; 16]].map(|message| Claim {
        slot: 3,
        signature,
        members: keys.iter().map(|key| (key, message)).collect(),
    });
    assert_eq!(verify_claims(&[0; 16], &claims, &[0; 32]), [true, false]);
}
