//! Per-key tables of `2^i Y`, which compute `sum X + sum c*Y` with no doubling per member.
//!
//! Each `c` is recoded into sparse, odd, signed digits (a width-w non-adjacent form). The point
//! for a digit's position goes into the bucket for the digit's magnitude, and each bucket is summed
//! in affine coordinates. All inputs are public, so the time may depend on them.

use crate::Message;
use crate::curve::{G2, G2Affine};

/// The best table for blst's additions: 110 points, or 12.1 MiB for 600 keys.
/// `journal/aggregate-verification-cost.md` compares the alternatives.
pub type KeyTable = PowerTable<6>;

/// To save memory, the table omits the last of every `GROUP` consecutive powers.
pub struct PowerTable<const GROUP: u32> {
    /// `X - Y` and `X`, to which `(c | 1) Y` is added for an even and an odd `c`.
    offsets: [G2Affine; 2],
    powers: Box<[G2Affine]>,
}

/// Bucket `k` holds the terms of weight `2k + 1`.
pub struct Buckets<'a>(pub Vec<Vec<Term<'a>>>);

/// A point, and whether to negate it.
pub type Term<'a> = (&'a G2Affine, bool);

impl<const GROUP: u32> PowerTable<GROUP> {
    pub fn new([x, y]: &[G2Affine; 2]) -> Self {
        const { assert!(GROUP >= 2 && Self::is_stored(MAX_EXPONENT)) };
        let y = y.to_jacobian();
        let powers: Vec<G2> = (0..=MAX_EXPONENT)
            .zip(std::iter::successors(Some(y), |power| Some(power.double())))
            .filter_map(|(exponent, power)| Self::is_stored(exponent).then_some(power))
            .collect();
        Self {
            offsets: [(-y).add_affine(x).to_affine(), *x],
            powers: G2::to_affine_batch(&powers).into(),
        }
    }

    /// Returns the terms whose weighted sum is the sum of `X + c*Y` over `members`.
    pub fn fill_buckets<'a>(members: &[(&'a Self, &Message)]) -> Buckets<'a> {
        // A wider window needs fewer additions per member but more buckets, at 20 additions each.
        let window_bits = match members.len() {
            0..24 => 4,
            24..72 => 5,
            _ => 6,
        };
        Self::fill_with_window(members, window_bits)
    }

    pub fn fill_with_window<'a>(members: &[(&'a Self, &Message)], window_bits: u32) -> Buckets<'a> {
        let bucket_count = 1 << (window_bits - 2);
        let capacity = members.len() * MAX_EXPONENT as usize / window_bits as usize / bucket_count;
        let mut buckets: Vec<_> = (0..bucket_count)
            .map(|_| Vec::with_capacity(capacity * 3 / 2))
            .collect();
        for (table, message) in members {
            let scalar = u128::from_le_bytes(**message);
            buckets[0].push((&table.offsets[(scalar & 1) as usize], false));
            for (exponent, digit) in Self::recode_scalar(scalar | 1, window_bits) {
                let point = &table.powers[Self::get_index(exponent)];
                buckets[digit.unsigned_abs() as usize / 2].push((point, digit < 0));
            }
        }
        Buckets(buckets)
    }

    /// Yields pairs `(exponent, digit)` whose terms `digit * 2^exponent` sum to `odd_scalar`. Each
    /// exponent is stored, and each digit is odd with a magnitude below `2^(window_bits - 1)`.
    fn recode_scalar(odd_scalar: u128, window_bits: u32) -> impl Iterator<Item = (u32, i32)> {
        let mut state = Some((0, odd_scalar));
        std::iter::from_fn(move || {
            let (exponent, scalar) = state?;
            // Returns the next state. Halving both odd operands first avoids an overflow.
            let subtract_digit = |digit: i32| {
                let half = (scalar >> 1).wrapping_add_signed((-(digit >> 1)).into());
                let shift = half.trailing_zeros();
                (half != 0).then(|| (exponent + 1 + shift, half >> shift))
            };
            let unused_bits = i32::BITS - window_bits;
            let mut digit = (scalar as i32) << unused_bits >> unused_bits;
            state = subtract_digit(digit);
            if state.is_some_and(|(next_exponent, _)| !Self::is_stored(next_exponent)) {
                // Leave a set bit at the highest stored position inside the window instead.
                let is_top_stored = Self::is_stored(exponent + window_bits - 1);
                digit -= digit.signum() << (window_bits - if is_top_stored { 1 } else { 2 });
                state = subtract_digit(digit);
            }
            Some((exponent, digit))
        })
    }

    const fn is_stored(exponent: u32) -> bool {
        exponent % GROUP != GROUP - 1
    }

    const fn get_index(exponent: u32) -> usize {
        (exponent - exponent / GROUP) as usize
    }
}

impl Buckets<'_> {
    /// Returns the weighted sum of all terms, computed by blst.
    pub fn sum_terms(&self) -> G2 {
        let mut points = Vec::new();
        Self::combine_sums(self.0.iter().map(|bucket| {
            // Copying in a loop of its own lets the processor overlap the cache misses.
            points.clear();
            points.extend(bucket.iter().map(|&(point, _)| *point));
            for (point, &(_, is_negative)) in points.iter_mut().zip(bucket) {
                point.negate_if(is_negative);
            }
            G2::sum_affine(&points)
        }))
    }

    /// Returns the weighted sum, given the sum of each bucket.
    pub fn combine_sums(sums: impl DoubleEndedIterator<Item = G2>) -> G2 {
        // The sum of (2k + 1) B[k] is twice the sum of k B[k], plus the sum of B[k].
        let (mut bucket_sum, mut indexed_sum) = (G2::default(), G2::default());
        for sum in sums.rev() {
            indexed_sum += bucket_sum;
            bucket_sum += sum;
        }
        indexed_sum.double() + bucket_sum
    }
}

/// A negative digit can carry into the position above the scalar's highest bit.
const MAX_EXPONENT: u32 = u128::BITS;
