//! The base field in 52-bit integer limbs, for AVX-512 IFMA.
//!
//! An element `a` is any integer congruent to `a R` modulo `p`, in `N` limbs. `R` is 2 to the
//! power of their total width, which exceeds the 381 bits of `p` by 35, so sums need no
//! reduction. Each function states its bounds.

use super::field::{Field, MODULUS, NEGATED_INVERSE, WORD_COUNT, Words};
use super::vector::{Integers, LANE_COUNT, Lanes};

const N: usize = 8;

/// One vector per limb, least significant first. Every limb has at most `Integers::LIMB_BITS` bits.
#[derive(Clone, Copy)]
pub struct IntegerField([Integers; N]);

impl Field for IntegerField {
    fn is_supported() -> bool {
        Integers::is_supported()
    }

    #[inline(always)]
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T {
        Integers::call_with_features(function)
    }

    /// Returns values below `3p`.
    fn from_words(lanes: [&Words; LANE_COUNT]) -> Self {
        Integers::call_with_features(
            #[inline(always)]
            || {
                let mut words = [Integers::broadcast(0); WORD_COUNT];
                for (index, word) in words.iter_mut().enumerate() {
                    *word = Integers::from_lanes(std::array::from_fn(|lane| lanes[lane][index]));
                }
                // The extra bits turn the factor 2^384 into R.
                let extra_bits = Self::RADIX_BITS - 64 * WORD_COUNT;
                Self(split_digits(words, 64, Integers::LIMB_BITS, extra_bits)).reduce()
            },
        )
    }

    /// Requires values below `2^8 p`, so that their product with 2^384 is below `R p`.
    fn to_words(self) -> [Words; LANE_COUNT] {
        let value = self.multiply(&Self::get_nonzero());
        let words: [Lanes; WORD_COUNT] = Integers::call_with_features(
            #[inline(always)]
            || {
                // Adding R - p overflows for exactly the values from p on.
                let sum = value.add(&Self::from_limbs(Self::COMPLEMENT));
                let canonical = value.subtract_multiple(Self::get_carry(sum.0[N - 1]));
                split_digits(canonical.0, Integers::LIMB_BITS, 64, 0).map(Integers::to_lanes)
            },
        );
        std::array::from_fn(|lane| words.map(|word| word[lane]))
    }

    /// Returns the integer 2^384, which is below `10p` and not 0 in the field.
    #[inline(always)]
    fn get_nonzero() -> Self {
        let mut limbs = [0; N];
        limbs[N - 1] = 1 << (64 * WORD_COUNT - (N - 1) * Integers::LIMB_BITS);
        Self::from_limbs(limbs)
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        Integers::call_with_features(
            #[inline(always)]
            || {
                let mut limbs = self.0;
                for (limb, &other_limb) in limbs.iter_mut().zip(&other.0) {
                    *limb = limb.add(other_limb);
                }
                Self::propagate_carries(limbs)
            },
        )
    }

    /// Returns `self + 8p - other`. Requires `other <= 8p`.
    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        Integers::call_with_features(
            #[inline(always)]
            || {
                let mut limbs = Self::from_limbs(Self::SUBTRACTION_OFFSET).0;
                for (index, limb) in limbs.iter_mut().enumerate() {
                    *limb = limb.add(self.0[index]).subtract(other.0[index]);
                }
                Self::propagate_carries(limbs)
            },
        )
    }

    /// Returns `8p - self`. Requires `self <= 8p`.
    #[inline(always)]
    fn negate(&self) -> Self {
        Self::from_limbs([0; N]).subtract(self)
    }

    /// Has the bounds of [`IntegerField::sum_product_rows`].
    #[inline(always)]
    fn sum_products<const PAIR_COUNT: usize>(pairs: [(&Self, &Self); PAIR_COUNT]) -> Self {
        Self::sum_product_rows([pairs])
    }

    /// Barrett reduction by the top limb. Returns values below `3p`. Requires `self < R / 2`.
    #[inline(always)]
    fn reduce(&self) -> Self {
        Integers::call_with_features(
            #[inline(always)]
            || {
                let top_limb = self.0[N - 1];
                let reciprocal =
                    Integers::broadcast(RECIPROCAL >> (RECIPROCAL_BITS - Self::RADIX_BITS));
                let low_product = Integers::broadcast(0).add_low_product(top_limb, reciprocal);
                let quotient = Self::get_carry(low_product).add_high_product(top_limb, reciprocal);
                self.subtract_multiple(quotient)
            },
        )
    }

    #[inline(always)]
    fn replace_lanes(&mut self, mask: u8, other: &Self) {
        let mask = Integers::from_lanes(std::array::from_fn(|lane| {
            u64::from(mask >> lane & 1).wrapping_neg()
        }));
        for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = limb.add(other_limb.subtract(*limb).and(mask));
        }
    }

    fn swap_lanes(&self, distance: usize) -> Self {
        let swap_limb = |lanes: Lanes| std::array::from_fn(|lane| lanes[lane ^ distance]);
        Self(
            self.0
                .map(|limb| Integers::from_lanes(swap_limb(limb.to_lanes()))),
        )
    }
}

impl IntegerField {
    const RADIX_BITS: usize = N * Integers::LIMB_BITS;
    const LIMB_MASK: u64 = (1 << Integers::LIMB_BITS) - 1;

    const MODULUS: [u64; N] = {
        let (mut limbs, mut bit) = ([0; N], 0);
        while bit < 64 * WORD_COUNT {
            limbs[bit / Integers::LIMB_BITS] |=
                (MODULUS[bit / 64] >> (bit % 64) & 1) << (bit % Integers::LIMB_BITS);
            bit += 1;
        }
        limbs
    };

    /// `R - p`.
    const COMPLEMENT: [u64; N] = {
        let (mut limbs, mut index) = ([0; N], 0);
        while index < N {
            limbs[index] = Self::LIMB_MASK - Self::MODULUS[index];
            index += 1;
        }
        limbs[0] += 1;
        limbs
    };

    /// `8p`, where each limb has borrowed 1 from the next, so that no subtraction underflows.
    const SUBTRACTION_OFFSET: [u64; N] = {
        let (mut limbs, mut index) = ([0; N], 0);
        while index < N {
            limbs[index] = 8 * Self::MODULUS[index] + Self::LIMB_MASK;
            index += 1;
        }
        limbs[0] += 1;
        limbs[N - 1] -= Self::LIMB_MASK + 1;
        limbs
    };

    /// Sums the products of all pairs with one reduction. Returns values below `2p`.
    /// Requires that the integer products sum to less than `R p`, which exceeds `2^35 p^2`.
    #[inline(always)]
    pub fn sum_product_rows<const ROW_COUNT: usize, const PAIR_COUNT: usize>(
        rows: [[(&Self, &Self); PAIR_COUNT]; ROW_COUNT],
    ) -> Self {
        // A limb collects this many parts below 2^56, and a carry.
        const { assert!(2 * N * (ROW_COUNT * PAIR_COUNT + 1) < 256) };
        Integers::call_with_features(
            #[inline(always)]
            || {
                let (zero, modulus) = (Integers::broadcast(0), Self::from_limbs(Self::MODULUS));
                let negated_inverse = Integers::broadcast(NEGATED_INVERSE & Self::LIMB_MASK);
                // This aligns the stack, where the compiler keeps the operands of the loop.
                std::hint::black_box(&mut Integers::broadcast(0));
                let mut sum = [zero; N];
                for index in 0..N {
                    let mut overflow = zero;
                    for (left, right) in rows.as_flattened() {
                        overflow = right.add_scaled_limbs(left.0[index], &mut sum, overflow);
                    }
                    let factor = Self::mask_limb(zero.add_low_product(sum[0], negated_inverse));
                    overflow = modulus.add_scaled_limbs(factor, &mut sum, overflow);
                    sum[1] = sum[1].add(Self::get_carry(sum[0]));
                    sum = std::array::from_fn(|index| *sum.get(index + 1).unwrap_or(&overflow));
                }
                Self::propagate_carries(sum)
            },
        )
    }

    /// Lane `i` is lane `indexes[i]` of the 16 that `sources` have together.
    #[inline(always)]
    pub fn gather_lanes([first, second]: [&Self; 2], indexes: Lanes) -> Self {
        let (mut limbs, indexes) = (first.0, Integers::from_lanes(indexes));
        for (limb, &other_limb) in limbs.iter_mut().zip(&second.0) {
            *limb = limb.gather_lanes(other_limb, indexes);
        }
        Self(limbs)
    }

    #[inline(always)]
    fn from_limbs(limbs: [u64; N]) -> Self {
        let mut vectors = [Integers::broadcast(0); N];
        for (vector, limb) in vectors.iter_mut().zip(limbs) {
            *vector = Integers::broadcast(limb);
        }
        Self(vectors)
    }

    /// Returns `self - factor * p`, which must not be negative.
    #[inline(always)]
    fn subtract_multiple(&self, factor: Integers) -> Self {
        let mut limbs = self.0;
        Self::from_limbs(Self::COMPLEMENT).add_scaled_limbs(
            factor,
            &mut limbs,
            Integers::broadcast(0),
        );
        let mut difference = Self::propagate_carries(limbs);
        difference.0[N - 1] = Self::mask_limb(difference.0[N - 1]);
        difference
    }

    /// Adds `factor * self` to `sum` without carries. `overflow` is the limb above `sum`.
    #[inline(always)]
    fn add_scaled_limbs(
        &self,
        factor: Integers,
        sum: &mut [Integers; N],
        overflow: Integers,
    ) -> Integers {
        for (limb, &own_limb) in sum.iter_mut().zip(&self.0) {
            *limb = limb.add_low_product(factor, own_limb);
        }
        for (limb, &own_limb) in sum[1..].iter_mut().zip(&self.0) {
            *limb = limb.add_high_product(factor, own_limb);
        }
        overflow.add_high_product(factor, self.0[N - 1])
    }

    /// The top limb keeps its excess.
    #[inline(always)]
    fn propagate_carries(mut limbs: [Integers; N]) -> Self {
        for index in 1..N {
            limbs[index] = limbs[index].add(Self::get_carry(limbs[index - 1]));
            limbs[index - 1] = Self::mask_limb(limbs[index - 1]);
        }
        Self(limbs)
    }

    #[inline(always)]
    fn get_carry(limb: Integers) -> Integers {
        limb.shift_right(Integers::LIMB_BITS as i64)
    }

    #[inline(always)]
    fn mask_limb(limb: Integers) -> Integers {
        limb.and(Integers::broadcast(Self::LIMB_MASK))
    }
}

/// `2^RECIPROCAL_BITS / p`, rounded down.
const RECIPROCAL: u64 = 0x9_d835_d2f3;
const RECIPROCAL_BITS: usize = 416;

/// Multiplies by `2^extra_bits` the number whose `digits` have `input_bits` each, and returns its
/// digits of `output_bits` each.
#[inline(always)]
fn split_digits<const INPUT_COUNT: usize, const OUTPUT_COUNT: usize>(
    digits: [Integers; INPUT_COUNT],
    input_bits: usize,
    output_bits: usize,
    extra_bits: usize,
) -> [Integers; OUTPUT_COUNT] {
    let mut outputs = [Integers::broadcast(0); OUTPUT_COUNT];
    for (output_index, output) in outputs.iter_mut().enumerate() {
        for (index, digit) in digits.iter().enumerate() {
            let offset =
                (index * input_bits + extra_bits) as i64 - (output_index * output_bits) as i64;
            *output = output.add(match offset {
                0.. => digit.shift_left(offset),
                _ => digit.shift_right(-offset),
            });
        }
        *output = output.and(Integers::broadcast(u64::MAX >> (64 - output_bits)));
    }
    outputs
}

#[cfg(test)]
mod tests;
