//! Per-key tables that compute `sum X + sum c*Y` with about 20 additions per member: a signed comb.
//!
//! With `c = 4q + r`, let `m` be the sum of `+2^i` for each set bit of `q` and `-2^i` for each clear
//! one. Then `X + c*Y = m*(2Y) + X + (r - 2 + 2^127)*Y`. Of `n` columns, column `k` has the bits
//! `k`, `k + n` and so on, whose terms are `2^k` times one table entry. The members of a claim share
//! the doublings. All inputs are public, so the time may depend on them.

use crate::Message;
use crate::curve::{G2, G2Affine};

/// The value is the number of bits in a column. One claim may have tables of both sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableSize {
    /// 6.9 kB, and 22 additions for each signature.
    Small = 6,
    /// 13 kB, and 19 additions.
    Large = 7,
}

pub struct KeyTable {
    size: TableSize,
    /// Each pattern of a column whose highest bit is set, and then the offset for each `r`.
    entries: Box<[G2Affine]>,
}

/// Column `k` holds the terms of weight `2^k`.
pub struct Columns<'a>(pub [Vec<Term<'a>>; MAX_COLUMN_COUNT]);

/// A point, and whether to negate it.
pub type Term<'a> = (&'a G2Affine, bool);

const MAX_COLUMN_COUNT: usize = TableSize::Small.get_column_count();

impl TableSize {
    /// Keeps the tables of up to 1,500 keys within 10 MiB (journal/node-cpu.md).
    pub fn from_key_count(key_count: usize) -> Self {
        if key_count <= 800 {
            Self::Large
        } else {
            Self::Small
        }
    }

    pub(crate) const fn count_bytes(self) -> usize {
        ((1 << (self as usize - 1)) + 4) * size_of::<G2Affine>()
    }

    const fn get_column_count(self) -> usize {
        126 / self as usize
    }
}

impl KeyTable {
    pub fn new(points: &[G2Affine; 2], size: TableSize) -> Self {
        let [x, y] = points.map(G2Affine::to_jacobian);
        let entries = compute_entries(x, y, size).expect("blst adds any points");
        Self {
            size,
            entries: G2::to_affine_batch(&entries).into(),
        }
    }

    /// As `new` for each of `keys`, which share vector registers if there are enough.
    pub fn build_all(keys: &[&[G2Affine; 2]], size: TableSize) -> Vec<Self> {
        #[cfg(target_arch = "x86_64")]
        if let Some(tables) = crate::simd::compute_table_entries(keys, size) {
            return Vec::from_iter(tables.into_iter().map(|entries| Self { size, entries }));
        }
        Vec::from_iter(keys.iter().map(|points| Self::new(points, size)))
    }

    /// Returns the terms whose weighted sum is the sum of `X + c*Y` over `members`.
    pub fn fill_columns<'a>(members: &[(&'a Self, &Message)]) -> Columns<'a> {
        let mut columns = [(); MAX_COLUMN_COUNT].map(|()| Vec::with_capacity(members.len()));
        for (table, message) in members {
            let (column_bits, column_count) = (table.size as usize, table.size.get_column_count());
            // The complement of a pattern is its negation, so half of them are stored.
            let (patterns, offsets) = table.entries.split_at(1 << (column_bits - 1));
            let scalar = u128::from_le_bytes(**message);
            columns[0].push((&offsets[scalar as usize % 4], false));
            let rows: [usize; TableSize::Large as usize] =
                std::array::from_fn(|bit| (scalar >> 2 >> (bit * column_count)) as usize);
            for (index, column) in columns[..column_count].iter_mut().enumerate() {
                let pattern = (rows[..column_bits].iter())
                    .rfold(0, |pattern, row| pattern << 1 | row >> index & 1);
                let is_negative = pattern < patterns.len();
                let stored_pattern = if is_negative { !pattern } else { pattern };
                column.push((
                    &patterns[stored_pattern & (patterns.len() - 1)],
                    is_negative,
                ));
            }
        }
        Columns(columns)
    }
}

/// One point of each of one or more keys. An operation returns `None` if its formula excludes the operands.
pub trait TablePoint: Clone {
    /// The form that is cheapest to add many times.
    type Addend;

    fn to_addends(points: Vec<Self>) -> Vec<Self::Addend>;
    fn add_point(&self, addend: &Self::Addend) -> Option<Self>;
    fn double_point(&self) -> Option<Self>;
    fn negate_point(&self) -> Self;
}

impl TablePoint for G2 {
    type Addend = G2Affine;

    fn to_addends(points: Vec<Self>) -> Vec<G2Affine> {
        Self::to_affine_batch(&points)
    }

    fn add_point(&self, addend: &G2Affine) -> Option<Self> {
        Some(self.add_affine(addend))
    }

    fn double_point(&self) -> Option<Self> {
        Some(self.double())
    }

    fn negate_point(&self) -> Self {
        -*self
    }
}

/// Returns the entries of the table of the key `x`, `y`.
pub fn compute_entries<P: TablePoint>(x: P, y: P, size: TableSize) -> Option<Vec<P>> {
    let (column_bits, column_count) = (size as usize, size.get_column_count());
    // The term of a clear bit is -2^(1 + bit * column_count) Y, and setting it adds the next power.
    let (mut power, mut terms, mut steps) = (y.clone(), Vec::new(), Vec::new());
    for exponent in 0..u128::BITS as usize - 1 {
        power = power.double_point()?;
        match (exponent % column_count, exponent / column_count) {
            (0, bit) if bit < column_bits => terms.push(power.negate_point()),
            (1, bit) if bit < column_bits - 1 => steps.push(power.clone()),
            _ => {}
        }
    }
    let highest_term = terms.pop()?.negate_point();
    let addends = P::to_addends([vec![x, y], terms, steps].concat());
    let ([x, y], addends) = addends.split_first_chunk()?;
    let (terms, steps) = addends.split_at(column_bits - 1);
    let mut entries = vec![(terms.iter()).try_fold(highest_term, |sum, term| sum.add_point(term))?];
    for step in steps {
        for index in 0..entries.len() {
            entries.push(entries[index].add_point(step)?);
        }
    }
    let mut offset = power.add_point(&terms[0])?;
    for addend in [x, y, y, y] {
        offset = offset.add_point(addend)?;
        entries.push(offset.clone());
    }
    Some(entries)
}

impl Columns<'_> {
    /// Returns the weighted sum of all terms, computed by blst.
    pub fn sum_terms(&self) -> G2 {
        let mut points = Vec::new();
        self.0.iter().rfold(G2::default(), |sum, column| {
            // Copying in a loop of its own lets the processor overlap the cache misses.
            points.clear();
            points.extend(column.iter().map(|&(point, _)| *point));
            for (point, &(_, is_negative)) in points.iter_mut().zip(column) {
                point.negate_if(is_negative);
            }
            sum.double() + G2::sum_affine(&points)
        })
    }

    /// Returns the weighted sum of each claim, given the sums of all their columns.
    #[cfg(target_arch = "x86_64")]
    pub fn combine_sums(sums: &[G2Affine]) -> Vec<G2> {
        let add_column = |sum: G2, column| sum.double().add_affine(column);
        let claims = sums.chunks(MAX_COLUMN_COUNT);
        Vec::from_iter(claims.map(|columns| columns.iter().rfold(G2::default(), add_column)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::curve::Scalar;

    /// Random scalars, and scalars with long runs of equal bits, which select the first and last entries.
    fn generate_scalar() -> impl Strategy<Value = u128> {
        (any::<u128>(), 0..=128u32, 0..=128u32, any::<bool>()).prop_flat_map(
            |(bits, left, right, is_inverted)| {
                let sparse = bits.unbounded_shl(left).unbounded_shr(right);
                prop_oneof![Just(bits), Just(if is_inverted { !sparse } else { sparse })]
            },
        )
    }

    fn configure_cases(cases: u32) -> ProptestConfig {
        ProptestConfig {
            cases,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        }
    }

    proptest! {
        #![proptest_config(configure_cases(48))]
        /// One key serves all members, so the columns contain equal and opposite points.
        #[test]
        fn sum_equals_scalar_multiplication(scalars in prop::collection::vec(generate_scalar(), 1..100)) {
            let y = G2Affine::get_generator().to_jacobian();
            let x = -y.double();
            let tables = [TableSize::Small, TableSize::Large].map(|size| KeyTable::new(&[x.to_affine(), y.to_affine()], size));
            let messages: Vec<Message> = scalars.iter().map(|scalar| scalar.to_le_bytes()).collect();
            let members: Vec<_> = tables.iter().cycle().zip(&messages).collect();
            let expected = messages.iter().fold(G2::default(), |sum, message| sum + x + y * &Scalar::from_le_bytes(message));
            prop_assert!(KeyTable::fill_columns(&members).sum_terms().to_affine() == expected.to_affine());
        }
    }

    #[test]
    fn an_offset_may_be_the_identity() {
        let y = G2Affine::get_generator().to_jacobian();
        for message in [0, 1, 2, 3, u128::MAX].map(u128::to_le_bytes) {
            let x = -(y * &Scalar::from_le_bytes(&(1u128 << 127).to_le_bytes()));
            let table = KeyTable::new(&[x.to_affine(), y.to_affine()], TableSize::Large);
            let sum = KeyTable::fill_columns(&[(&table, &message)]).sum_terms();
            assert!(sum.to_affine() == (x + y * &Scalar::from_le_bytes(&message)).to_affine());
        }
    }
}
