//! Small numeric functions that several crates share.

/// Mixes two numbers. It is not cryptographic: every node must only get the same result.
pub fn mix_pair(first: u64, second: u64) -> u64 {
    // The finalizer of SplitMix64.
    let mut value = (first.wrapping_mul(0x9e37_79b9_7f4a_7c15))
        .wrapping_add(second.wrapping_mul(0xd6e8_feb8_6659_fd93));
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

pub fn find_percentile<Value: Ord + Copy>(mut values: Vec<Value>, percent: usize) -> Option<Value> {
    select_percentile(&mut values, percent)
}

/// As [`find_percentile`], and reorders `values`.
pub fn select_percentile<Value: Ord + Copy>(values: &mut [Value], percent: usize) -> Option<Value> {
    let index = values.len() * percent / 100;
    (index < values.len()).then(|| *values.select_nth_unstable(index).1)
}
