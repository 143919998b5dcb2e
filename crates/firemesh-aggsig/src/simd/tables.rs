//! Builds the tables of many keys at once, with one key in each lane and shared inversions.

use super::field::{Field, Fp2};
use super::float::FloatField;
use super::integer::IntegerField;
use super::vector::LANE_COUNT;
use super::{Points, invert_lanes, is_ifma_enabled};
use crate::curve::G2Affine;
use crate::table::{TablePoint, TableSize, Term, compute_entries};

/// With fewer keys, the inversions cost more than the vectors save.
const MIN_KEY_COUNT: usize = 2 * LANE_COUNT;

/// Returns each key's entries. Returns `None` for few keys, if the processor lacks the
/// instructions, or if an addition is outside the affine formula.
pub fn compute_table_entries(
    keys: &[&[G2Affine; 2]],
    size: TableSize,
) -> Option<Vec<Box<[G2Affine]>>> {
    if keys.len() < MIN_KEY_COUNT {
        None
    } else if is_ifma_enabled() {
        compute_in_lanes::<IntegerField>(keys, size)
    } else if FloatField::is_supported() {
        compute_in_lanes::<FloatField>(keys, size)
    } else {
        None
    }
}

fn compute_in_lanes<F: Field>(
    keys: &[&[G2Affine; 2]],
    size: TableSize,
) -> Option<Vec<Box<[G2Affine]>>> {
    let terms = Vec::from_iter(
        keys.iter()
            .map(|key| key.each_ref().map(|point| (point, false))),
    );
    let chains = Vec::from_iter(terms.iter().map(<[Term; 2]>::as_slice));
    // The unused lanes repeat a key.
    let [x, y] = [0, 1].map(|index| {
        let vectors = chains
            .chunks(LANE_COUNT)
            .map(|lanes| Points::<F>::load_terms(lanes, index));
        vectors.collect::<Option<_>>().map(PointBatch)
    });
    let entries = compute_entries(x?, y?, size)?;
    let mut tables = vec![vec![G2Affine::default(); entries.len()].into_boxed_slice(); keys.len()];
    for (index, entry) in entries.into_iter().enumerate() {
        let points = entry.0.into_iter().flat_map(Points::to_affine);
        (tables.iter_mut().zip(points)).for_each(|(table, point)| table[index] = point);
    }
    Some(tables)
}

#[derive(Clone)]
struct PointBatch<F>(Vec<Points<F>>);

impl<F: Field> PointBatch<F> {
    /// For the points of each vector, `describe_line` returns the slope's numerator and denominator,
    /// which are at most `16p`, and the other point's x.
    #[inline(always)]
    fn follow_lines(&self, describe_line: impl Fn(usize) -> [Fp2<F>; 3]) -> Option<Self> {
        F::call_with_features(
            #[inline(always)]
            || {
                let (mut pending, mut product) =
                    (Vec::with_capacity(self.0.len()), F::get_nonzero());
                for index in 0..self.0.len() {
                    let line = describe_line(index);
                    let norm = line[1].compute_norm();
                    pending.push((line, norm, product));
                    product = product.multiply(&norm);
                }
                let (mut inverse, mut sums) = (invert_lanes(&product)?, self.0.clone());
                for (sum, (line, norm, prefix_product)) in sums.iter_mut().zip(&pending).rev() {
                    let [numerator, denominator, other_x] = line;
                    let inverse_denominator = denominator.invert(&inverse.multiply(prefix_product));
                    inverse = inverse.multiply(norm);
                    *sum = sum.follow_line(&inverse_denominator.multiply(numerator), other_x);
                }
                Some(Self(sums))
            },
        )
    }
}

impl<F: Field> TablePoint for PointBatch<F> {
    type Addend = Self;

    fn to_addends(points: Vec<Self>) -> Vec<Self> {
        points
    }

    fn add_point(&self, addend: &Self) -> Option<Self> {
        self.follow_lines(
            #[inline(always)]
            |index| {
                let (own, other) = (&self.0[index], &addend.0[index]);
                [other.y.subtract(&own.y), other.x.subtract(&own.x), other.x]
            },
        )
    }

    fn double_point(&self) -> Option<Self> {
        self.follow_lines(
            #[inline(always)]
            |index| {
                let Points { x, y } = &self.0[index];
                let square = x.square();
                [square.add(&square).add(&square).reduce(), y.add(y), *x]
            },
        )
    }

    fn negate_point(&self) -> Self {
        let mut points = self.0.clone();
        points
            .iter_mut()
            .for_each(|point| point.y = point.y.negate());
        Self(points)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;
    use crate::curve::{G2, Scalar};

    type Compute = fn(&[&[G2Affine; 2]], TableSize) -> Option<Vec<Box<[G2Affine]>>>;

    fn list_implementations() -> Vec<Compute> {
        let implementations = [
            IntegerField::is_supported().then_some(compute_in_lanes::<IntegerField> as Compute),
            FloatField::is_supported().then_some(compute_in_lanes::<FloatField>),
        ];
        implementations.into_iter().flatten().collect()
    }

    fn generate_keys() -> Vec<[G2Affine; 2]> {
        Vec::from_iter(
            (0..43).map(|seed| SecretKey::from_seed(&[seed; 32]).derive_public_key().points),
        )
    }

    #[test]
    fn entries_equal_those_of_blst() {
        let keys = generate_keys();
        for size in [TableSize::Small, TableSize::Large] {
            let expected = Vec::from_iter(keys.iter().map(|key| {
                let [x, y] = key.map(G2Affine::to_jacobian);
                G2::to_affine_batch(&compute_entries(x, y, size).unwrap()).into_boxed_slice()
            }));
            for compute in list_implementations() {
                assert!(compute(&Vec::from_iter(&keys), size).as_ref() == Some(&expected));
            }
        }
    }

    #[test]
    fn a_key_with_an_addition_outside_the_affine_formula_gives_no_result() {
        // X equals the first sum of the offsets, or makes one of the four the identity.
        let base = (1u128 << 127) - 2;
        for (factor, is_negative) in [
            (base, false),
            (base, true),
            (base + 1, true),
            (base + 3, true),
        ] {
            let mut keys = generate_keys();
            let [x, y] = &mut keys[42];
            *x = (y.to_jacobian() * &Scalar::from_le_bytes(&factor.to_le_bytes())).to_affine();
            x.negate_if(is_negative);
            for compute in list_implementations() {
                assert!(compute(&Vec::from_iter(&keys), TableSize::Large).is_none());
            }
        }
    }
}
