//! The instructions that the field arithmetic needs, from AVX-512 IFMA and from AVX2.
//!
//! Safety: the types are private to `simd`, which uses one only after its `is_supported`.

use std::arch::x86_64::*;

pub const MAX_LANE_COUNT: usize = 8;

/// A vector with fewer lanes ignores the last values, and yields 0 for them.
pub type Lanes = [u64; MAX_LANE_COUNT];

/// Lanes of 64 bits, with wrapping arithmetic.
pub trait Vector: Copy {
    const LANE_COUNT: usize;
    /// The bits of each factor of a product.
    const LIMB_BITS: usize;

    fn is_supported() -> bool;
    /// Compiles `function`, which must be `#[inline(always)]`, for this type's instructions.
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T;
    fn from_lanes(lanes: Lanes) -> Self;
    fn to_lanes(self) -> Lanes;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    /// A `bit_count` outside 0 to 63 gives 0.
    fn shift_left(self, bit_count: i64) -> Self;
    /// A `bit_count` outside 0 to 63 gives 0.
    fn shift_right(self, bit_count: i64) -> Self;
    /// A product is `low + high * 2^LIMB_BITS`, where `low` is below 2^56. Only the lowest
    /// `LIMB_BITS` of `low` are defined for a factor that is wider than that.
    fn add_low_product(self, left: Self, right: Self) -> Self;
    fn add_high_product(self, left: Self, right: Self) -> Self;

    #[inline(always)]
    fn broadcast(value: u64) -> Self {
        Self::from_lanes([value; MAX_LANE_COUNT])
    }
}

#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Ifma(__m512i);

#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Avx2(__m256i);

/// Implements what differs only in the names of the instructions.
macro_rules! implement_common_methods {
    ($feature:tt, $add:ident, $subtract:ident, $and:ident, $shift_left:ident, $shift_right:ident) => {
        fn is_supported() -> bool {
            is_x86_feature_detected!($feature)
        }

        #[inline(always)]
        fn call_with_features<T>(function: impl FnOnce() -> T) -> T {
            #[target_feature(enable = $feature)]
            fn call_function<T>(function: impl FnOnce() -> T) -> T {
                function()
            }
            // SAFETY: see the module.
            unsafe { call_function(function) }
        }

        #[inline(always)]
        fn from_lanes(lanes: Lanes) -> Self {
            let bytes = bytemuck::cast_slice(&lanes[..Self::LANE_COUNT]);
            Self(bytemuck::pod_read_unaligned(bytes))
        }

        #[inline(always)]
        fn to_lanes(self) -> Lanes {
            let mut lanes = Lanes::default();
            lanes[..Self::LANE_COUNT].copy_from_slice(bytemuck::cast_slice(&[self.0]));
            lanes
        }

        #[inline(always)]
        fn add(self, other: Self) -> Self {
            // SAFETY: see the module.
            Self(unsafe { $add(self.0, other.0) })
        }

        #[inline(always)]
        fn subtract(self, other: Self) -> Self {
            // SAFETY: see the module.
            Self(unsafe { $subtract(self.0, other.0) })
        }

        #[inline(always)]
        fn and(self, other: Self) -> Self {
            // SAFETY: see the module.
            Self(unsafe { $and(self.0, other.0) })
        }

        #[inline(always)]
        fn shift_left(self, bit_count: i64) -> Self {
            // SAFETY: see the module.
            Self(unsafe { $shift_left(self.0, Self::broadcast(bit_count as u64).0) })
        }

        #[inline(always)]
        fn shift_right(self, bit_count: i64) -> Self {
            // SAFETY: see the module.
            Self(unsafe { $shift_right(self.0, Self::broadcast(bit_count as u64).0) })
        }
    };
}

impl Vector for Ifma {
    const LANE_COUNT: usize = 8;
    const LIMB_BITS: usize = 52;

    implement_common_methods! {
        "avx512ifma",
        _mm512_add_epi64, _mm512_sub_epi64, _mm512_and_si512, _mm512_sllv_epi64, _mm512_srlv_epi64
    }

    #[inline(always)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        // SAFETY: see the module.
        Self(unsafe { _mm512_madd52lo_epu64(self.0, left.0, right.0) })
    }

    #[inline(always)]
    fn add_high_product(self, left: Self, right: Self) -> Self {
        // SAFETY: see the module.
        Self(unsafe { _mm512_madd52hi_epu64(self.0, left.0, right.0) })
    }
}

impl Vector for Avx2 {
    const LANE_COUNT: usize = 4;
    const LIMB_BITS: usize = 28;

    implement_common_methods! {
        "avx2",
        _mm256_add_epi64, _mm256_sub_epi64, _mm256_and_si256, _mm256_sllv_epi64, _mm256_srlv_epi64
    }

    #[inline(always)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        // SAFETY: see the module.
        self.add(Self(unsafe { _mm256_mul_epu32(left.0, right.0) }))
    }

    /// The whole product fits in the low part.
    #[inline(always)]
    fn add_high_product(self, _left: Self, _right: Self) -> Self {
        self
    }
}
