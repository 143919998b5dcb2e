//! Per-key tables that compute `sum X + sum c*Y` with the signed multi-comb method.
//!
//! An odd `c` is a sum of terms `+-2^i`, one for every bit index `i`. The terms are partitioned
//! into `DIGIT_COUNT` digits of `TEETH` terms each: digit `k` takes the indexes `k`,
//! `k + DIGIT_COUNT`, and so on. One table entry holds the sum of a digit's terms times Y, so a
//! member costs one point addition per digit. Each run of `COLUMNS` consecutive digits shares one
//! block of entries, and the members of a claim share the `COLUMNS - 1` doublings.

use crate::Message;
use crate::curve::{G2, G2Affine};

pub struct CombTable<const TEETH: usize, const COLUMNS: usize> {
    /// The blocks, followed by `X - Y` for an even `c` and `X` for an odd one.
    entries: Box<[G2Affine]>,
}

impl<const TEETH: usize, const COLUMNS: usize> CombTable<TEETH, COLUMNS> {
    const DIGIT_COUNT: usize = MESSAGE_BITS.div_ceil(TEETH);
    const BLOCK_COUNT: usize = Self::DIGIT_COUNT.div_ceil(COLUMNS);
    /// A block stores only the sums whose highest term is positive. The others are their negations.
    const BLOCK_ENTRIES: usize = 1 << (TEETH - 1);
    pub const ENTRY_COUNT: usize = Self::BLOCK_COUNT * Self::BLOCK_ENTRIES + 2;

    pub fn new([x, y]: &[G2Affine; 2]) -> Self {
        let get_exponent = |block, tooth| block * COLUMNS + tooth * Self::DIGIT_COUNT;
        let powers: Vec<G2> =
            std::iter::successors(Some(y.to_jacobian()), |power| Some(power.double()))
                .take(get_exponent(Self::BLOCK_COUNT - 1, TEETH - 1) + 1)
                .collect();
        let mut entries = Vec::with_capacity(Self::ENTRY_COUNT);
        for block in 0..Self::BLOCK_COUNT {
            let lower_teeth = || (0..TEETH - 1).map(|tooth| get_exponent(block, tooth));
            let highest_term = powers[get_exponent(block, TEETH - 1)];
            let block_start = entries.len();
            entries.push(lower_teeth().fold(highest_term, |sum, exponent| sum + -powers[exponent]));
            // Changing a term from negative to positive adds twice that term.
            let steps: Vec<G2> = lower_teeth().map(|exponent| powers[exponent + 1]).collect();
            for step in G2::to_affine_batch(&steps) {
                for index in block_start..entries.len() {
                    entries.push(entries[index].add_affine(&step));
                }
            }
        }
        entries.extend([(-powers[0]).add_affine(x), x.to_jacobian()]);
        Self {
            entries: G2::to_affine_batch(&entries).into(),
        }
    }

    /// Returns the sum of `X + c*Y` over `members`. The time depends on the (public) inputs.
    pub fn sum_members(members: &[(&Self, &Message)]) -> G2 {
        let mut sum = G2::default();
        let mut points = Vec::with_capacity(members.len() * (Self::BLOCK_COUNT + 1));
        let mut signs = Vec::with_capacity(points.capacity());
        for column in (0..COLUMNS).rev() {
            points.clear();
            signs.clear();
            // This loop only copies, so the processor overlaps its cache misses.
            for (table, message) in members {
                let scalar = u128::from_le_bytes(**message);
                for (block, digit) in (column..Self::DIGIT_COUNT).step_by(COLUMNS).enumerate() {
                    let (index, is_negative) = Self::extract_digit(scalar, digit);
                    points.push(table.entries[block * Self::BLOCK_ENTRIES + index]);
                    signs.push(is_negative);
                }
                if column == 0 {
                    points.push(table.entries[Self::ENTRY_COUNT - 2 + (scalar & 1) as usize]);
                    signs.push(false);
                }
            }
            for (point, &is_negative) in points.iter_mut().zip(&signs) {
                point.negate_if(is_negative);
            }
            sum = sum.double() + G2::sum_affine(&points);
        }
        sum
    }

    /// Returns the entry index and the sign of digit `digit` of `scalar | 1`.
    fn extract_digit(scalar: u128, digit: usize) -> (usize, bool) {
        // With n terms, term i is positive if bit i of `(scalar >> 1) + 2^(n - 1)` is set.
        let is_positive = |term: usize| {
            term == TEETH * Self::DIGIT_COUNT - 1 || scalar.unbounded_shr(term as u32 + 1) & 1 == 1
        };
        let pattern = (0..TEETH).fold(0, |pattern, tooth| {
            pattern | usize::from(is_positive(digit + tooth * Self::DIGIT_COUNT)) << tooth
        });
        let is_negative = pattern < Self::BLOCK_ENTRIES;
        let index = if is_negative { !pattern } else { pattern };
        (index % Self::BLOCK_ENTRIES, is_negative)
    }
}

const MESSAGE_BITS: usize = 8 * size_of::<Message>();
