//! The base field and its quadratic extension, with one element in each lane of a vector.

use blst::{blst_fp, blst_fp2};

use super::vector::LANE_COUNT;

/// The canonical form of blst: `a * 2^384` modulo `p`, in 64-bit words.
pub type Words = [u64; WORD_COUNT];

/// Elements in a redundant Montgomery form. Each implementation states its bounds.
pub trait Field: Copy {
    fn is_supported() -> bool;
    /// Compiles `function`, which must be `#[inline(always)]`, for this type's instructions.
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T;
    fn from_words(lanes: [&Words; LANE_COUNT]) -> Self;
    fn to_words(self) -> [Words; LANE_COUNT];
    /// Returns some element that is not 0.
    fn get_nonzero() -> Self;
    fn add(&self, other: &Self) -> Self;
    fn subtract(&self, other: &Self) -> Self;
    fn negate(&self) -> Self;
    /// Montgomery multiplication with one reduction for all `pairs`, of which there are one or two.
    fn sum_products<const PAIR_COUNT: usize>(pairs: [(&Self, &Self); PAIR_COUNT]) -> Self;
    /// Returns a small representative of the same element.
    fn reduce(&self) -> Self;
    /// Takes lane `i` from `other` if bit `i` of `mask` is set.
    fn replace_lanes(&mut self, mask: u8, other: &Self);
    /// Exchanges each lane `i` with lane `i ^ distance`.
    fn swap_lanes(&self, distance: usize) -> Self;

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        Self::sum_products([(self, other)])
    }
}

/// `real + imaginary * i`, where `i^2 = -1`.
#[derive(Clone, Copy)]
pub struct Fp2<F> {
    pub real: F,
    pub imaginary: F,
}

/// The bounds are those of `IntegerField`, and apply to both components.
impl<F: Field> Fp2<F> {
    #[inline(always)]
    pub fn from_lanes(lanes: [&blst_fp2; LANE_COUNT]) -> Self {
        Self {
            real: F::from_words(lanes.map(|lane| &lane.fp[0].l)),
            imaginary: F::from_words(lanes.map(|lane| &lane.fp[1].l)),
        }
    }

    pub fn to_lanes(self) -> [blst_fp2; LANE_COUNT] {
        let components = [self.real.to_words(), self.imaginary.to_words()];
        std::array::from_fn(|lane| blst_fp2 {
            fp: components
                .each_ref()
                .map(|words| blst_fp { l: words[lane] }),
        })
    }

    #[inline(always)]
    pub fn add(&self, other: &Self) -> Self {
        Self {
            real: self.real.add(&other.real),
            imaginary: self.imaginary.add(&other.imaginary),
        }
    }

    #[inline(always)]
    pub fn subtract(&self, other: &Self) -> Self {
        Self {
            real: self.real.subtract(&other.real),
            imaginary: self.imaginary.subtract(&other.imaginary),
        }
    }

    #[inline(always)]
    pub fn negate(&self) -> Self {
        Self {
            real: self.real.negate(),
            imaginary: self.imaginary.negate(),
        }
    }

    /// Requires `self <= 8p` and `other <= 16p`.
    #[inline(always)]
    pub fn multiply(&self, other: &Self) -> Self {
        let Self { real, imaginary } = self;
        let negated = imaginary.negate();
        Self {
            real: F::sum_products([(real, &other.real), (&negated, &other.imaginary)]),
            imaginary: F::sum_products([(real, &other.imaginary), (imaginary, &other.real)]),
        }
    }

    /// Requires `self <= 8p`.
    #[inline(always)]
    pub fn square(&self) -> Self {
        let Self { real, imaginary } = self;
        Self {
            real: real.add(imaginary).multiply(&real.subtract(imaginary)),
            imaginary: real.add(real).multiply(imaginary),
        }
    }

    /// The norm is 0 only for 0, because -1 is not a square modulo `p`. Requires `self <= 16p`.
    #[inline(always)]
    pub fn compute_norm(&self) -> F {
        F::sum_products([(&self.real, &self.real), (&self.imaginary, &self.imaginary)])
    }

    /// Returns the inverse, at most `8p`, given the inverse of the norm.
    #[inline(always)]
    pub fn invert(&self, inverse_norm: &F) -> Self {
        Self {
            real: self.real.multiply(inverse_norm),
            imaginary: self.imaginary.multiply(inverse_norm).negate(),
        }
    }

    #[inline(always)]
    pub fn reduce(&self) -> Self {
        Self {
            real: self.real.reduce(),
            imaginary: self.imaginary.reduce(),
        }
    }

    #[inline(always)]
    pub fn replace_lanes(&mut self, mask: u8, other: &Self) {
        self.real.replace_lanes(mask, &other.real);
        self.imaginary.replace_lanes(mask, &other.imaginary);
    }
}

pub const WORD_COUNT: usize = 6;
/// `p`.
pub const MODULUS: Words = [
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];
/// `-1 / p` modulo 2^64.
pub const NEGATED_INVERSE: u64 = 0x89f3_fffc_fffc_fffd;
