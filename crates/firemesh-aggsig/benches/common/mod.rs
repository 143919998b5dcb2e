//! Timing and the claim sizes that the benchmarks share.

use std::hint::black_box;

use cpu_time::ThreadTime;

/// The member counts of one slot's claims: 375 signers in 12 claims.
pub const CLAIM_SIZES: [usize; 12] = [80, 5, 25, 15, 60, 8, 35, 22, 50, 12, 45, 18];

/// Returns the thread CPU time of one call of `operation`, in microseconds.
pub fn measure_micros<T>(operation: impl FnOnce() -> T) -> f64 {
    let start = ThreadTime::now();
    black_box(operation());
    start.elapsed().as_secs_f64() * 1e6
}

/// Prints the minimum, median and maximum time per call over 9 samples of `call_count` calls.
pub fn report_time<T>(label: &str, call_count: u32, mut operation: impl FnMut() -> T) {
    let samples = [(); 9].map(|()| {
        let run_calls = || (0..call_count).for_each(|_| drop(black_box(operation())));
        measure_micros(run_calls) / f64::from(call_count)
    });
    report_samples(label, samples);
}

pub fn report_samples(label: &str, mut samples: [f64; 9]) {
    samples.sort_by(f64::total_cmp);
    let [minimum, median, maximum] = [samples[0], samples[4], samples[8]];
    println!("{label:<80} {median:>10.3} us  ({minimum:.3} to {maximum:.3})");
}
