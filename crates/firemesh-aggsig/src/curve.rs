//! Safe wrappers for blst. This module implements no arithmetic.
//!
//! Every blst type used here is a plain array of integers, so each bit pattern is a valid value
//! and `Default` encodes the identity. blst retains no pointer after a call, and
//! permits an output to alias an input.

use std::ops::{Add, AddAssign, Mul, Neg};
use std::ptr;

use blst::*;

use crate::Error;

/// An integer modulo the group order. It is zeroized on drop, and its operations are constant-time.
#[derive(Clone, Default)]
pub struct Scalar(blst_scalar);

impl Scalar {
    /// Reduces a little-endian integer of any length modulo the group order.
    pub fn from_le_bytes(bytes: &[u8]) -> Self {
        let mut scalar = Self::default();
        // SAFETY: blst reads exactly `bytes.len()` bytes.
        unsafe { blst_scalar_from_le_bytes(&mut scalar.0, bytes.as_ptr(), bytes.len()) };
        scalar
    }

    /// Reduces 512 bits of the hasher's output, which leaves a bias below 2^-256.
    pub fn from_hasher(hasher: &blake3::Hasher) -> Self {
        let mut bytes = zeroize::Zeroizing::new([0; 64]);
        zeroize::Zeroizing::new(hasher.finalize_xof()).fill(bytes.as_mut());
        Self::from_le_bytes(bytes.as_ref())
    }

    pub fn as_le_bytes(&self) -> &[u8; 32] {
        &self.0.b
    }

    /// Returns `self + factor * other`.
    pub fn add_product(&self, factor: &Self, other: &Self) -> Self {
        let mut result = Self::default();
        let output = &raw mut result.0;
        // SAFETY: all pointers refer to live scalars.
        unsafe {
            blst_sk_mul_n_check(output, &factor.0, &other.0);
            blst_sk_add_n_check(output, output, &self.0);
        }
        result
    }
}

/// Defines the Jacobian and affine point types of one group.
macro_rules! define_group {
    (
        $point:ident($raw_point:ty), $affine:ident($raw_affine:ty),
        $add:ident, $multiply:ident, $negate:ident, $from_affine:ident, $to_affine:ident,
        $is_identity:ident, $in_subgroup:ident, $decode:ident, $encode:ident, $encoded_bytes:literal,
        $multiply_batch:ident, $scratch_bytes:ident, $to_affine_batch:ident, $add_affine:ident
    ) => {
        /// A point in Jacobian coordinates. The default is the identity.
        #[derive(Clone, Copy, Default)]
        #[repr(transparent)]
        pub struct $point(pub $raw_point);

        /// A point in affine coordinates. The default is the identity.
        #[derive(Clone, Copy, Default, PartialEq)]
        #[repr(transparent)]
        pub struct $affine(pub $raw_affine);

        impl $point {
            pub fn to_affine(self) -> $affine {
                let mut affine = $affine::default();
                // SAFETY: both pointers refer to live points.
                unsafe { $to_affine(&mut affine.0, &self.0) };
                affine
            }

            /// Converts all points with one shared field inversion.
            pub fn to_affine_batch(points: &[Self]) -> Vec<$affine> {
                let mut output = vec![$affine::default(); points.len()];
                let input = describe_array(points);
                // SAFETY: both arrays hold `points.len()` transparent wrappers of blst points.
                unsafe {
                    $to_affine_batch(output.as_mut_ptr().cast(), input.as_ptr(), points.len());
                }
                output
            }

            pub fn add_affine(mut self, other: &$affine) -> Self {
                let sum = &raw mut self.0;
                // SAFETY: all pointers refer to live points.
                unsafe { $add_affine(sum, sum, &other.0) };
                self
            }

            /// Returns the sum of `scalars[i] * points[i]`, for little-endian scalars.
            pub fn sum_products<const N: usize>(points: &[$affine], scalars: &[[u8; N]]) -> Self {
                const { assert!(N > 0) };
                assert_eq!(points.len(), scalars.len());
                let mut sum = Self::default();
                if points.is_empty() {
                    return sum;
                }
                // SAFETY: both arrays hold `points.len()` elements, which is at least 1. A scalar
                // has `8 * N` bits, and the scratch buffer has the size that blst asks for.
                unsafe {
                    let mut scratch = vec![0; $scratch_bytes(points.len()) / size_of::<limb_t>()];
                    $multiply_batch(
                        &mut sum.0,
                        describe_array(points).as_ptr(),
                        points.len(),
                        describe_array(scalars).as_ptr(),
                        8 * N,
                        scratch.as_mut_ptr(),
                    );
                }
                sum
            }
        }

        impl $affine {
            /// Decodes a canonically encoded, non-identity curve point. No subgroup check.
            pub fn decode(bytes: &[u8; $encoded_bytes]) -> Result<Self, Error> {
                let mut point = Self::default();
                // SAFETY: blst reads at most the encoded length, which the array type guarantees.
                let status = unsafe { $decode(&mut point.0, bytes.as_ptr()) };
                // blst's uncompressed decoder also accepts a compressed prefix.
                if status != BLST_ERROR::BLST_SUCCESS || point.encode() != *bytes {
                    return Err(Error::InvalidEncoding);
                }
                if point.is_identity() {
                    return Err(Error::IdentityPoint);
                }
                Ok(point)
            }

            pub fn encode(&self) -> [u8; $encoded_bytes] {
                let mut bytes = [0; $encoded_bytes];
                // SAFETY: blst writes exactly the encoded length.
                unsafe { $encode(bytes.as_mut_ptr(), &self.0) };
                bytes
            }

            pub fn is_identity(&self) -> bool {
                // SAFETY: the pointer refers to a live point.
                unsafe { $is_identity(&self.0) }
            }

            pub fn check_subgroup(&self) -> Result<(), Error> {
                // SAFETY: the pointer refers to a live point.
                let is_member = unsafe { $in_subgroup(&self.0) };
                is_member.then_some(()).ok_or(Error::OutsideSubgroup)
            }

            pub fn to_jacobian(self) -> $point {
                let mut point = $point::default();
                // SAFETY: both pointers refer to live points.
                unsafe { $from_affine(&mut point.0, &self.0) };
                point
            }
        }

        impl AddAssign for $point {
            fn add_assign(&mut self, other: Self) {
                let sum = &raw mut self.0;
                // SAFETY: all pointers refer to live points.
                unsafe { $add(sum, sum, &other.0) };
            }
        }

        impl Add for $point {
            type Output = Self;
            fn add(mut self, other: Self) -> Self {
                self += other;
                self
            }
        }

        impl Neg for $point {
            type Output = Self;
            fn neg(mut self) -> Self {
                // SAFETY: the pointer refers to a live point.
                unsafe { $negate(&mut self.0, true) };
                self
            }
        }

        impl Mul<&Scalar> for $point {
            type Output = Self;
            fn mul(self, scalar: &Scalar) -> Self {
                let mut product = Self::default();
                // SAFETY: blst reads 255 bits of the 32-byte scalar. The call is constant-time.
                unsafe { $multiply(&mut product.0, &self.0, scalar.0.b.as_ptr(), 255) };
                product
            }
        }
    };
}

define_group! {
    G1(blst_p1), G1Affine(blst_p1_affine),
    blst_p1_add_or_double, blst_p1_mult, blst_p1_cneg, blst_p1_from_affine, blst_p1_to_affine,
    blst_p1_affine_is_inf, blst_p1_affine_in_g1, blst_p1_uncompress, blst_p1_affine_compress, 48,
    blst_p1s_mult_pippenger, blst_p1s_mult_pippenger_scratch_sizeof,
    blst_p1s_to_affine, blst_p1_add_or_double_affine
}

define_group! {
    G2(blst_p2), G2Affine(blst_p2_affine),
    blst_p2_add_or_double, blst_p2_mult, blst_p2_cneg, blst_p2_from_affine, blst_p2_to_affine,
    blst_p2_affine_is_inf, blst_p2_affine_in_g2, blst_p2_deserialize, blst_p2_affine_serialize, 192,
    blst_p2s_mult_pippenger, blst_p2s_mult_pippenger_scratch_sizeof,
    blst_p2s_to_affine, blst_p2_add_or_double_affine
}

impl G1 {
    /// Hashes to G1 with the RFC 9380 suite `BLS12381G1_XMD:SHA-256_SSWU_RO_`.
    pub fn from_hash(domain: &[u8], message: &[u8]) -> Self {
        let mut point = Self::default();
        // SAFETY: each pointer comes with its length, and the null augmentation has length 0.
        unsafe {
            blst_hash_to_g1(
                &mut point.0,
                message.as_ptr(),
                message.len(),
                domain.as_ptr(),
                domain.len(),
                ptr::null(),
                0,
            );
        }
        point
    }
}

impl G2 {
    pub fn double(mut self) -> Self {
        let point = &raw mut self.0;
        // SAFETY: the pointer refers to a live point.
        unsafe { blst_p2_double(point, point) };
        self
    }

    /// Sums in affine coordinates with shared inversions. Equal and opposite points are allowed.
    pub fn sum_affine(points: &[G2Affine]) -> Self {
        let mut sum = Self::default();
        // SAFETY: the array holds `points.len()` transparent wrappers of blst points.
        unsafe { blst_p2s_add(&mut sum.0, describe_array(points).as_ptr(), points.len()) };
        sum
    }
}

impl G2Affine {
    pub fn get_generator() -> Self {
        // SAFETY: blst returns a pointer to a constant.
        Self(unsafe { *blst_p2_affine_generator() })
    }

    pub fn compress(&self) -> [u8; 96] {
        let mut bytes = [0; 96];
        // SAFETY: blst writes exactly the compressed length.
        unsafe { blst_p2_affine_compress(bytes.as_mut_ptr(), &self.0) };
        bytes
    }

    /// No subgroup check.
    pub fn decompress(bytes: &[u8; 96]) -> Result<Self, Error> {
        let mut point = Self::default();
        // SAFETY: blst reads exactly the compressed length, which the array type guarantees.
        let status = unsafe { blst_p2_uncompress(&mut point.0, bytes.as_ptr()) };
        (status == BLST_ERROR::BLST_SUCCESS)
            .then_some(point)
            .ok_or(Error::InvalidEncoding)
    }

    /// Returns the coefficients of the Miller loop's lines, in its order. The point must not be the identity.
    #[cfg(target_arch = "x86_64")]
    pub fn compute_lines(&self) -> Vec<blst_fp6> {
        let mut lines = vec![blst_fp6::default(); 68];
        // SAFETY: blst writes exactly 68 lines, and the other pointer refers to a live point.
        unsafe { blst_precompute_lines(lines.as_mut_ptr(), &self.0) };
        lines
    }

    pub fn negate_if(&mut self, condition: bool) {
        let y = &raw mut self.0.y;
        // SAFETY: the pointer refers to a live field element.
        unsafe { blst_fp2_cneg(y, y, condition) };
    }
}

/// An element of the field of degree 12. A pairing's value is in its subgroup of the curve's order.
#[derive(Clone, Copy, PartialEq)]
pub struct Gt(pub blst_fp12);

impl Gt {
    /// Returns the product of the pairings, with one Miller loop and one final exponentiation.
    /// No point may be the identity.
    pub fn multiply_pairings(pairs: &[(G1Affine, G2Affine)]) -> Self {
        let (g1_points, g2_points): (Vec<G1Affine>, Vec<G2Affine>) = pairs.iter().copied().unzip();
        let mut product = blst_fp12::default();
        // SAFETY: both arrays hold `g1_points.len()` points. With none, `product` stays 1.
        unsafe {
            blst_miller_loop_n(
                &mut product,
                describe_array(&g2_points).as_ptr(),
                describe_array(&g1_points).as_ptr(),
                g1_points.len(),
            );
        }
        Self(product.final_exp())
    }

    pub fn is_one(&self) -> bool {
        self.0 == blst_fp12::default()
    }

    /// In the subgroup of the pairings' values, this is the inverse.
    pub fn conjugate(mut self) -> Self {
        // SAFETY: the pointer refers to a live element.
        unsafe { blst_fp12_conjugate(&mut self.0) };
        self
    }

    #[cfg(target_arch = "x86_64")]
    pub fn invert(mut self) -> Self {
        let element = &raw mut self.0;
        // SAFETY: the pointer refers to a live element.
        unsafe { blst_fp12_inverse(element, element) };
        self
    }

    /// Raises the element to the power `p^POWER`.
    #[cfg(target_arch = "x86_64")]
    pub fn apply_frobenius<const POWER: usize>(mut self) -> Self {
        const { assert!(matches!(POWER, 1..=3)) };
        let element = &raw mut self.0;
        // SAFETY: the pointer refers to a live element, and blst has constants for these powers.
        unsafe { blst_fp12_frobenius_map(element, element, POWER) };
        self
    }
}

impl Mul for Gt {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        Self(self.0 * other.0)
    }
}

/// Inverts an element of the base field in blst's representation. Returns `None` for 0.
#[cfg(target_arch = "x86_64")]
pub fn invert_field_element(words: [limb_t; 6]) -> Option<[limb_t; 6]> {
    let mut inverse = blst_fp::default();
    // SAFETY: both pointers refer to live field elements.
    unsafe { blst_fp_inverse(&mut inverse, &blst_fp { l: words }) };
    (words != [0; 6]).then_some(inverse.l)
}

/// Builds blst's pointer list for a contiguous array: its first element, then null.
fn describe_array<Element, Raw>(array: &[Element]) -> [*const Raw; 2] {
    [array.as_ptr().cast(), ptr::null()]
}
