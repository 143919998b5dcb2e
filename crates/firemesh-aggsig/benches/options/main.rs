//! Times blst's primitives and every candidate method for the weighted key sum of one slot.
//! Each candidate's result is compared with plain scalar multiplication.
//! The argument `designs` selects the candidates of `designs.rs` instead.

#![allow(unsafe_code)]

mod comb;
#[path = "../common/mod.rs"]
mod common;
#[allow(dead_code)]
#[path = "../../src/curve.rs"]
mod curve;
mod designs;
#[allow(dead_code)]
mod powers;

use std::cell::RefCell;
use std::hint::black_box;
use std::ops::Range;
use std::ptr::null;

use blst::*;
use comb::CombTable;
use common::{CLAIM_SIZES, measure_micros, report_samples, report_time};
use curve::{G1, G1Affine, G2, G2Affine, Gt, Scalar};
use firemesh_aggsig::{Error, Message};
use powers::PowerTable;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn main() {
    let workload: &'static Workload = Box::leak(Box::new(Workload::new()));
    if std::env::args().any(|argument| argument == "designs") {
        add_powers::<6>(workload, None);
        designs::add_designs(workload);
        return workload.report_candidates();
    }
    report_primitives(workload);
    add_pippenger(workload);
    for window_bits in [6, 7, 8] {
        add_shifted_buckets(workload, window_bits);
    }
    for window_bits in [9, 10, 11] {
        add_folded_buckets(workload, window_bits);
    }
    for window_bits in [5, 7] {
        add_wbits(workload, window_bits);
    }
    for (stride, window_bits) in [(1, 5), (1, 6), (2, 4), (2, 6)] {
        add_sliding_windows(workload, stride, window_bits);
    }
    add_powers::<4>(workload, None);
    add_powers::<5>(workload, None);
    for window_bits in [Some(4), Some(5), Some(6), None] {
        add_powers::<6>(workload, window_bits);
    }
    add_powers::<256>(workload, None);
    add_comb::<4, 4>(workload);
    add_comb::<4, 8>(workload);
    add_comb::<5, 5>(workload);
    add_comb::<5, 7>(workload);
    add_comb::<5, 9>(workload);
    add_comb::<5, 13>(workload);
    add_comb::<6, 8>(workload);
    add_comb::<6, 11>(workload);
    add_comb::<6, 22>(workload);
    add_comb::<7, 10>(workload);
    add_comb::<7, 19>(workload);
    workload.report_candidates();
}

const EVICTION_BYTES: usize = 128 << 20;

/// The index of a claim and the range of its members.
type ClaimRange = (usize, Range<usize>);

struct Workload {
    keys: Vec<[G2Affine; 2]>,
    secrets: Vec<[[u8; 32]; 2]>,
    messages: Vec<Message>,
    weights: Vec<[u8; 8]>,
    claims: Vec<ClaimRange>,
    expected: G2Affine,
    candidates: RefCell<Vec<Candidate>>,
}

struct Candidate {
    label: String,
    sum_slot: Box<dyn Fn() -> G2>,
}

impl Workload {
    fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let generator = G2Affine::get_generator().to_jacobian();
        let (mut keys, mut messages, mut weights, mut claims) = (vec![], vec![], vec![], vec![]);
        let (mut expected, mut all_secrets) = (G2::default(), Vec::new());
        for (claim_index, size) in CLAIM_SIZES.into_iter().enumerate() {
            claims.push((claim_index, keys.len()..keys.len() + size));
            let weight: [u8; 8] = rng.random();
            for _ in 0..size {
                let secrets: [[u8; 32]; 2] = rng.random();
                let [x, y] = secrets.map(|secret| generator * &Scalar::from_le_bytes(&secret));
                let message: Message = rng.random();
                expected +=
                    (x + y * &Scalar::from_le_bytes(&message)) * &Scalar::from_le_bytes(&weight);
                keys.push([x.to_affine(), y.to_affine()]);
                messages.push(message);
                all_secrets.push(secrets);
            }
            weights.push(weight);
        }
        Self {
            keys,
            secrets: all_secrets,
            messages,
            weights,
            claims,
            expected: expected.to_affine(),
            candidates: RefCell::default(),
        }
    }

    /// Builds one table per key, and appends the time and the size for 600 keys to `label`.
    fn build_tables<T>(
        &self,
        label: &str,
        point_count: usize,
        build: impl Fn(&[G2Affine; 2]) -> T,
    ) -> (String, &'static [T]) {
        let mut tables = Vec::new();
        let micros = measure_micros(|| tables.extend(self.keys.iter().map(build)));
        let build_millis = micros * 0.6 / self.keys.len() as f64;
        let mebibytes = (600 * point_count * size_of::<G2Affine>()) as f64 / f64::from(1 << 20);
        (
            format!("{label} [{build_millis:.0} ms, {mebibytes:.1} MiB]"),
            tables.leak(),
        )
    }

    /// Times the candidates alternately, so that a change in the machine's load affects all alike.
    fn report_candidates(&self) {
        println!("\nWeighted key sum of 375 members in 12 claims [tables for 600 keys]:");
        let candidates = self.candidates.borrow();
        let rounds = [(); 9].map(|()| {
            let measure_candidate = |candidate: &Candidate| {
                // With 600 processes on one machine, no table stays in the cache between slots.
                black_box(vec![1u8; EVICTION_BYTES]);
                measure_micros(&candidate.sum_slot)
            };
            candidates.iter().map(measure_candidate).collect::<Vec<_>>()
        });
        for (index, Candidate { label, sum_slot }) in candidates.iter().enumerate() {
            assert!(
                sum_slot().to_affine() == self.expected,
                "{label}: wrong sum"
            );
            report_samples(label, rounds.each_ref().map(|round| round[index]));
        }
    }

    fn add_candidate(&self, label: String, sum_slot: impl Fn() -> G2 + 'static) {
        self.candidates.borrow_mut().push(Candidate {
            label,
            sum_slot: Box::new(sum_slot),
        });
    }

    /// Adds a method that sums each claim and then multiplies the sums by their weights.
    fn add_per_claim(&'static self, label: &str, sum_claim: impl Fn(Range<usize>) -> G2 + 'static) {
        self.add_candidate(label.into(), move || {
            self.sum_weighted(&self.claims, &sum_claim)
        });
    }

    /// Adds a method that sums `(weight * c) Y` over a whole call, with 192-bit scalars.
    fn add_folded(
        &'static self,
        label: &str,
        sum_y: impl Fn(Range<usize>, &[[u8; 24]]) -> G2 + Copy + 'static,
    ) {
        let sum_call = move |call: &[ClaimRange]| {
            let mut scalars = Vec::new();
            for (claim_index, members) in call {
                let weight = Scalar::from_le_bytes(&self.weights[*claim_index]);
                for message in &self.messages[members.clone()] {
                    let product =
                        Scalar::default().add_product(&weight, &Scalar::from_le_bytes(message));
                    scalars.push(*product.as_le_bytes().first_chunk().unwrap());
                }
            }
            let members = call[0].1.start..call[call.len() - 1].1.end;
            self.sum_weighted(call, |members| self.sum_x(members)) + sum_y(members, &scalars)
        };
        for call_count in [1, 3] {
            self.add_candidate(
                format!("{label}, folded, call_count {call_count}"),
                move || {
                    let calls = self.claims.chunks(self.claims.len() / call_count);
                    calls.fold(G2::default(), |sum, call| sum + sum_call(call))
                },
            );
        }
    }

    fn sum_weighted(&self, call: &[ClaimRange], sum_claim: impl Fn(Range<usize>) -> G2) -> G2 {
        let (sums, weights): (Vec<_>, Vec<_>) = (call.iter())
            .map(|(index, members)| (sum_claim(members.clone()), self.weights[*index]))
            .unzip();
        G2::sum_products(&G2::to_affine_batch(&sums), &weights)
    }

    fn sum_x(&self, members: Range<usize>) -> G2 {
        G2::sum_affine(
            &self.keys[members]
                .iter()
                .map(|key| key[0])
                .collect::<Vec<_>>(),
        )
    }
}

fn report_primitives(workload: &'static Workload) {
    let points = workload.keys.as_flattened();
    let (q, mut sum) = (points[0], points[1].to_jacobian().double());
    let mut element = q.0.x;
    let output = &raw mut element;
    // SAFETY: in these three calls, all pointers refer to live field elements.
    unsafe {
        report_time("Fp multiplication", 20_000, || {
            blst_fp_mul(output.cast(), output.cast(), &q.0.y.fp[0])
        });
        report_time("Fp2 multiplication", 20_000, || {
            blst_fp2_mul(output, output, &q.0.y)
        });
        report_time("Fp2 inversion", 500, || blst_fp2_inverse(output, output));
    }
    report_time("G2 doubling", 2000, || sum = sum.double());
    report_time("G2 mixed addition", 2000, || sum = sum.add_affine(&q));
    report_time("G2 doubling and Jacobian addition", 2000, || {
        sum + sum.double()
    });
    for count in [15, 31, 62, 125, 500] {
        report_time(&format!("G2 batch-affine sum of {count}"), 20, || {
            G2::sum_affine(&points[..count])
        });
    }
    let p = G1::from_hash(b"benchmark", b"").to_affine();
    let encoded = p.encode();
    report_time("G1 hash (Period::new)", 50, || {
        G1::from_hash(b"benchmark", b"")
    });
    report_time("G1 decompression", 50, || G1Affine::decode(&encoded));
    report_time("G1 subgroup check", 50, || p.check_subgroup());
    let weights = &workload.weights;
    report_time("G1 weights, 12 claims", 10, || {
        G1::sum_products(&[p; 12], weights)
    });
    report_time("G2 weights, 12 claims, one sum", 10, || {
        G2::sum_products(&points[..12], weights)
    });
    report_time("G2 weight, 1 claim", 10, || {
        G2::sum_products(&points[..1], &weights[..1])
    });

    let mut lines = [blst_fp6::default(); 68];
    // SAFETY: `lines` has the 68 elements that blst writes.
    unsafe { blst_precompute_lines(lines.as_mut_ptr(), &q.0) };
    let run_miller_loop = || blst_fp12::miller_loop(&q.0, &p.0);
    report_time("two pairings, separate Miller loops", 10, || {
        (run_miller_loop() * run_miller_loop()).final_exp()
    });
    report_time("two pairings, precomputed lines for one", 10, || {
        let mut product = blst_fp12::default();
        // SAFETY: `lines` has the 68 elements that blst reads.
        unsafe { blst_miller_loop_lines(&mut product, lines.as_ptr(), &p.0) };
        (product * run_miller_loop()).final_exp()
    });
    report_time("two pairings, shared Miller loop", 10, || {
        Gt::multiply_pairings(&[(p, q); 2])
    });
    report_time("three pairings, shared Miller loop", 10, || {
        Gt::multiply_pairings(&[(p, q); 3])
    });
    let product = run_miller_loop();
    report_time("final exponentiation", 10, || product.final_exp());
}

fn add_pippenger(workload: &'static Workload) {
    let (label, ys) = workload.build_tables("Pippenger", 0, |key| key[1]);
    workload.add_per_claim(&label, move |members| {
        workload.sum_x(members.clone())
            + G2::sum_products(&ys[members.clone()], &workload.messages[members])
    });
    workload.add_folded(&label, move |members, scalars| {
        G2::sum_products(&ys[members], scalars)
    });
}

fn add_shifted_buckets(workload: &'static Workload, window_bits: usize) {
    let (label, tables) = build_shifted_points(workload, window_bits, 128);
    workload.add_per_claim(&label, move |members| {
        let messages = &workload.messages[members.clone()];
        workload.sum_x(members.clone()) + sum_buckets(&tables[members], messages, window_bits)
    });
}

fn add_folded_buckets(workload: &'static Workload, window_bits: usize) {
    let (label, tables) = build_shifted_points(workload, window_bits, 192);
    workload.add_folded(&label, move |members, scalars| {
        sum_buckets(&tables[members], scalars, window_bits)
    });
}

/// Builds `2^(k * window_bits) Y` for every window of a scalar and its carry.
fn build_shifted_points(
    workload: &'static Workload,
    window_bits: usize,
    scalar_bits: usize,
) -> (String, &'static [Vec<G2Affine>]) {
    let window_count = scalar_bits / window_bits + 1;
    let label = format!("shifted points, {window_bits}-bit signed buckets");
    workload.build_tables(&label, window_count, |key| {
        build_powers(key[1], window_bits, window_count)
    })
}

/// Sums all windows of all scalars in one set of blst's signed buckets.
fn sum_buckets<const N: usize>(
    tables: &[Vec<G2Affine>],
    scalars: &[[u8; N]],
    window_bits: usize,
) -> G2 {
    let (mut points, mut digits) = (Vec::new(), Vec::new());
    for (table, scalar) in tables.iter().zip(scalars) {
        // Booth recoding reads each window together with the bit below it.
        let mut padded = [0; 32];
        padded[1..=N].copy_from_slice(scalar);
        for (window, point) in table.iter().enumerate() {
            let bit = window * window_bits + 7;
            let word = u32::from_le_bytes(*padded[bit / 8..].first_chunk().unwrap());
            digits.push(((word >> (bit % 8)) as u16).to_le_bytes());
            points.push(&raw const point.0);
        }
    }
    let mut sum = G2::default();
    let mut buckets = vec![0; (4 * size_of::<blst_fp2>() / size_of::<limb_t>()) << window_bits];
    let digit_list = [digits.as_ptr().cast(), null()];
    // SAFETY: there is one 16-bit digit per point, and `buckets` holds 2^window_bits points of
    // four coordinates, which is twice the number that blst uses.
    unsafe {
        blst_p2s_tile_pippenger(
            &mut sum.0,
            points.as_ptr(),
            points.len(),
            digit_list.as_ptr(),
            16,
            buckets.as_mut_ptr(),
            1,
            window_bits,
        );
    }
    sum
}

fn add_wbits(workload: &'static Workload, window_bits: usize) {
    let row_length = 1 << (window_bits - 1);
    let label = format!("blst_p2s_mult_wbits, {window_bits}-bit windows");
    let (label, rows) = workload.build_tables(&label, row_length, |key| {
        let mut row = vec![blst_p2_affine::default(); row_length];
        let points = [&raw const key[1].0, null()];
        // SAFETY: `row` holds the 2^(window_bits - 1) multiples of the one point.
        unsafe {
            blst_p2s_mult_wbits_precompute(row.as_mut_ptr(), window_bits, points.as_ptr(), 1)
        };
        row
    });
    let table = &*rows.concat().leak();
    let sum_y = move |members: Range<usize>, scalars: &[u8]| {
        let mut sum = G2::default();
        let rows = &table[members.start * row_length..members.end * row_length];
        let scalar_bits = 8 * scalars.len() / members.len();
        let scalar_list = [scalars.as_ptr(), null()];
        // SAFETY: there is one row and one scalar per member. A null scratch buffer uses the stack.
        unsafe {
            blst_p2s_mult_wbits(
                &mut sum.0,
                rows.as_ptr(),
                window_bits,
                members.len(),
                scalar_list.as_ptr(),
                scalar_bits,
                std::ptr::null_mut(),
            );
        }
        sum
    };
    workload.add_per_claim(&label, move |members| {
        workload.sum_x(members.clone())
            + sum_y(members.clone(), workload.messages[members].as_flattened())
    });
    workload.add_folded(&label, move |members, scalars| {
        sum_y(members, scalars.as_flattened())
    });
}

fn add_comb<const TEETH: usize, const COLUMNS: usize>(workload: &'static Workload) {
    let label = format!("signed comb, {TEETH} teeth, {COLUMNS} columns");
    let entry_count = CombTable::<TEETH, COLUMNS>::ENTRY_COUNT;
    let (label, tables) =
        workload.build_tables(&label, entry_count, CombTable::<TEETH, COLUMNS>::new);
    let members: Vec<_> = tables.iter().zip(&workload.messages).collect();
    workload.add_per_claim(&label, move |range| CombTable::sum_members(&members[range]));
}

/// Stores every `stride`-th power of two, so that a signed window can start at any of them. Each
/// digit magnitude has a bucket, which `blst_p2s_add` sums.
fn add_sliding_windows(workload: &'static Workload, stride: usize, window_bits: u32) {
    let point_count = 128 / stride + 1;
    let label = format!("powers at stride {stride}, {window_bits}-bit sliding windows");
    let (label, tables) = workload.build_tables(&label, point_count, |key| {
        build_powers(key[1], stride, point_count)
    });
    workload.add_per_claim(&label, move |members| {
        let mut buckets = vec![Vec::new(); (1 << (window_bits - 1)) + 1];
        for index in members {
            buckets[1].push((&workload.keys[index][0], false));
            let mut scalar = u128::from_le_bytes(workload.messages[index]);
            let mut exponent = 0;
            while scalar != 0 {
                let zero_count = scalar.trailing_zeros() as usize / stride * stride;
                scalar >>= zero_count;
                exponent += zero_count;
                let digit = (scalar as i8) << (8 - window_bits) >> (8 - window_bits);
                buckets[usize::from(digit.unsigned_abs())]
                    .push((&tables[index][exponent / stride], digit < 0));
                scalar = (scalar >> window_bits) + u128::from(digit < 0);
                exponent += window_bits as usize;
            }
        }
        let (mut running_sum, mut sum) = (G2::default(), G2::default());
        for bucket in buckets[1..].iter().rev() {
            let mut points: Vec<G2Affine> = bucket.iter().map(|entry| *entry.0).collect();
            points
                .iter_mut()
                .zip(bucket)
                .for_each(|(point, entry)| point.negate_if(entry.1));
            if !points.is_empty() {
                running_sum += G2::sum_affine(&points);
            }
            sum += running_sum;
        }
        sum
    });
}

fn build_powers(point: G2Affine, stride: usize, count: usize) -> Vec<G2Affine> {
    let powers = std::iter::successors(Some(point.to_jacobian()), |power| Some(power.double()));
    G2::to_affine_batch(&powers.step_by(stride).take(count).collect::<Vec<_>>())
}

/// Adds the method that the crate uses. Without `window_bits`, the claim's size selects the window.
fn add_powers<const GROUP: u32>(workload: &'static Workload, window_bits: Option<u32>) {
    let label = format!("powers omitting 1 in {GROUP}, window_bits {window_bits:?}");
    let point_count = 2 + 129 - 129 / GROUP as usize;
    let (label, tables) = workload.build_tables(&label, point_count, PowerTable::<GROUP>::new);
    let members: Vec<_> = tables.iter().zip(&workload.messages).collect();
    workload.add_per_claim(&label, move |range| match window_bits {
        Some(window_bits) => PowerTable::fill_with_window(&members[range], window_bits).sum_terms(),
        None => PowerTable::fill_buckets(&members[range]).sum_terms(),
    });
}
