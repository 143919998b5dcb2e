//! The instructions that the field arithmetic needs, from AVX-512 IFMA and from AVX2 with FMA.
//!
//! Safety: the types are private to `simd`, which uses one only after its `is_supported`.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;

pub type Lanes = [u64; LANE_COUNT];

/// Lanes of 64 bits, with wrapping arithmetic.
#[derive(Clone, Copy)]
pub struct Integers(__m512i);

/// Lanes of `f64`. Each operation rounds once, to nearest. The two halves hide each other's latency.
#[derive(Clone, Copy)]
pub struct Floats([__m256d; 2]);

macro_rules! implement_features {
    ($($feature:tt),+) => {
        pub fn is_supported() -> bool {
            $(is_x86_feature_detected!($feature))&&+
        }

        /// Compiles `function`, which must be `#[inline(always)]`, for this type's instructions.
        #[inline(always)]
        pub fn call_with_features<T>(function: impl FnOnce() -> T) -> T {
            $(#[target_feature(enable = $feature)])+
            fn call_function<T>(function: impl FnOnce() -> T) -> T {
                function()
            }
            // SAFETY: see the module.
            unsafe { call_function(function) }
        }
    };
}

macro_rules! implement_integer_operations {
    ($($(#[$doc:meta])* $name:ident($($operand:ident),+) = $instruction:ident;)+) => {$(
        $(#[$doc])*
        #[inline(always)]
        pub fn $name(self, $($operand: Self),+) -> Self {
            // SAFETY: see the module.
            Self(unsafe { $instruction(self.0, $($operand.0),+) })
        }
    )+};
}

macro_rules! implement_float_operations {
    ($($(#[$doc:meta])* $name:ident($($operand:ident),+) = $instruction:ident;)+) => {$(
        $(#[$doc])*
        #[inline(always)]
        pub fn $name(self, $($operand: Self),+) -> Self {
            // SAFETY: see the module.
            Self(unsafe {
                [$instruction(self.0[0], $($operand.0[0]),+), $instruction(self.0[1], $($operand.0[1]),+)]
            })
        }
    )+};
}

impl Integers {
    /// The bits of each factor of a product.
    pub const LIMB_BITS: usize = 52;

    implement_features!("avx512ifma");

    implement_integer_operations! {
        add(other) = _mm512_add_epi64;
        subtract(other) = _mm512_sub_epi64;
        and(other) = _mm512_and_si512;
        /// A product is `low + high * 2^LIMB_BITS`. A factor's higher bits are ignored.
        add_low_product(left, right) = _mm512_madd52lo_epu64;
        add_high_product(left, right) = _mm512_madd52hi_epu64;
    }

    #[inline(always)]
    pub fn from_lanes(lanes: Lanes) -> Self {
        Self(bytemuck::cast(lanes))
    }

    #[inline(always)]
    pub fn to_lanes(self) -> Lanes {
        bytemuck::cast(self.0)
    }

    #[inline(always)]
    pub fn broadcast(value: u64) -> Self {
        Self::from_lanes([value; LANE_COUNT])
    }

    /// Lane `i` is lane `indexes[i]` of the 16 that `self` and `other` have together.
    #[inline(always)]
    pub fn gather_lanes(self, other: Self, indexes: Self) -> Self {
        // SAFETY: see the module.
        Self(unsafe { _mm512_permutex2var_epi64(self.0, indexes.0, other.0) })
    }

    /// A `bit_count` outside 0 to 63 gives 0.
    #[inline(always)]
    pub fn shift_left(self, bit_count: i64) -> Self {
        // SAFETY: see the module.
        Self(unsafe { _mm512_sllv_epi64(self.0, Self::broadcast(bit_count as u64).0) })
    }

    /// A `bit_count` outside 0 to 63 gives 0.
    #[inline(always)]
    pub fn shift_right(self, bit_count: i64) -> Self {
        // SAFETY: see the module.
        Self(unsafe { _mm512_srlv_epi64(self.0, Self::broadcast(bit_count as u64).0) })
    }
}

impl Floats {
    implement_features!("avx2", "fma");

    implement_float_operations! {
        add(other) = _mm256_add_pd;
        subtract(other) = _mm256_sub_pd;
        /// Returns `self * factor + addend`.
        multiply_add(factor, addend) = _mm256_fmadd_pd;
        /// Takes the lanes of `other` in which `mask` has its sign bit set.
        blend(other, mask) = _mm256_blendv_pd;
    }

    #[inline(always)]
    pub fn from_lanes(lanes: [f64; LANE_COUNT]) -> Self {
        Self(bytemuck::cast(lanes))
    }

    #[inline(always)]
    pub fn to_lanes(self) -> [f64; LANE_COUNT] {
        bytemuck::cast(self.0)
    }

    #[inline(always)]
    pub fn broadcast(value: f64) -> Self {
        Self::from_lanes([value; LANE_COUNT])
    }

    /// Converts 48 bits of each of `words`, from bit `shift` on.
    #[inline(always)]
    pub fn from_bit_fields(words: Lanes, shift: i32) -> Self {
        // The mantissa of 2^52 counts in units of 1.
        const BASE: f64 = (1u64 << 52) as f64;
        let halves: [__m256i; 2] = bytemuck::cast(words);
        let mut sums = Self::broadcast(BASE);
        for (sum, half) in sums.0.iter_mut().zip(halves) {
            // SAFETY: see the module.
            *sum = unsafe {
                let shifted = _mm256_srl_epi64(half, _mm_cvtsi32_si128(shift));
                let bits = _mm256_and_si256(shifted, _mm256_set1_epi64x((1 << 48) - 1));
                _mm256_or_pd(*sum, _mm256_castsi256_pd(bits))
            };
        }
        sums.subtract(Self::broadcast(BASE))
    }
}
