//! Compares each function with big integers, up to the bounds that it states.

use num_bigint::BigUint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::simd::vector::{Avx2, Ifma};

type Integers = [BigUint; MAX_LANE_COUNT];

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
        if Ifma::is_supported() {
            check_operations::<Ifma, 8>(&mut rng);
        }
        if Avx2::is_supported() {
            check_operations::<Avx2, 14>(&mut rng);
        }
    }
}

fn check_operations<V: Vector, const N: usize>(rng: &mut ChaCha8Rng) {
    let mut generate_lanes = |bound: &BigUint| generate_integers::<V, N>(rng, bound);
    let encode_lanes = encode_integers::<V, N>;
    let modulus = get_modulus();
    let check_result = |result: Fp<V, N>, bound: u32, get_expected: &dyn Fn(usize) -> BigUint| {
        for (lane, value) in decode_integers(result)[..V::LANE_COUNT].iter().enumerate() {
            assert!(*value < &modulus * bound);
            assert_eq!(value % &modulus, get_expected(lane) % &modulus);
        }
    };
    let inverse_radix = get_power(N * V::LIMB_BITS).modinv(&modulus).unwrap();

    let [a, b] = [(); 2].map(|()| generate_lanes(&(&modulus * 8u8 + 1u8)));
    let (left, right) = (encode_lanes(&a), encode_lanes(&b));
    check_result(left.add(&right), 17, &|lane| &a[lane] + &b[lane]);
    check_result(left.subtract(&right), 17, &|lane| {
        &a[lane] + &modulus * 8u8 - &b[lane]
    });

    let [a, b, c, d] = [(); 4].map(|()| generate_lanes(&(&modulus << 5)));
    let [w, x, y, z] = [&a, &b, &c, &d].map(encode_lanes);
    check_result(w.multiply(&x), 2, &|lane| {
        &a[lane] * &b[lane] * &inverse_radix
    });
    check_result(Fp::sum_products([(&w, &x), (&y, &z)]), 2, &|lane| {
        (&a[lane] * &b[lane] + &c[lane] * &d[lane]) * &inverse_radix
    });

    let large = generate_lanes(&get_power(N * V::LIMB_BITS - 1));
    check_result(encode_lanes(&large).reduce(), 3, &|lane| {
        large[lane].clone()
    });

    let values = generate_lanes(&(&modulus << 8));
    let words = encode_lanes(&values).to_words();
    for (words, value) in words.iter().zip(&values[..V::LANE_COUNT]) {
        let expected = (value << 384) * &inverse_radix % &modulus;
        assert_eq!(join_digits(words, 64), expected);
    }
    check_result(Fp::from_words(words.each_ref()), 3, &|lane| {
        values[lane].clone()
    });
}

/// Values below `bound`: uniform, at either end, next to a multiple of `p`, or with extreme limbs.
fn generate_integers<V: Vector, const N: usize>(rng: &mut ChaCha8Rng, bound: &BigUint) -> Integers {
    std::array::from_fn(|_| {
        let uniform = join_digits(&rng.random::<[u64; 8]>(), 64) % bound;
        let offset = rng.random_range(0..3u8);
        let extreme_limbs = [(); N].map(|()| [0, 1, Fp::<V, N>::LIMB_MASK][rng.random_range(0..3)]);
        let value = match rng.random_range(0..5) {
            0 => uniform,
            1 => offset.into(),
            2 => bound - 1u8 - offset,
            3 => (uniform / get_modulus() + 1u8) * get_modulus() + offset - 1u8,
            _ => join_digits(&extreme_limbs, V::LIMB_BITS) % get_power(bound.bits() as usize - 1),
        };
        value % bound
    })
}

fn encode_integers<V: Vector, const N: usize>(integers: &Integers) -> Fp<V, N> {
    Fp(std::array::from_fn(|index| {
        let get_limb = |value| (value >> (V::LIMB_BITS * index)) % get_power(V::LIMB_BITS);
        V::from_lanes(
            integers
                .each_ref()
                .map(|value| u64::try_from(get_limb(value)).unwrap()),
        )
    }))
}

fn decode_integers<V: Vector, const N: usize>(value: Fp<V, N>) -> Integers {
    let limbs = value.0.map(V::to_lanes);
    assert!(
        limbs
            .as_flattened()
            .iter()
            .all(|limb| limb >> V::LIMB_BITS == 0)
    );
    std::array::from_fn(|lane| join_digits(&limbs.map(|limb| limb[lane]), V::LIMB_BITS))
}

fn join_digits(digits: &[u64], digit_bits: usize) -> BigUint {
    (digits.iter().rev()).fold(BigUint::ZERO, |sum, &digit| (sum << digit_bits) + digit)
}

pub fn get_modulus() -> BigUint {
    join_digits(&MODULUS, 64)
}

fn get_power(exponent: usize) -> BigUint {
    BigUint::from(1u8) << exponent
}
