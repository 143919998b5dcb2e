//! Compares each function with big integers, up to the bounds that the module states.

use num_bigint::BigInt;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::simd::tests::{get_modulus, join_digits};

const MAX_LIMB: i64 = (1 << 47) + 64;

#[test]
fn operations_match_big_integers() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    if FloatField::is_supported() {
        (0..4000).for_each(|_| check_operations(&mut rng));
    }
}

fn check_operations(rng: &mut ChaCha8Rng) {
    let modulus = BigInt::from(get_modulus());
    let reduce_integer = |value: BigInt| (value % &modulus + &modulus) % &modulus;
    let check_result = |result, bound_permille: u32, get_expected: &dyn Fn(usize) -> BigInt| {
        for (lane, value) in decode_integers(result).into_iter().enumerate() {
            assert!(value.magnitude() * 1000u32 <= modulus.magnitude() * bound_permille);
            assert_eq!(reduce_integer(value), reduce_integer(get_expected(lane)));
        }
    };
    let inverse_radix = (BigInt::from(1) << 384usize).modinv(&modulus).unwrap();

    let [left, right] = [(); 2].map(|()| generate_elements(rng, 2));
    let [a, b] = [left, right].map(decode_integers);
    check_result(left.add(&right), 4000, &|lane| &a[lane] + &b[lane]);
    check_result(left.subtract(&right), 4000, &|lane| &a[lane] - &b[lane]);
    check_result(left.negate(), 2000, &|lane| -&a[lane]);
    let norm = FloatField::sum_products([(&left, &left), (&right, &right)]);
    check_result(norm, 1400, &|lane| {
        (a[lane].pow(2) + b[lane].pow(2)) * &inverse_radix
    });

    let [w, x, y, z] = [(); 4].map(|()| generate_elements(rng, 4));
    let [a, b, c, d] = [w, x, y, z].map(decode_integers);
    check_result(w.multiply(&x), 2200, &|lane| {
        &a[lane] * &b[lane] * &inverse_radix
    });
    check_result(
        FloatField::sum_products([(&w, &x), (&y, &z)]),
        3800,
        &|lane| (&a[lane] * &b[lane] + &c[lane] * &d[lane]) * &inverse_radix,
    );
    check_result(w.reduce(), 501, &|lane| a[lane].clone());

    let words = w.to_words();
    for (words, value) in words.iter().zip(&a) {
        assert_eq!(
            BigInt::from(join_digits(words, 64)),
            reduce_integer(value.clone())
        );
    }
    check_result(FloatField::from_words(words.each_ref()), 1000, &|lane| {
        a[lane].clone()
    });
}

/// Values within `bound` times `p`: uniform, next to a multiple of `p`, or with extreme limbs, whose
/// equal signs make the largest column sums.
fn generate_elements(rng: &mut ChaCha8Rng, bound: i64) -> FloatField {
    let max_top_limb = bound * (MODULUS_LIMBS[LIMB_COUNT - 1] as i64 - 2);
    let lanes: [[i64; LIMB_COUNT]; LANE_COUNT] = std::array::from_fn(|_| {
        let mut limbs = match rng.random_range(0..4) {
            0 => [(); LIMB_COUNT].map(|()| rng.random_range(-MAX_LIMB..=MAX_LIMB)),
            1 => [(); LIMB_COUNT].map(|()| *[-MAX_LIMB, -1, 0, 1, MAX_LIMB].choose(rng).unwrap()),
            2 => [*[-MAX_LIMB, MAX_LIMB].choose(rng).unwrap(); LIMB_COUNT],
            _ => {
                let (multiple, mut carry) =
                    (rng.random_range(1 - bound..bound), rng.random_range(-1..=1));
                MODULUS_LIMBS.map(|limb| {
                    let sum: i64 = carry + multiple * limb as i64;
                    carry = (sum + (1 << 47)) >> LIMB_BITS;
                    sum - (carry << LIMB_BITS)
                })
            }
        };
        limbs[LIMB_COUNT - 1] = limbs[LIMB_COUNT - 1].clamp(-max_top_limb, max_top_limb);
        limbs
    });
    FloatField(std::array::from_fn(|index| {
        Floats::from_lanes(lanes.map(|lane| lane[index] as f64))
    }))
}

fn decode_integers(value: FloatField) -> [BigInt; LANE_COUNT] {
    std::array::from_fn(|lane| {
        value.0.iter().rev().fold(BigInt::ZERO, |sum, limb| {
            let limb = limb.to_lanes()[lane];
            assert!(limb.fract() == 0.0 && limb.abs() <= MAX_LIMB as f64);
            (sum << LIMB_BITS) + limb as i64
        })
    })
}
