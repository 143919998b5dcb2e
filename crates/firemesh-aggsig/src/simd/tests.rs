//! Compares the sums with blst's, for ordinary and for adversarial points.

use num_bigint::BigUint;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::curve::{G2, Scalar};

type SumGroups = fn(&[&[Term]]) -> Option<Vec<G2Affine>>;

/// Returns those that this processor supports.
fn list_implementations() -> Vec<SumGroups> {
    let implementations = [
        IntegerField::is_supported().then_some(sum_recursively::<IntegerField> as SumGroups),
        FloatField::is_supported().then_some(sum_recursively::<FloatField>),
    ];
    implementations.into_iter().flatten().collect()
}

fn generate_points(rng: &mut ChaCha8Rng, point_count: usize) -> Vec<G2Affine> {
    let generator = G2Affine::get_generator().to_jacobian();
    let start = generator * &Scalar::from_le_bytes(&rng.random::<[u8; 32]>());
    // Distinct powers of 4 have no two subsets with equal or opposite signed sums.
    let powers = std::iter::successors(Some(start), |power| Some(power.double().double()));
    G2::to_affine_batch(&powers.take(point_count).collect::<Vec<_>>())
}

fn sum_with_blst(terms: &[Term]) -> G2Affine {
    let add_term = |sum, &(point, is_negative): &Term| match is_negative {
        true => sum + -point.to_jacobian(),
        false => sum + point.to_jacobian(),
    };
    terms.iter().fold(G2::default(), add_term).to_affine()
}

#[test]
fn sums_equal_those_of_blst() {
    let implementations = list_implementations();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for case_index in 0..120 {
        let max_length = [1, 3, 9, 40, 400, 3000][case_index % 6];
        let points = generate_points(&mut rng, max_length);
        let groups: Vec<Vec<Term>> = (0..case_index / 6)
            .map(|_| {
                let points = &points[rng.random_range(0..=max_length)..];
                points.iter().map(|point| (point, rng.random())).collect()
            })
            .collect();
        let groups: Vec<_> = groups.iter().map(Vec::as_slice).collect();
        let expected: Vec<_> = groups.iter().map(|group| sum_with_blst(group)).collect();
        for sum_groups in &implementations {
            assert!(
                sum_groups(&groups).as_ref() == Some(&expected),
                "case {case_index}"
            );
        }
    }
}

#[test]
fn an_addition_outside_the_affine_formula_gives_no_result() {
    let points = generate_points(&mut ChaCha8Rng::seed_from_u64(2), 5);
    let ordinary: Vec<Term> = points.iter().map(|point| (point, false)).collect();
    let (identity, implementations) = (G2Affine::default(), list_implementations());
    // The sum of 4 terms meets the extra term in the second round, and the others in the first.
    for (term_count, lane) in (1..=4).flat_map(|count| (0..17).map(move |lane| (count, lane))) {
        let sum = sum_with_blst(&ordinary[..term_count]);
        for extra_term in [(&sum, false), (&sum, true), (&identity, false)] {
            let exceptional = [&ordinary[..term_count], &[extra_term]].concat();
            let mut groups = vec![&ordinary[..=term_count]; 17];
            groups[lane] = &exceptional;
            assert!(
                implementations
                    .iter()
                    .all(|sum_groups| sum_groups(&groups).is_none())
            );
        }
    }
}

#[test]
fn the_entry_point_computes_ordinary_sums_and_refuses_equal_points() {
    let points = generate_points(&mut ChaCha8Rng::seed_from_u64(3), 2);
    let ordinary = [(&points[0], false), (&points[1], true)];
    let expected = FloatField::is_supported().then(|| vec![sum_with_blst(&ordinary)]);
    assert!(sum_groups(&[&ordinary]) == expected);
    assert!(sum_groups(&[&[ordinary[0]; 2]]).is_none());
}

/// Small multiples of one point give equal, opposite and zero operands in any lane, step and round.
#[test]
fn sums_of_related_points_are_correct_or_not_computed() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let base = generate_points(&mut rng, 1)[0];
    let multiples = std::iter::successors(Some(G2::default()), |sum| Some(sum.add_affine(&base)));
    let points = G2::to_affine_batch(&multiples.take(2048).collect::<Vec<_>>());
    for sum_groups in list_implementations() {
        let mut computed_count = 0;
        for case_index in 0..CASE_COUNT {
            let groups = draw_groups(&mut rng, &points[..4 << (case_index % 10)]);
            let groups: Vec<_> = groups.iter().map(Vec::as_slice).collect();
            if let Some(sums) = sum_groups(&groups) {
                let expected = groups.iter().map(|group| sum_with_blst(group));
                assert!(sums.into_iter().eq(expected), "case {case_index}");
                computed_count += 1;
            }
        }
        assert!((CASE_COUNT / 4..CASE_COUNT * 3 / 4).contains(&computed_count));
    }
}

/// Many pairs of these points have one equal component of x, or differ by 1 in it.
#[test]
fn sums_of_points_with_extreme_coordinates_equal_those_of_blst() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    let points = generate_extreme_points();
    for case_index in 0..CASE_COUNT {
        let groups: Vec<Vec<Term>> = (0..rng.random_range(1..20))
            .map(|_| {
                let term_count = rng.random_range(1..10);
                let chosen = points.choose_multiple(&mut rng, term_count);
                chosen.map(|point| (point, rng.random())).collect()
            })
            .collect();
        let groups: Vec<_> = groups.iter().map(Vec::as_slice).collect();
        let expected: Vec<_> = groups.iter().map(|group| sum_with_blst(group)).collect();
        for sum_groups in list_implementations() {
            assert!(
                sum_groups(&groups).as_ref() == Some(&expected),
                "case {case_index}"
            );
        }
    }
}

const CASE_COUNT: usize = 400;

fn draw_groups<'a>(rng: &mut ChaCha8Rng, points: &'a [G2Affine]) -> Vec<Vec<Term<'a>>> {
    (0..rng.random_range(1..20))
        .map(|_| {
            (0..rng.random_range(0..24))
                .map(|_| (points.choose(rng).unwrap(), rng.random()))
                .collect()
        })
        .collect()
}

/// Returns curve points with distinct x, whose components in blst's form are next to 0, to `p` or
/// to a limb boundary. They need not be in G2, because the addition formula does not depend on that.
fn generate_extreme_points() -> Vec<G2Affine> {
    let modulus = get_modulus();
    let inverse_radix = (BigUint::from(1u8) << 384usize).modinv(&modulus).unwrap();
    let mut components = vec![BigUint::ZERO];
    for exponent in [1usize, 20, 47, 48, 52, 64, 335, 336, 364, 380] {
        let power = BigUint::from(1u8) << exponent;
        for value in [&power - 1u8, power] {
            components.extend([&modulus - &value, value]);
        }
    }
    let pairs =
        (components.iter()).flat_map(|real| components.iter().map(move |other| [other, real]));
    let decode_point = |pair: [&BigUint; 2]| {
        let [imaginary, real] = pair.map(|component| component * &inverse_radix % &modulus);
        // The top bit marks the compressed form, from which blst computes y.
        let encoding = (BigUint::from(1u8) << 767usize) | (imaginary << 384usize) | real;
        let point = blst::min_sig::PublicKey::uncompress(&encoding.to_bytes_be()).ok()?;
        Some(G2Affine(point.into()))
    };
    let points: Vec<_> = pairs.filter_map(decode_point).collect();
    assert!(points.len() > 500);
    points
}

pub fn join_digits(digits: &[u64], digit_bits: usize) -> BigUint {
    (digits.iter().rev()).fold(BigUint::ZERO, |sum, &digit| (sum << digit_bits) + digit)
}

pub fn get_modulus() -> BigUint {
    join_digits(&field::MODULUS, 64)
}
