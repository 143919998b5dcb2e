//! Verification in vector registers. This file sums G2 points: several affine additions at once, with shared inversions.
//!
//! All inputs are public. The affine formula excludes the identity and operands with equal x, so
//! this module reports such a sum as not computed, and the caller leaves it to blst.

mod extension;
mod field;
mod float;
mod integer;
mod pairing;
mod tables;
#[allow(unsafe_code)]
mod vector;

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::cmp::Reverse;

use self::field::{Field, Fp2};
use self::float::FloatField;
use self::integer::IntegerField;
pub use self::pairing::multiply_pairings;
pub use self::tables::compute_table_entries;
use self::vector::LANE_COUNT;
use crate::curve::{G2Affine, invert_field_element};
use crate::table::Term;

/// Returns the sum of each of `groups`. Returns `None` if the processor lacks the instructions, or
/// if an addition is outside the affine formula.
pub fn sum_groups(groups: &[&[Term]]) -> Option<Vec<G2Affine>> {
    if is_ifma_enabled() {
        sum_recursively::<IntegerField>(groups)
    } else if FloatField::is_supported() {
        sum_recursively::<FloatField>(groups)
    } else {
        None
    }
}

fn is_ifma_enabled() -> bool {
    IntegerField::is_supported() && !cfg!(feature = "avx2-only")
}

/// This many additions share an inversion, and their state fits in the second-level cache.
const CHAIN_COUNT: usize = 192;
/// A shorter chain spends more on converting its sum than on additions.
const MIN_CHAIN_LENGTH: usize = 4;

/// One point per lane. Each component is a result of `from_words` or `reduce`, or its negation.
#[derive(Clone, Copy)]
struct Points<F> {
    x: Fp2<F>,
    y: Fp2<F>,
}

/// The state of a vector of additions while they wait for the shared inversion.
struct PendingAddition<F> {
    addend: Points<F>,
    norm: F,
    /// The product of the norms of all earlier additions.
    prefix_product: F,
    active_mask: u8,
}

/// Splits the groups into chains, sums those, and repeats that with the sums.
fn sum_recursively<F: Field>(groups: &[&[Term]]) -> Option<Vec<G2Affine>> {
    let term_count: usize = groups.iter().map(|group| group.len()).sum();
    let chain_length = (term_count / CHAIN_COUNT).max(MIN_CHAIN_LENGTH);
    let chains: Vec<_> = (groups.iter())
        .flat_map(|group| group.chunks(chain_length))
        .collect();
    let chain_sums = sum_chains::<F>(&chains)?;
    let terms: Vec<Term> = chain_sums.iter().map(|sum| (sum, false)).collect();
    let mut remaining_terms = terms.as_slice();
    let next_groups: Vec<_> = (groups.iter())
        .map(|group| remaining_terms.split_off(..group.len().div_ceil(chain_length)))
        .collect::<Option<_>>()?;
    if next_groups.iter().any(|group| group.len() > 1) {
        return sum_recursively::<F>(&next_groups);
    }
    let get_sum = |group: &&[Term]| group.first().map(|&(sum, _)| *sum).unwrap_or_default();
    Some(next_groups.iter().map(get_sum).collect())
}

/// Each of the nonempty `chains` has one lane, and each step adds one term to every chain.
fn sum_chains<F: Field>(chains: &[&[Term]]) -> Option<Vec<G2Affine>> {
    // With the longest first, the chains that have a term left are always a prefix.
    let mut order: Vec<usize> = (0..chains.len()).collect();
    order.sort_by_key(|&index| Reverse(chains[index].len()));
    let chains: Vec<_> = order.iter().map(|&index| chains[index]).collect();
    let mut sums: Vec<Points<F>> = (chains.chunks(LANE_COUNT))
        .map(|lanes| {
            F::call_with_features(
                #[inline(always)]
                || Points::load_terms(lanes, 0),
            )
        })
        .collect::<Option<_>>()?;
    let mut pending = Vec::with_capacity(sums.len());
    for step in 1..chains.first().map_or(0, |chain| chain.len()) {
        let active_count = chains.partition_point(|chain| chain.len() > step);
        F::call_with_features(
            #[inline(always)]
            || add_terms(&mut sums, &chains[..active_count], step, &mut pending),
        )?;
    }
    let mut points = vec![G2Affine::default(); chains.len()];
    for (sum, indexes) in sums.iter().zip(order.chunks(LANE_COUNT)) {
        for (point, &index) in sum.to_affine().into_iter().zip(indexes) {
            points[index] = point;
        }
    }
    Some(points)
}

/// Adds term `step` of each chain to its sum, with Montgomery's batch inversion of the norms of
/// the differences in x. `pending` is a reused buffer.
#[inline(always)]
fn add_terms<F: Field>(
    sums: &mut [Points<F>],
    chains: &[&[Term]],
    step: usize,
    pending: &mut Vec<PendingAddition<F>>,
) -> Option<()> {
    // Any nonzero factor cancels, so it serves as the empty product and fills the unused lanes.
    let filler = F::get_nonzero();
    let mut product = filler;
    pending.clear();
    for (sum, lanes) in sums.iter().zip(chains.chunks(LANE_COUNT)) {
        let addend = Points::load_terms(lanes, step)?;
        let active_mask = u8::MAX >> (LANE_COUNT - lanes.len());
        let mut norm = addend.x.subtract(&sum.x).compute_norm();
        norm.replace_lanes(!active_mask, &filler);
        pending.push(PendingAddition {
            addend,
            norm,
            prefix_product: product,
            active_mask,
        });
        product = product.multiply(&norm);
    }
    let mut inverse = invert_lanes(&product)?;
    let additions = sums.iter_mut().zip(&*pending);
    for ((sum, addition), lanes) in additions.zip(chains.chunks(LANE_COUNT)).rev() {
        prefetch_terms(lanes, step + 1);
        let inverse_norm = inverse.multiply(&addition.prefix_product);
        inverse = inverse.multiply(&addition.norm);
        sum.add_points(&addition.addend, &inverse_norm, addition.active_mask);
    }
    Some(())
}

/// Inverts all lanes with one inversion of their product. Returns `None` if a lane is 0.
fn invert_lanes<F: Field>(value: &F) -> Option<F> {
    let mut other_lanes = value.swap_lanes(1);
    let mut product = value.multiply(&other_lanes);
    for distance in (1..LANE_COUNT.ilog2()).map(|exponent| 1 << exponent) {
        let swapped = product.swap_lanes(distance);
        other_lanes = other_lanes.multiply(&swapped);
        product = product.multiply(&swapped);
    }
    let inverse = invert_field_element(product.to_words()[0])?;
    Some(F::from_words([&inverse; LANE_COUNT]).multiply(&other_lanes))
}

/// The tables of 600 keys are larger than the cache.
#[allow(unsafe_code)]
fn prefetch_terms(chains: &[&[Term]], step: usize) {
    for &(point, _) in chains.iter().filter_map(|chain| chain.get(step)) {
        for offset in [0, 64, 128, size_of::<G2Affine>() - 1] {
            let address = std::ptr::from_ref(point).cast::<i8>().wrapping_add(offset);
            // SAFETY: every x86-64 processor has the instruction, and it accepts any address.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(address) };
        }
    }
}

impl<F: Field> Points<F> {
    /// Loads term `step` of `chains`, one per lane. Returns `None` if one is the identity.
    #[inline(always)]
    fn load_terms(chains: &[&[Term]], step: usize) -> Option<Self> {
        let mut points = [&chains[0][step].0.0; LANE_COUNT];
        let mut negation_mask = 0;
        for (lane, chain) in chains.iter().enumerate() {
            let (point, is_negative) = chain[step];
            // The curve's order is odd, so only the encoding of the identity has y = 0.
            if point.0.y == Default::default() {
                return None;
            }
            points[lane] = &point.0;
            negation_mask |= u8::from(is_negative) << lane;
        }
        let x = Fp2::from_lanes(points.map(|point| &point.x));
        let mut y = Fp2::from_lanes(points.map(|point| &point.y));
        y.replace_lanes(negation_mask, &y.negate());
        Some(Self { x, y })
    }

    fn to_affine(self) -> [G2Affine; LANE_COUNT] {
        let (x, y) = (self.x.to_lanes(), self.y.to_lanes());
        std::array::from_fn(|lane| {
            let (x, y) = (x[lane], y[lane]);
            G2Affine(blst::blst_p2_affine { x, y })
        })
    }

    /// Adds in the lanes of `active_mask`. `inverse_norm` belongs to `addend.x - self.x`.
    #[inline(always)]
    fn add_points(&mut self, addend: &Self, inverse_norm: &F, active_mask: u8) {
        let inverse = addend.x.subtract(&self.x).invert(inverse_norm);
        let sum = self.follow_line(&inverse.multiply(&addend.y.subtract(&self.y)), &addend.x);
        if active_mask.count_ones() as usize == LANE_COUNT {
            *self = sum;
        } else {
            self.x.replace_lanes(active_mask, &sum.x);
            self.y.replace_lanes(active_mask, &sum.y);
        }
    }

    /// Returns the sum with the point at `other_x` on the line through `self`.
    #[inline(always)]
    fn follow_line(&self, slope: &Fp2<F>, other_x: &Fp2<F>) -> Self {
        let x = slope.square().subtract(&self.x.add(other_x)).reduce();
        let y = slope.multiply(&self.x.subtract(&x)).subtract(&self.y);
        Self { x, y: y.reduce() }
    }
}

#[cfg(test)]
mod tests;
