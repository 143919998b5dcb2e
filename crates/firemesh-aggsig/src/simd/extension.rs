//! The field of degree 12 for AVX-512 IFMA, with the six coefficients of one element in six lanes.
//!
//! An element is the sum of `a[k] w^k`, where each `a[k]` is in `Fp2` and `w^6 = xi = 1 + i`. Each
//! lane computes one coefficient of a product, from operands that are permutations of the factors' lanes.

use blst::{blst_fp2, blst_fp12};

use super::field::{Field, Fp2};
use super::integer::IntegerField;
use super::vector::{LANE_COUNT, Lanes};
use crate::curve::Gt;

pub type Coefficients = Fp2<IntegerField>;

/// Each component is below `3p`, and is 0 modulo `p` from `ZERO_LANE` on.
#[derive(Clone, Copy)]
pub struct Fp12(Coefficients);

const DEGREE: usize = 6;
const ZERO_LANE: u64 = DEGREE as u64;
/// Added to a lane's index, it selects the second source of `gather_lanes`.
const SECOND: u64 = LANE_COUNT as u64;

/// The lanes of the left and of the right operand in one product of a sum.
type Term = [Lanes; 2];

impl Fp12 {
    pub fn from_element(element: &Gt) -> Self {
        let zero = blst_fp2::default();
        Self(Fp2::from_lanes(std::array::from_fn(|lane| {
            element.0.fp6[lane % 2].fp2.get(lane / 2).unwrap_or(&zero)
        })))
    }

    pub fn to_element(self) -> Gt {
        let mut element = blst_fp12::default();
        for (lane, coefficient) in self.0.to_lanes().into_iter().take(DEGREE).enumerate() {
            element.fp6[lane % 2].fp2[lane / 2] = coefficient;
        }
        Gt(element)
    }

    pub fn multiply(&self, other: &Self) -> Self {
        const TERMS: [Term; DEGREE] = list_product_terms([0, 1, 2, 3, 4, 5]);
        self.multiply_sparse(&other.0, &TERMS)
    }

    /// Multiplies by `a + b w^2 + c w^3`. The three are the lanes of `lines` from `3 * line_index` on.
    pub fn multiply_by_line(&self, lines: &Coefficients, line_index: usize) -> Self {
        const TERMS: [Term; 3] = list_product_terms([0, 2, 3]);
        let shift_lanes =
            |[left, right]: Term| [left.map(|lane| lane + 3 * line_index as u64), right];
        self.multiply_sparse(lines, &TERMS.map(shift_lanes))
    }

    pub fn square(&self) -> Self {
        const TERMS: [Term; 4] = list_square_terms();
        IntegerField::call_with_features(
            #[inline(always)]
            || Self(self.sum_terms([&self.0, &self.0.add(&self.0)], &TERMS)),
        )
    }

    /// The formula of Granger and Scott. It requires an order that divides `p^4 - p^2 + 1`.
    pub fn square_cyclotomic(&self) -> Self {
        // The left sources are 3a and 6a, and the right ones a and xi a. The result is
        //   0: 3 (a0^2 + xi a3^2) - 2 a0    1: 6 xi a2 a5 + 2 a1    2: 3 (a1^2 + xi a4^2) - 2 a2
        //   3: 6 a0 a3 + 2 a3    4: 3 (a2^2 + xi a5^2) - 2 a4    5: 6 a1 a4 + 2 a5
        const S: u64 = SECOND;
        const Z: u64 = ZERO_LANE;
        const TERMS: [Term; 2] = [
            [
                [0, S + 2, 1, S, 2, S + 1, Z, Z],
                [0, S + 5, 1, 3, 2, 4, Z, Z],
            ],
            [
                [3, Z, 4, Z, 5, Z, Z, Z],
                [S + 3, Z, S + 4, Z, S + 5, Z, Z, Z],
            ],
        ];
        IntegerField::call_with_features(
            #[inline(always)]
            || {
                let double = self.0.add(&self.0);
                let triple = double.add(&self.0);
                let products = self.sum_terms([&triple, &triple.add(&triple)], &TERMS);
                let linear = gather_lanes(
                    [&double, &double.negate()],
                    [S, 1, S + 2, 3, S + 4, 5, Z, Z],
                );
                Self(products.add(&linear).reduce())
            },
        )
    }

    fn multiply_sparse<const TERM_COUNT: usize>(
        &self,
        factor: &Coefficients,
        terms: &[Term; TERM_COUNT],
    ) -> Self {
        IntegerField::call_with_features(
            #[inline(always)]
            || Self(self.sum_terms([factor; 2], terms)),
        )
    }

    /// The right operands are lanes of `self` and of `xi * self`. Requires `left <= 2^20 p`.
    #[inline(always)]
    fn sum_terms<const TERM_COUNT: usize>(
        &self,
        left: [&Coefficients; 2],
        terms: &[Term; TERM_COUNT],
    ) -> Coefficients {
        let Fp2 { real, imaginary } = &self.0;
        // Below 11p and 6p.
        let wrapped = Fp2 {
            real: real.subtract(imaginary),
            imaginary: real.add(imaginary),
        };
        let negated = [imaginary.negate(), wrapped.imaginary.negate()];
        let operands = map_inline(
            terms,
            #[inline(always)]
            |&[left_lanes, right_lanes]| {
                (
                    gather_lanes(left, left_lanes),
                    gather_lanes([&self.0, &wrapped], right_lanes),
                    IntegerField::gather_lanes(negated.each_ref(), right_lanes),
                )
            },
        );
        Fp2 {
            real: IntegerField::sum_product_rows(operands.each_ref().map(
                |(left, right, negated)| [(&left.real, &right.real), (&left.imaginary, negated)],
            )),
            imaginary: IntegerField::sum_product_rows(operands.each_ref().map(
                |(left, right, _)| {
                    [
                        (&left.real, &right.imaginary),
                        (&left.imaginary, &right.real),
                    ]
                },
            )),
        }
    }
}

/// `array::map` is not always inlined, and would then be compiled without the vector instructions.
#[inline(always)]
fn map_inline<Input, Output: Copy, const N: usize>(
    inputs: &[Input; N],
    function: impl Fn(&Input) -> Output,
) -> [Output; N] {
    let mut outputs = [function(&inputs[0]); N];
    for index in 1..N {
        outputs[index] = function(&inputs[index]);
    }
    outputs
}

#[inline(always)]
fn gather_lanes([first, second]: [&Coefficients; 2], indexes: Lanes) -> Coefficients {
    Fp2 {
        real: IntegerField::gather_lanes([&first.real, &second.real], indexes),
        imaginary: IntegerField::gather_lanes([&first.imaginary, &second.imaginary], indexes),
    }
}

/// Lane `j` of the left operand is the coefficient of `w^exponents[j]`.
const fn list_product_terms<const N: usize>(exponents: [usize; N]) -> [Term; N] {
    let (mut terms, mut index) = ([[[ZERO_LANE; LANE_COUNT]; 2]; N], 0);
    while index < N * DEGREE {
        let (left, right) = (index / DEGREE, index % DEGREE);
        terms[left][0] = [left as u64; LANE_COUNT];
        let exponent = exponents[left] + right;
        terms[left][1][exponent % DEGREE] = select_source(right, exponent >= DEGREE);
        index += 1;
    }
    terms
}

/// The left sources are the element and its double, so that each pair of coefficients occurs once.
const fn list_square_terms() -> [Term; 4] {
    let (mut terms, mut index) = ([[[ZERO_LANE; LANE_COUNT]; 2]; 4], 0);
    let mut term_counts = [0; DEGREE];
    while index < DEGREE * DEGREE {
        let (left, right) = (index / DEGREE, index % DEGREE);
        let lane = (left + right) % DEGREE;
        if left <= right {
            terms[term_counts[lane]][0][lane] = select_source(left, left < right);
            terms[term_counts[lane]][1][lane] = select_source(right, left + right >= DEGREE);
            term_counts[lane] += 1;
        }
        index += 1;
    }
    terms
}

const fn select_source(lane: usize, is_second: bool) -> u64 {
    lane as u64 + is_second as u64 * SECOND
}
