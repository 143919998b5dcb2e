//! Compares each function with big integers, up to the bounds that it states.

use num_bigint::BigUint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::simd::tests::{get_modulus, join_digits};

type BigLanes = [BigUint; LANE_COUNT];

#[test]
fn constants_derive_from_the_curve_parameter() {
    // For the parameter z = -u, p = (z - 1)^2 (z^4 - z^2 + 1) / 3 + z.
    let u = BigUint::from(0xd201_0000_0001_0000_u64);
    let modulus = (&u + 1u8).pow(2) * (u.pow(4) - u.pow(2) + 1u8) / 3u8 - &u;
    assert_eq!(get_modulus(), modulus);
    assert_eq!(get_power(RECIPROCAL_BITS) / &modulus, RECIPROCAL.into());
    assert_eq!(modulus * NEGATED_INVERSE % get_power(64), u64::MAX.into());
}

#[test]
fn operations_match_big_integers() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..2000 {
        if IntegerField::is_supported() {
            check_operations(&mut rng);
        }
    }
}

fn check_operations(rng: &mut ChaCha8Rng) {
    let mut generate_lanes = |bound: &BigUint| generate_integers(rng, bound);
    let modulus = get_modulus();
    let check_result =
        |result: IntegerField, bound: u32, get_expected: &dyn Fn(usize) -> BigUint| {
            for (lane, value) in decode_integers(result).iter().enumerate() {
                assert!(*value < &modulus * bound);
                assert_eq!(value % &modulus, get_expected(lane) % &modulus);
            }
        };
    let inverse_radix = get_power(N * Integers::LIMB_BITS).modinv(&modulus).unwrap();

    let [a, b] = [(); 2].map(|()| generate_lanes(&(&modulus * 8u8 + 1u8)));
    let (left, right) = (encode_integers(&a), encode_integers(&b));
    check_result(left.add(&right), 17, &|lane| &a[lane] + &b[lane]);
    check_result(left.subtract(&right), 17, &|lane| {
        &a[lane] + &modulus * 8u8 - &b[lane]
    });

    let [a, b, c, d] = [(); 4].map(|()| generate_lanes(&(&modulus << 5)));
    let [w, x, y, z] = [&a, &b, &c, &d].map(encode_integers);
    check_result(w.multiply(&x), 2, &|lane| {
        &a[lane] * &b[lane] * &inverse_radix
    });
    check_result(
        IntegerField::sum_products([(&w, &x), (&y, &z)]),
        2,
        &|lane| (&a[lane] * &b[lane] + &c[lane] * &d[lane]) * &inverse_radix,
    );

    let large = generate_lanes(&get_power(N * Integers::LIMB_BITS - 1));
    check_result(encode_integers(&large).reduce(), 3, &|lane| {
        large[lane].clone()
    });

    let values = generate_lanes(&(&modulus << 8));
    let words = encode_integers(&values).to_words();
    for (words, value) in words.iter().zip(&values) {
        let expected = (value << 384) * &inverse_radix % &modulus;
        assert_eq!(join_digits(words, 64), expected);
    }
    check_result(IntegerField::from_words(words.each_ref()), 3, &|lane| {
        values[lane].clone()
    });
}

/// Values below `bound`: uniform, at either end, next to a multiple of `p`, or with extreme limbs.
fn generate_integers(rng: &mut ChaCha8Rng, bound: &BigUint) -> BigLanes {
    std::array::from_fn(|_| {
        let uniform = join_digits(&rng.random::<[u64; 8]>(), 64) % bound;
        let offset = rng.random_range(0..3u8);
        let extreme_limbs =
            [(); N].map(|()| [0, 1, IntegerField::LIMB_MASK][rng.random_range(0..3)]);
        let value = match rng.random_range(0..5) {
            0 => uniform,
            1 => offset.into(),
            2 => bound - 1u8 - offset,
            3 => (uniform / get_modulus() + 1u8) * get_modulus() + offset - 1u8,
            _ => {
                join_digits(&extreme_limbs, Integers::LIMB_BITS)
                    % get_power(bound.bits() as usize - 1)
            }
        };
        value % bound
    })
}

fn encode_integers(integers: &BigLanes) -> IntegerField {
    IntegerField(std::array::from_fn(|index| {
        let get_limb =
            |value| (value >> (Integers::LIMB_BITS * index)) % get_power(Integers::LIMB_BITS);
        Integers::from_lanes(
            integers
                .each_ref()
                .map(|value| u64::try_from(get_limb(value)).unwrap()),
        )
    }))
}

fn decode_integers(value: IntegerField) -> BigLanes {
    let limbs = value.0.map(Integers::to_lanes);
    assert!(
        limbs
            .as_flattened()
            .iter()
            .all(|limb| limb >> Integers::LIMB_BITS == 0)
    );
    std::array::from_fn(|lane| join_digits(&limbs.map(|limb| limb[lane]), Integers::LIMB_BITS))
}

fn get_power(exponent: usize) -> BigUint {
    BigUint::from(1u8) << exponent
}
