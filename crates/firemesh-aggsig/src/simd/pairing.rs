//! Products of pairings, with the long chains of multiplications in vector registers.
//!
//! blst computes the lines, so this module has no curve arithmetic and no exceptional case. The
//! result equals that of [`Gt::multiply_pairings`]. All inputs are public.

use std::borrow::Cow;
use std::sync::LazyLock;

use blst::{blst_fp2, blst_fp6, blst_fp12};

use super::extension::{Coefficients, Fp12};
use super::field::{Field, Fp2};
use super::integer::IntegerField;
use super::is_ifma_enabled;
use super::vector::LANE_COUNT;
use crate::curve::{G1Affine, G2Affine, Gt};

/// `-z`, where `z` is the curve's parameter.
const PARAMETER: u64 = 0xd201_0000_0001_0000;
/// A line has three coefficients.
const LINES_PER_VECTOR: usize = LANE_COUNT / 3;

/// No point may be the identity. Returns `None` if the processor lacks the instructions.
pub fn multiply_pairings(pairs: &[(G1Affine, G2Affine)]) -> Option<Gt> {
    is_ifma_enabled().then(|| exponentiate_finally(run_miller_loop(pairs)))
}

/// The pairs whose lines share a vector.
struct PairGroup {
    lines: Vec<Cow<'static, [blst_fp6]>>,
    /// `1, -2x, 2y` of each G1 point. blst leaves these factors out of a line's coefficients.
    factors: IntegerField,
}

impl PairGroup {
    fn new(pairs: &[(G1Affine, G2Affine)]) -> Self {
        static GENERATOR_LINES: LazyLock<Vec<blst_fp6>> =
            LazyLock::new(|| G2Affine::get_generator().compute_lines());
        let lines = pairs
            .iter()
            .map(|(_, point)| match *point == G2Affine::get_generator() {
                true => Cow::Borrowed(GENERATOR_LINES.as_slice()),
                false => Cow::Owned(point.compute_lines()),
            });
        let one = blst_fp12::default().fp6[0].fp2[0].fp[0];
        let mut words = [&one.l; LANE_COUNT];
        for (lanes, (point, _)) in words.chunks_mut(3).zip(pairs) {
            (lanes[1], lanes[2]) = (&point.0.x.l, &point.0.y.l);
        }
        let factors = IntegerField::call_with_features(
            #[inline(always)]
            || {
                let mut factors = IntegerField::from_words(words);
                let doubles = factors.add(&factors);
                factors.replace_lanes(0b010_010, &doubles.negate());
                factors.replace_lanes(0b100_100, &doubles);
                factors
            },
        );
        Self {
            lines: lines.collect(),
            factors,
        }
    }

    /// Returns each pair's line number `step`, evaluated at its G1 point.
    fn evaluate_lines(&self, step: usize) -> Coefficients {
        let zero = blst_fp2::default();
        let Fp2::<IntegerField> { real, imaginary } =
            Fp2::from_lanes(std::array::from_fn(|lane| {
                (self.lines.get(lane / 3)).map_or(&zero, |lines| &lines[step].fp2[lane % 3])
            }));
        Fp2 {
            real: real.multiply(&self.factors),
            imaginary: imaginary.multiply(&self.factors),
        }
    }
}

fn run_miller_loop(pairs: &[(G1Affine, G2Affine)]) -> Gt {
    let groups = Vec::from_iter(pairs.chunks(LINES_PER_VECTOR).map(PairGroup::new));
    let (mut product, mut step) = (Fp12::from_element(&Gt(blst_fp12::default())), 0);
    for is_set in iter_parameter_bits() {
        product = product.square();
        // The line of a doubling, and that of an addition if the bit is set.
        for _ in 0..1 + usize::from(is_set) {
            for group in &groups {
                let lines = group.evaluate_lines(step);
                for line_index in 0..group.lines.len() {
                    product = product.multiply_by_line(&lines, line_index);
                }
            }
            step += 1;
        }
    }
    // The parameter is negative.
    product.to_element().conjugate()
}

/// Raises `value` to `3 (p^12 - 1) / r`, as blst does.
fn exponentiate_finally(value: Gt) -> Gt {
    let value = value.conjugate() * value.invert();
    let base = value.apply_frobenius::<2>() * value;
    // What remains is 3 (p^4 - p^2 + 1) / r = (z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3.
    let power = raise_to_parameter(base) * base.conjugate();
    let power = raise_to_parameter(power) * power.conjugate();
    let power = raise_to_parameter(power) * power.apply_frobenius::<1>();
    let factor = power.apply_frobenius::<2>() * power.conjugate();
    raise_to_parameter(raise_to_parameter(power)) * factor * base * base * base
}

/// Requires an order that divides `p^4 - p^2 + 1`.
fn raise_to_parameter(base: Gt) -> Gt {
    let base = Fp12::from_element(&base);
    let mut power = base;
    for is_set in iter_parameter_bits() {
        power = power.square_cyclotomic();
        if is_set {
            power = power.multiply(&base);
        }
    }
    power.to_element().conjugate()
}

/// Yields the bits below the highest, in descending order.
fn iter_parameter_bits() -> impl Iterator<Item = bool> {
    (0..PARAMETER.ilog2())
        .rev()
        .map(|bit| PARAMETER >> bit & 1 == 1)
}

#[cfg(test)]
mod tests {
    use blst::blst_fp;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::super::field::MODULUS;
    use super::*;
    use crate::curve::{G1, Scalar};

    /// Half of the components are the extremes of blst's representation, which give the longest carries.
    fn generate_element(rng: &mut ChaCha8Rng) -> Gt {
        let mut largest = MODULUS;
        largest[0] -= 1;
        let extremes = [
            [0; 6],
            [1, 0, 0, 0, 0, 0],
            largest,
            [!0, !0, !0, !0, !0, MODULUS[5] - 1],
        ];
        let mut element = blst_fp12::default();
        let coefficients = element.fp6.iter_mut().flat_map(|half| &mut half.fp2);
        for blst_fp { l: words } in coefficients.flat_map(|coefficient| &mut coefficient.fp) {
            *words = rng.random();
            words[5] %= MODULUS[5];
            if rng.random() {
                *words = *extremes.choose(rng).unwrap();
            }
        }
        Gt(element)
    }

    #[test]
    fn products_and_final_exponentiations_equal_those_of_blst() {
        if !IntegerField::is_supported() {
            return;
        }
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..500 {
            let [left, right] = [(); 2].map(|()| generate_element(&mut rng));
            let vector = Fp12::from_element(&left);
            assert!(vector.multiply(&Fp12::from_element(&right)).to_element() == left * right);
            assert!(vector.square().to_element() == left * left);
            assert!(exponentiate_finally(left).0 == left.0.final_exp());
        }
    }

    #[test]
    fn products_of_pairings_equal_those_of_blst() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for case_index in 0..180 {
            let pairs = Vec::from_iter((0..case_index % 6).map(|_| {
                let mut g2_point = G2Affine::get_generator();
                if rng.random_ratio(2, 3) {
                    let scalar = Scalar::from_le_bytes(&rng.random::<[u8; 32]>());
                    g2_point = (g2_point.to_jacobian() * &scalar).to_affine();
                }
                (
                    G1::from_hash(b"test", &rng.random::<[u8; 8]>()).to_affine(),
                    g2_point,
                )
            }));
            let expected = is_ifma_enabled().then(|| Gt::multiply_pairings(&pairs));
            assert!(multiply_pairings(&pairs) == expected, "case {case_index}");
        }
    }
}
