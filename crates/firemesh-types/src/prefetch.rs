//! A hint that lets the processor overlap cache misses.

/// Starts to load `value` into the cache. A node's tables are cold after each sleep, and in a
/// simulation after each other node's turn (journal/simulator-cpu.md).
#[inline]
pub fn prefetch<Value: ?Sized>(value: &Value) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    let byte_count = start.addr() % LINE_BYTES + size_of_val(value);
    for offset in (0..byte_count).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the intrinsic needs a target feature")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
