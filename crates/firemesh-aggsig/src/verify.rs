//! Batch verification: one weighted pairing check, and bisection when it fails.

use std::cell::RefCell;
use std::sync::Arc;

use crate::curve::{G1, G1Affine, G2, G2Affine, Gt};
use crate::table::{Columns, KeyTable};
use crate::{Message, Period, PublicKey, Signature};

/// The statement that each member signed its message in `slot`, and that `signature` is the sum.
#[derive(Clone, Debug)]
pub struct Claim<'a> {
    pub slot: u64,
    pub signature: &'a Signature,
    pub members: Vec<(&'a PublicKey, &'a Message)>,
}

/// Returns the validity of each claim, as if it had been verified alone.
///
/// A claim is invalid if it has no members, repeats an X or a Y, has a signature that is not a
/// non-identity point of G1, or fails the pairing equation. Claims may have different slots, and
/// a signer may appear in several claims.
///
/// `weight_seed` must be secret and should be fresh. The call makes one pairing check if all
/// claims are valid, and never more than one per claim.
pub fn verify_claims(
    incident_id: &[u8; 16],
    claims: &[Claim],
    weight_seed: &[u8; 32],
) -> Vec<bool> {
    let equations = build_equations(incident_id, claims, weight_seed);
    let mut verdicts = vec![false; claims.len()];
    if !equations.is_empty() {
        mark_valid_claims(&equations, compute_residual(&equations), &mut verdicts);
    }
    verdicts
}

/// Estimates the CPU time of one [`verify_claims`] call in which all claims are valid.
///
/// The model is fitted to node processes with AVX2 on a busy machine (journal/node-cpu.md). It
/// excludes keys without a table, and building one, which costs about 250 microseconds.
pub fn estimate_verify_micros(claim_count: usize, member_count: usize, slot_count: usize) -> u64 {
    (950 + 370 * slot_count + 250 * claim_count + 17 * member_count) as u64
}

const WEIGHT_DOMAIN: &str = "firemesh aggsig v1 batch weights";
const UNIT_WEIGHT: Weight = 1u64.to_le_bytes();
/// A batch of key sums ends with the claim that reaches this count. An overloaded node's call can
/// have over ten times as many members, and their columns would count against its memory limit.
const BATCH_MEMBER_COUNT: usize = 1024;

/// A nonzero little-endian integer.
type Weight = [u8; 8];

/// The equation `e(signature, G) = e(period, key_sum)` of one well-formed claim.
struct Equation {
    claim_index: usize,
    signature: G1Affine,
    period: G1Affine,
    key_sum: G2Affine,
    weight: Weight,
}

/// Returns the equations of the well-formed claims, ordered by slot.
fn build_equations(
    incident_id: &[u8; 16],
    claims: &[Claim],
    weight_seed: &[u8; 32],
) -> Vec<Equation> {
    let mut decoded: Vec<(usize, G1Affine)> = (claims.iter().enumerate())
        .filter(|(_, claim)| has_distinct_members(claim))
        .filter_map(|(index, claim)| Some((index, claim.signature.decode().ok()?)))
        .collect();
    decoded.sort_by_key(|&(index, _)| claims[index].slot);

    let key_sums = sum_keys_in_batches(decoded.iter().map(|&(index, _)| &claims[index]));
    let mut key_sums = key_sums.into_iter().map(G2::to_affine);
    let mut weights = generate_weights(incident_id, claims, weight_seed);
    let mut equations = Vec::with_capacity(decoded.len());
    for group in decoded.chunk_by(|a, b| claims[a.0].slot == claims[b.0].slot) {
        let period = get_period(incident_id, claims[group[0].0].slot);
        let values = key_sums.by_ref().zip(&mut weights);
        for (&(claim_index, signature), (key_sum, weight)) in group.iter().zip(values) {
            // The signature is not the identity, so it cannot match a key sum that is.
            if !key_sum.is_identity() {
                equations.push(Equation {
                    claim_index,
                    signature,
                    period,
                    key_sum,
                    weight,
                });
            }
        }
    }
    equations
}

/// A node checks each slot's bundles in several calls, and the hash costs a sixth of a pairing check.
fn get_period(incident_id: &[u8; 16], slot: u64) -> G1Affine {
    type Entry = Option<([u8; 16], u64, G1Affine)>;
    const ENTRY_COUNT: usize = 8;
    thread_local! {
        static PERIODS: RefCell<[Entry; ENTRY_COUNT]> = const { RefCell::new([None; ENTRY_COUNT]) };
    }
    PERIODS.with_borrow_mut(|periods| {
        let entry = &mut periods[slot as usize % ENTRY_COUNT];
        entry.take_if(|(held_id, held_slot, _)| (&*held_id, *held_slot) != (incident_id, slot));
        let compute_period = || Period::new(incident_id, slot).0.to_affine();
        entry
            .get_or_insert_with(|| (*incident_id, slot, compute_period()))
            .2
    })
}

/// Tests that the claim has members, and that no point occurs twice among their X and Y.
pub(crate) fn has_distinct_members(claim: &Claim) -> bool {
    let keys = claim.members.iter().map(|(key, _)| key);
    let mut components: Vec<_> = keys.flat_map(|key| key.get_components()).collect();
    components.sort_unstable();
    !components.is_empty() && components.windows(2).all(|pair| pair[0] != pair[1])
}

/// Returns the key sum of each claim, and holds only one batch's columns at a time.
fn sum_keys_in_batches<'a>(claims: impl Iterator<Item = &'a Claim<'a>>) -> Vec<G2> {
    let (mut key_sums, mut batch, mut member_count) = (Vec::new(), Vec::new(), 0);
    for claim in claims {
        batch.push(SplitClaim::new(claim));
        member_count += claim.members.len();
        if member_count >= BATCH_MEMBER_COUNT {
            key_sums.extend(sum_batch(&std::mem::take(&mut batch)));
            member_count = 0;
        }
    }
    key_sums.extend(sum_batch(&batch));
    key_sums
}

/// A claim's members that have a table, and the key sum of the others.
struct SplitClaim<'a> {
    tables: Vec<(Arc<KeyTable>, &'a Message)>,
    direct_sum: G2,
}

impl<'a> SplitClaim<'a> {
    fn new(claim: &Claim<'a>) -> Self {
        let mut tables = Vec::with_capacity(claim.members.len());
        let (mut x_sum, mut y_points, mut messages) = (G2::default(), Vec::new(), Vec::new());
        for &(key, message) in &claim.members {
            if let Some(table) = key.use_table() {
                tables.push((table, message));
            } else {
                x_sum = x_sum.add_affine(&key.points[0]);
                y_points.push(key.points[1]);
                messages.push(*message);
            }
        }
        let direct_sum = x_sum + G2::sum_products(&y_points, &messages);
        Self { tables, direct_sum }
    }

    fn fill_columns(&self) -> Columns<'_> {
        let members = (self.tables.iter()).map(|(table, message)| (&**table, *message));
        KeyTable::fill_columns(&Vec::from_iter(members))
    }
}

fn sum_batch(claims: &[SplitClaim]) -> Vec<G2> {
    let columns = Vec::from_iter(claims.iter().map(SplitClaim::fill_columns));
    let table_sums = compute_key_sums(&columns).into_iter().zip(claims);
    Vec::from_iter(table_sums.map(|(sum, claim)| sum + claim.direct_sum))
}

/// Returns the key sum of each claim. Vector lanes are shared between all claims' columns.
fn compute_key_sums(claims: &[Columns]) -> Vec<G2> {
    #[cfg(target_arch = "x86_64")]
    {
        let groups = claims.iter().flat_map(|columns| &columns.0);
        if let Some(sums) = crate::simd::sum_groups(&groups.map(Vec::as_slice).collect::<Vec<_>>())
        {
            return Columns::combine_sums(&sums);
        }
    }
    claims.iter().map(Columns::sum_terms).collect()
}

/// Yields 1 and then pseudorandom weights. They depend on all inputs, so that a repeated
/// `weight_seed` still gives independent weights to different batches.
fn generate_weights(
    incident_id: &[u8; 16],
    claims: &[Claim],
    weight_seed: &[u8; 32],
) -> impl Iterator<Item = Weight> {
    let mut transcript = [weight_seed.as_slice(), incident_id].concat();
    for claim in claims {
        transcript.extend(claim.slot.to_le_bytes());
        transcript.extend(claim.signature.0);
        transcript.extend((claim.members.len() as u64).to_le_bytes());
        for (key, message) in &claim.members {
            transcript.extend(key.digest);
            transcript.extend(*message);
        }
    }
    let mut stream = blake3::Hasher::new_derive_key(WEIGHT_DOMAIN)
        .update(&transcript)
        .finalize_xof();
    let random_weights = std::iter::repeat_with(move || {
        let mut weight = Weight::default();
        stream.fill(&mut weight);
        weight
    });
    std::iter::once(UNIT_WEIGHT).chain(random_weights.filter(|weight| *weight != Weight::default()))
}

/// Sets the verdicts of the valid `equations`, given their `residual`.
fn mark_valid_claims(equations: &[Equation], residual: Gt, verdicts: &mut [bool]) {
    if residual.is_one() {
        for equation in equations {
            verdicts[equation.claim_index] = true;
        }
    } else if equations.len() > 1 {
        // Residuals multiply, so one pairing check gives those of both halves.
        let (left, right) = equations.split_at(equations.len() / 2);
        let left_residual = compute_residual(left);
        mark_valid_claims(left, left_residual, verdicts);
        mark_valid_claims(right, residual * left_residual.conjugate(), verdicts);
    }
}

/// Returns the product of `(e(period, key_sum) / e(signature, G)) ^ weight` over `equations`.
fn compute_residual(equations: &[Equation]) -> Gt {
    let signature_sum = sum_weighted(
        equations,
        |equation| equation.signature,
        G1Affine::to_jacobian,
        G1::sum_products,
    );
    let mut pairs = vec![((-signature_sum).to_affine(), G2Affine::get_generator())];
    for group in equations.chunk_by(|a, b| a.period == b.period) {
        let key_sum = sum_weighted(
            group,
            |equation| equation.key_sum,
            G2Affine::to_jacobian,
            G2::sum_products,
        );
        pairs.push((group[0].period, key_sum.to_affine()));
    }
    // A pairing with the identity is 1, and no Miller loop accepts one.
    pairs.retain(|(g1_point, g2_point)| !g1_point.is_identity() && !g2_point.is_identity());
    #[cfg(target_arch = "x86_64")]
    if let Some(product) = crate::simd::multiply_pairings(&pairs) {
        return product;
    }
    Gt::multiply_pairings(&pairs)
}

/// Sums one point per equation times its weight, with no multiplication for a weight of 1.
fn sum_weighted<Affine, Point: Default + std::ops::AddAssign>(
    equations: &[Equation],
    get_point: fn(&Equation) -> Affine,
    to_jacobian: fn(Affine) -> Point,
    sum_products: fn(&[Affine], &[Weight]) -> Point,
) -> Point {
    let (mut points, mut weights) = (Vec::new(), Vec::new());
    let mut sum = Point::default();
    for equation in equations {
        if equation.weight == UNIT_WEIGHT {
            sum += to_jacobian(get_point(equation));
        } else {
            points.push(get_point(equation));
            weights.push(equation.weight);
        }
    }
    sum += sum_products(&points, &weights);
    sum
}

#[cfg(test)]
mod tests {
    use num_bigint::{BigInt, BigUint};

    use super::*;
    use crate::curve::Scalar;
    use crate::{SecretKey, TableSize, add_signatures};

    type Member = (SecretKey, PublicKey, Message);

    const INCIDENT_ID: [u8; 16] = [1; 16];
    const SLOT: u64 = 7;

    fn generate_members() -> Vec<Member> {
        (0..120)
            .map(|index| {
                let message = blake3::hash(&[index]).as_bytes()[..16].try_into().unwrap();
                let secret = SecretKey::from_seed(&[index; 32]);
                let key = secret.derive_public_key();
                key.prepare([TableSize::Small, TableSize::Large][usize::from(index % 3 > 0)]);
                (secret, key, message)
            })
            .collect()
    }

    /// Returns the member with the secret scalars `x` and `y`, which signs `message`.
    fn create_member(x: impl Into<BigInt>, y: i8, message: u128) -> Member {
        // The group order is u^4 - u^2 + 1.
        let u = BigUint::from(0xd201_0000_0001_0000_u64);
        let order = BigInt::from(u.pow(4) - u.pow(2) + 1u8);
        let to_scalar = |value: BigInt| Scalar::from_le_bytes(&(&order + value).to_bytes_le().1);
        let secret = SecretKey::from_scalars([x.into(), y.into()].map(to_scalar));
        let key = secret.derive_public_key();
        key.prepare(TableSize::Small);
        (secret, key, message.to_le_bytes())
    }

    /// Returns claims with an addition outside the affine formula, and with a nonzero key sum.
    fn list_exceptional_claims() -> [Vec<Member>; 5] {
        // For the message 2, the offset is X + 2^127 Y, and each column is -entry * Y.
        let entry = (0..6).map(|bit| 2i128 << (21 * bit)).sum::<i128>();
        let create_with_offset = |offset| create_member(BigInt::from(offset) + i128::MIN, 1, 2);
        [
            vec![create_with_offset(0)],
            vec![create_with_offset(entry)],
            vec![create_with_offset(-entry)],
            // The second member's columns are those of the first, or their negations.
            vec![create_member(2, 1, 0), create_member(3, -1, u128::MAX)],
            vec![create_member(2, 1, 3), create_member(5, -1, 3)],
        ]
    }

    fn split_members(members: &[Member]) -> SplitClaim<'_> {
        SplitClaim::new(&Claim {
            slot: SLOT,
            signature: &Signature([0; crate::SIGNATURE_BYTES]),
            members: Vec::from_iter(members.iter().map(|(_, key, message)| (key, message))),
        })
    }

    fn check_key_sums(claims: &[&[Member]]) {
        let batch = Vec::from_iter(claims.iter().map(|claim| split_members(claim)));
        let expected = claims.iter().map(|claim| {
            let terms = claim.iter().map(|(_, key, message)| {
                let [x, y] = key.points.map(G2Affine::to_jacobian);
                x + y * &Scalar::from_le_bytes(message)
            });
            terms
                .fold(G2::default(), |sum, term| sum + term)
                .to_affine()
        });
        assert!(
            sum_batch(&batch)
                .into_iter()
                .map(G2::to_affine)
                .eq(expected)
        );
    }

    fn create_claim<'a>(members: &'a [Member], signature: &'a Signature) -> Claim<'a> {
        Claim {
            slot: SLOT,
            signature,
            members: members
                .iter()
                .map(|(_, key, message)| (key, message))
                .collect(),
        }
    }

    fn sign_members(members: &[Member]) -> Signature {
        let period = Period::new(&INCIDENT_ID, SLOT);
        let signatures = (members.iter()).map(|(secret, _, message)| secret.sign(&period, message));
        add_signatures(&signatures.collect::<Vec<_>>()).unwrap()
    }

    #[test]
    fn key_sums_equal_scalar_multiplication_with_and_without_related_keys() {
        let members = generate_members();
        check_key_sums(&[&members[..1], &members[1..31], &members[31..]]);
        for related in list_exceptional_claims() {
            #[cfg(target_arch = "x86_64")]
            {
                let claim = split_members(&related);
                let columns = claim.fill_columns();
                let groups: Vec<_> = columns.0.iter().map(Vec::as_slice).collect();
                assert!(crate::simd::sum_groups(&groups).is_none());
            }
            check_key_sums(&[&members[..1], &members[1..31], &related, &members[31..]]);
        }
    }

    #[test]
    fn keys_without_a_table_give_the_same_sums() {
        for members in list_exceptional_claims()
            .into_iter()
            .chain([generate_members()])
        {
            for step in [1, 2] {
                let mut members = members.clone();
                for (secret, key, _) in members.iter_mut().step_by(step) {
                    *key = secret.derive_public_key();
                }
                check_key_sums(&[&members]);
                assert!(!members[0].1.is_prepared());
            }
        }
    }

    #[test]
    fn related_keys_change_no_verdict_of_the_same_call() {
        let members = generate_members();
        let (honest, other_signature) = (&members[..30], sign_members(&members[1..30]));
        // X + 3Y is the identity, which no signature matches.
        let cancelling = [create_member(-3, 1, 3)];
        for related in list_exceptional_claims() {
            let inputs = [
                (&cancelling[..], other_signature),
                (honest, other_signature),
                (&related, sign_members(&related)),
                (&related, other_signature),
                (honest, sign_members(honest)),
            ];
            let claims = inputs
                .each_ref()
                .map(|(members, signature)| create_claim(members, signature));
            let verdicts = verify_claims(&INCIDENT_ID, &claims, &[2; 32]);
            assert_eq!(verdicts, [false, false, true, false, true]);
        }
    }

    #[test]
    fn verdicts_keep_their_order_across_batches() {
        let members = generate_members();
        // Claims of 64 members end a batch exactly, and the longer call ends in a partial one.
        let parts = [&members[..64], &members[56..]];
        let signatures = parts.map(sign_members);
        for claim_count in [BATCH_MEMBER_COUNT / 64, 2 * BATCH_MEMBER_COUNT / 64 + 3] {
            let claims: Vec<_> = (0..claim_count)
                .map(|index| {
                    create_claim(parts[usize::from(index % 3 == 0)], &signatures[index % 2])
                })
                .collect();
            let expected = (0..claim_count).map(|index| (index % 3 == 0) == (index % 2 == 1));
            assert!(
                verify_claims(&INCIDENT_ID, &claims, &[2; 32])
                    .into_iter()
                    .eq(expected)
            );
        }
    }
}
