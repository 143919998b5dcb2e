//! The base field in 48-bit limbs of `f64`, for AVX2 with FMA.
//!
//! An element `a` is any integer congruent to `a R` modulo `p`, where `R = 2^384 > 9.8 p`. Limbs
//! and values are signed. Every operand and result must be at most `4p` in magnitude, and then
//! every limb is an integer of at most `2^47 + 64`. All arithmetic is exact: see [`Column`].
//!
//! In a point addition, coordinates are below `p`, their differences below `2p`, products below
//! `1.4 p`, and the operands of `reduce` below `3.4 p`.

use super::field::{Field, MODULUS, NEGATED_INVERSE, WORD_COUNT, Words};
use super::vector::{Floats, LANE_COUNT, Lanes};

/// One vector per limb, least significant first.
#[derive(Clone, Copy)]
pub struct FloatField([Floats; LIMB_COUNT]);

/// A sum of up to 24 products of limbs, split as `(high - HIGH_BIAS) + low`.
///
/// The products sum to less than 2^99, so `high` stays between 2^100 and 2^101, where it rounds to
/// multiples of `RADIX`. A second fused multiply-add yields each rounding error, at most 2^47.
#[derive(Clone, Copy)]
struct Column {
    high: Floats,
    low: Floats,
}

const LIMB_COUNT: usize = 8;
const LIMB_BITS: usize = 48;
const RADIX: f64 = (1u64 << LIMB_BITS) as f64;
const HIGH_BIAS: f64 = (3u128 << 99) as f64;
/// Adding this rounds a small value to an integer.
const INTEGER_BIAS: f64 = (3u64 << 51) as f64;
/// `-1 / p` modulo `RADIX`, which is below 2^34 in magnitude.
const REDUCTION_FACTOR: f64 = ((NEGATED_INVERSE << 16) as i64 >> 16) as f64;
const MODULUS_LIMBS: [f64; LIMB_COUNT] = {
    let (mut limbs, mut bit) = ([0.0; LIMB_COUNT], 0);
    while bit < 64 * WORD_COUNT {
        let index = bit / LIMB_BITS;
        limbs[index] += ((MODULUS[bit / 64] >> (bit % 64) & 1) << (bit % LIMB_BITS)) as f64;
        if bit % LIMB_BITS == LIMB_BITS - 1 && limbs[index] > RADIX / 2.0 {
            limbs[index] -= RADIX;
            limbs[index + 1] += 1.0;
        }
        bit += 1;
    }
    limbs
};

impl Field for FloatField {
    fn is_supported() -> bool {
        Floats::is_supported()
    }

    #[inline(always)]
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T {
        Floats::call_with_features(function)
    }

    /// Returns values below `p`.
    #[inline(always)]
    fn from_words(lanes: [&Words; LANE_COUNT]) -> Self {
        Self::call_with_features(
            #[inline(always)]
            || {
                let mut limbs = [Floats::broadcast(0.0); LIMB_COUNT];
                for (index, limb) in limbs.iter_mut().enumerate() {
                    let offset = (index * LIMB_BITS / 8).min(size_of::<Words>() - 8);
                    let mut words = Lanes::default();
                    for (word, lane) in words.iter_mut().zip(lanes) {
                        *word =
                            bytemuck::pod_read_unaligned(&bytemuck::bytes_of(lane)[offset..][..8]);
                    }
                    *limb = Floats::from_bit_fields(words, (index * LIMB_BITS - 8 * offset) as i32);
                }
                Self::propagate_carries(limbs)
            },
        )
    }

    fn to_words(self) -> [Words; LANE_COUNT] {
        let limbs = self.reduce().0.map(Floats::to_lanes);
        std::array::from_fn(|lane| {
            let value = limbs.map(|limb| limb[lane] as i64);
            // Each limb outweighs all below it, so the highest that is not 0 has the value's sign.
            let is_negative = value.iter().rfind(|limb| **limb != 0) < Some(&0) && value != [0; 8];
            let (mut bytes, mut carry) = ([0; size_of::<Words>()], 0);
            for (index, chunk) in bytes.chunks_exact_mut(LIMB_BITS / 8).enumerate() {
                carry += value[index] + i64::from(is_negative) * MODULUS_LIMBS[index] as i64;
                chunk.copy_from_slice(&carry.to_le_bytes()[..LIMB_BITS / 8]);
                carry >>= LIMB_BITS;
            }
            bytemuck::cast(bytes)
        })
    }

    #[inline(always)]
    fn get_nonzero() -> Self {
        Self([Floats::broadcast(1.0); LIMB_COUNT])
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        Self::call_with_features(
            #[inline(always)]
            || {
                let mut limbs = self.0;
                for (limb, other_limb) in limbs.iter_mut().zip(&other.0) {
                    *limb = limb.add(*other_limb);
                }
                Self::propagate_carries(limbs)
            },
        )
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        Self::call_with_features(
            #[inline(always)]
            || {
                let mut limbs = self.0;
                for (limb, other_limb) in limbs.iter_mut().zip(&other.0) {
                    *limb = limb.subtract(*other_limb);
                }
                Self::propagate_carries(limbs)
            },
        )
    }

    #[inline(always)]
    fn negate(&self) -> Self {
        let mut limbs = self.0;
        for limb in &mut limbs {
            *limb = Floats::broadcast(0.0).subtract(*limb);
        }
        Self(limbs)
    }

    /// The result exceeds the sum of the integer products over `R` by at most `0.501 p`.
    #[inline(always)]
    fn sum_products<const PAIR_COUNT: usize>(pairs: [(&Self, &Self); PAIR_COUNT]) -> Self {
        const { assert!(PAIR_COUNT <= 2) };
        Self::call_with_features(
            #[inline(always)]
            || {
                // Unrolled, the code overflows the cache of decoded instructions, and is 40% slower.
                let limb_count = std::hint::black_box(LIMB_COUNT).min(LIMB_COUNT);
                let mut carry = Floats::broadcast(0.0);
                // Holds the multiples of `p` first, and the result's limbs as those fall out of use.
                let mut limbs = [carry; LIMB_COUNT];
                for weight in 0..limb_count {
                    let mut column = Column::new();
                    for (index, factor) in limbs[..weight].iter().enumerate() {
                        column.add_terms(pairs, *factor, index, weight - index);
                    }
                    for (left, right) in pairs {
                        column.add_product(left.0[weight], right.0[0]);
                    }
                    // The carry is below 2^51, so `low` stays below 2^53.
                    column.low = column.low.add(carry);
                    let mut factor = Column::new();
                    factor.add_product(column.low, Floats::broadcast(REDUCTION_FACTOR));
                    limbs[weight] = factor.low;
                    // This makes `low` a multiple of the radix.
                    column.add_product(factor.low, Floats::broadcast(MODULUS_LIMBS[0]));
                    carry = (column.low)
                        .multiply_add(Floats::broadcast(1.0 / RADIX), column.get_carry());
                }
                for first_index in 1..limb_count {
                    let mut column = Column {
                        low: carry,
                        ..Column::new()
                    };
                    for (index, factor) in (first_index..).zip(&limbs[first_index..]) {
                        column.add_terms(
                            pairs,
                            *factor,
                            index,
                            first_index + LIMB_COUNT - 1 - index,
                        );
                    }
                    (limbs[first_index - 1], carry) = (column.low, column.get_carry());
                }
                limbs[LIMB_COUNT - 1] = carry;
                Self::propagate_carries(limbs)
            },
        )
    }

    /// Returns values of at most `0.501 p`.
    #[inline(always)]
    fn reduce(&self) -> Self {
        Self::call_with_features(
            #[inline(always)]
            || {
                let mut limbs = self.0;
                let quotient =
                    round_product(limbs[LIMB_COUNT - 1], -1.0 / MODULUS_LIMBS[LIMB_COUNT - 1]);
                for (limb, modulus_limb) in limbs.iter_mut().zip(MODULUS_LIMBS) {
                    *limb = quotient.multiply_add(Floats::broadcast(modulus_limb), *limb);
                }
                Self::propagate_carries(limbs)
            },
        )
    }

    #[inline(always)]
    fn replace_lanes(&mut self, mask: u8, other: &Self) {
        let get_sign_bit = |lane| f64::from_bits(u64::from(mask >> lane) << 63);
        let mask = Floats::from_lanes(std::array::from_fn(get_sign_bit));
        for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = limb.blend(*other_limb, mask);
        }
    }

    fn swap_lanes(&self, distance: usize) -> Self {
        let swap_limb =
            |lanes: [f64; LANE_COUNT]| std::array::from_fn(|lane| lanes[lane ^ distance]);
        Self(
            self.0
                .map(|limb| Floats::from_lanes(swap_limb(limb.to_lanes()))),
        )
    }
}

impl FloatField {
    /// Takes limbs below 2^53. No carry depends on another, so each may leave an excess of 32.
    #[inline(always)]
    fn propagate_carries(mut limbs: [Floats; LIMB_COUNT]) -> Self {
        for index in (1..LIMB_COUNT).rev() {
            let carry = round_product(limbs[index - 1], 1.0 / RADIX);
            limbs[index - 1] = carry.multiply_add(Floats::broadcast(-RADIX), limbs[index - 1]);
            limbs[index] = limbs[index].add(carry);
        }
        Self(limbs)
    }
}

impl Column {
    #[inline(always)]
    fn new() -> Self {
        Self {
            high: Floats::broadcast(HIGH_BIAS),
            // Adding to -0 is the identity, which the compiler removes.
            low: Floats::broadcast(-0.0),
        }
    }

    #[inline(always)]
    fn add_product(&mut self, left: Floats, right: Floats) {
        let high = left.multiply_add(right, self.high);
        self.low = (self.low).add(left.multiply_add(right, self.high.subtract(high)));
        self.high = high;
    }

    /// Adds the products of each pair's limbs, and of `factor` and a limb of `p`.
    #[inline(always)]
    fn add_terms<const PAIR_COUNT: usize>(
        &mut self,
        pairs: [(&FloatField, &FloatField); PAIR_COUNT],
        factor: Floats,
        left_index: usize,
        right_index: usize,
    ) {
        // The remainders spare the bounds checks.
        let (left_index, right_index) = (left_index % LIMB_COUNT, right_index % LIMB_COUNT);
        for (left, right) in pairs {
            self.add_product(left.0[left_index], right.0[right_index]);
        }
        self.add_product(factor, Floats::broadcast(MODULUS_LIMBS[right_index]));
    }

    /// Returns the high part in units of the radix.
    #[inline(always)]
    fn get_carry(&self) -> Floats {
        let [scale, bias] = [1.0 / RADIX, -HIGH_BIAS / RADIX].map(Floats::broadcast);
        self.high.multiply_add(scale, bias)
    }
}

/// Returns the integer nearest to `value * factor`, which must be below 2^51 in magnitude.
#[inline(always)]
fn round_product(value: Floats, factor: f64) -> Floats {
    let bias = Floats::broadcast(INTEGER_BIAS);
    (value.multiply_add(Floats::broadcast(factor), bias)).subtract(bias)
}

#[cfg(test)]
mod tests;
