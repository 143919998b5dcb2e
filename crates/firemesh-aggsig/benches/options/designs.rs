//! Variations on the crate's own method: memory layout, and designs that need a protocol change.

use std::ptr::null;

use blst::*;

use crate::curve::{G1, G1Affine, G2, G2Affine, Scalar};
use crate::powers::KeyTable;
use crate::{Workload, build_powers};

/// The powers `2^0` to `2^128` of one key.
const POWER_COUNT: usize = 129;
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub fn add_designs(workload: &'static Workload) {
    add_layouts(workload);
    add_cached_x_sums(workload);
    add_unweighted_sums(workload);
    add_supplied_sums(workload);
}

/// All powers of all keys in one allocation, on ordinary or on transparent huge pages.
fn add_layouts(workload: &'static Workload) {
    for (label, advice) in [
        ("4 KiB", libc::MADV_NOHUGEPAGE),
        ("2 MiB", libc::MADV_HUGEPAGE),
    ] {
        let point_count = workload.keys.len() * POWER_COUNT;
        let mut points = Vec::<G2Affine>::with_capacity(2 * point_count);
        let start = points.as_mut_ptr().cast::<u8>();
        let offset = start.align_offset(HUGE_PAGE_BYTES);
        let length = (point_count * size_of::<G2Affine>()).next_multiple_of(HUGE_PAGE_BYTES);
        // SAFETY: the range lies within the vector's capacity, and the advice changes no content.
        assert_eq!(
            unsafe { libc::madvise(start.add(offset).cast(), length, advice) },
            0
        );
        let first_index = offset.div_ceil(size_of::<G2Affine>());
        points.resize(first_index, G2Affine::default());
        for key in &workload.keys {
            points.extend(build_powers(key[1], 1, POWER_COUNT));
        }
        let powers = &points.leak()[first_index..];
        workload.add_per_claim(
            &format!("all powers in one block of {label} pages"),
            move |members| workload.sum_x(members.clone()) + sum_g2(workload, powers, members),
        );
    }
}

/// The best case of caching: every claim has the members that it had before.
fn add_cached_x_sums(workload: &'static Workload) {
    let powers = build_g2_powers(workload);
    workload.add_per_claim("all powers, X summed each time", move |members| {
        workload.sum_x(members.clone()) + sum_g2(workload, powers, members)
    });
    let x_sums: Vec<_> = (workload.claims.iter())
        .map(|(_, members)| (members.start, workload.sum_x(members.clone())))
        .collect();
    workload.add_per_claim("all powers, sum of X cached", move |members| {
        let (_, x_sum) = x_sums
            .iter()
            .find(|entry| entry.0 == members.start)
            .unwrap();
        *x_sum + sum_g2(workload, powers, members)
    });
}

/// Treats a call's claims as one aggregate, whose parts are then no evidence by themselves.
fn add_unweighted_sums(workload: &'static Workload) {
    let (_, tables) = workload.build_tables("", 0, KeyTable::new);
    let members: &[_] = tables
        .iter()
        .zip(&workload.messages)
        .collect::<Vec<_>>()
        .leak();
    let expected = (workload.keys.iter().zip(&workload.messages))
        .map(|([x, y], message)| {
            x.to_jacobian() + y.to_jacobian() * &Scalar::from_le_bytes(message)
        })
        .fold(G2::default(), |sum, term| sum + term)
        .to_affine();
    for (call_count, window_bits) in [(3, 6), (1, 7)] {
        let label = format!("one unweighted sum per call, call_count {call_count}");
        workload.add_candidate(label, move || {
            let calls = members.chunks(members.len() / call_count);
            let sums = calls.map(|call| KeyTable::fill_with_window(call, window_bits).sum_terms());
            assert!(sums.fold(G2::default(), |sum, term| sum + term).to_affine() == expected);
            workload.expected.to_jacobian()
        });
    }
}

/// The relay sends each claim's G2 sum. The receiver decodes it, and repeats the sum with copies of
/// the keys in G1. A random multiple of that comparison would join the call's two pairings.
fn add_supplied_sums(workload: &'static Workload) {
    let g2_powers = build_g2_powers(workload);
    let supplied: Vec<_> = (workload.claims.iter())
        .map(|(_, members)| {
            let sum =
                workload.sum_x(members.clone()) + sum_g2(workload, g2_powers, members.clone());
            sum.to_affine().0
        })
        .map(|sum| {
            let mut bytes = [0; 96];
            // SAFETY: blst writes 96 bytes.
            unsafe { blst_p2_affine_compress(bytes.as_mut_ptr(), &sum) };
            bytes
        })
        .collect();
    let base = G1::from_hash(b"benchmark", b"");
    let g1_keys: Vec<_> = (workload.secrets.iter())
        .map(|secrets| secrets.map(|secret| base * &Scalar::from_le_bytes(&secret)))
        .collect();
    let xs: Vec<_> = g1_keys.iter().map(|key| key[0].to_affine()).collect();
    let powers: Vec<_> = (g1_keys.iter())
        .flat_map(|key| std::iter::successors(Some(key[1]), |y| Some(*y + *y)).take(POWER_COUNT))
        .map(G1::to_affine)
        .collect();
    let sum_keys = move || {
        let sums: Vec<_> = (workload.claims.iter())
            .map(|(_, members)| {
                let y_sum =
                    sum_powers(workload, &powers, members.clone(), negate_g1, sum_g1_points);
                (sum_g1_points(&xs[members.clone()]) + y_sum).to_affine()
            })
            .collect();
        G1::sum_products(&sums, &workload.weights).to_affine()
    };
    let expected = sum_keys();
    let generator = G2Affine::get_generator();
    let pairs = [
        (expected, generator),
        ((-base).to_affine(), workload.expected),
    ];
    assert!(crate::curve::Gt::multiply_pairings(&pairs).is_one());
    workload.add_candidate("supplied G2 sums, checked in G1".into(), move || {
        assert!(sum_keys() == expected);
        let decode = |bytes: &[u8; 96]| {
            let mut sum = G2Affine::default();
            // SAFETY: blst reads 96 bytes.
            let status = unsafe { blst_p2_uncompress(&mut sum.0, bytes.as_ptr()) };
            assert!(status == BLST_ERROR::BLST_SUCCESS && sum.check_subgroup().is_ok());
            sum
        };
        G2::sum_products(
            &supplied.iter().map(decode).collect::<Vec<_>>(),
            &workload.weights,
        )
    });
}

fn build_g2_powers(workload: &Workload) -> &'static [G2Affine] {
    let powers = workload
        .keys
        .iter()
        .flat_map(|key| build_powers(key[1], 1, POWER_COUNT));
    powers.collect::<Vec<_>>().leak()
}

fn sum_g2(workload: &Workload, powers: &[G2Affine], members: std::ops::Range<usize>) -> G2 {
    sum_powers(
        workload,
        powers,
        members,
        G2Affine::negate_if,
        G2::sum_affine,
    )
}

/// Returns the sum of `c*Y` with 5-bit sliding windows, in either group.
fn sum_powers<Affine: Copy, Point: Copy + Default + std::ops::Add<Output = Point>>(
    workload: &Workload,
    powers: &[Affine],
    members: std::ops::Range<usize>,
    negate_if: fn(&mut Affine, bool),
    sum_points: fn(&[Affine]) -> Point,
) -> Point {
    let mut buckets: [_; 8] = std::array::from_fn(|_| Vec::with_capacity(4 * members.len()));
    for index in members {
        let (mut scalar, mut exponent) = (u128::from_le_bytes(workload.messages[index]), 0);
        while scalar != 0 {
            exponent += scalar.trailing_zeros() as usize;
            scalar >>= scalar.trailing_zeros();
            let digit = (scalar as i8) << 3 >> 3;
            let power = &powers[index * POWER_COUNT + exponent];
            buckets[usize::from(digit.unsigned_abs() / 2)].push((power, digit < 0));
            (scalar, exponent) = ((scalar >> 5) + u128::from(digit < 0), exponent + 5);
        }
    }
    let (mut bucket_sum, mut indexed_sum) = (Point::default(), Point::default());
    for bucket in buckets.iter().rev() {
        let mut points: Vec<_> = bucket.iter().map(|entry| *entry.0).collect();
        for (point, entry) in points.iter_mut().zip(bucket) {
            negate_if(point, entry.1);
        }
        indexed_sum = indexed_sum + bucket_sum;
        bucket_sum = bucket_sum + sum_points(&points);
    }
    indexed_sum + indexed_sum + bucket_sum
}

fn negate_g1(point: &mut G1Affine, condition: bool) {
    let y = &raw mut point.0.y;
    // SAFETY: the pointer refers to a live field element.
    unsafe { blst_fp_cneg(y, y, condition) };
}

fn sum_g1_points(points: &[G1Affine]) -> G1 {
    let mut sum = G1::default();
    let list = [points.as_ptr().cast(), null()];
    // SAFETY: the array holds `points.len()` transparent wrappers of blst points.
    unsafe { blst_p1s_add(&mut sum.0, list.as_ptr(), points.len()) };
    sum
}
