//! The global allocator: the system's, until a simulation switches to mimalloc.
//!
//! mimalloc and its huge pages save a simulation 13% of its CPU time. They save a node none, and
//! add 6 to 22 MiB to its resident memory (journal/simulator-cpu.md).

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

/// Makes all later allocations of the process come from mimalloc.
pub fn enable_mimalloc() {
    IS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
}

/// Makes glibc return large freed blocks to the kernel. Unless `M_MMAP_THRESHOLD` is set, glibc
/// raises it to the size of the largest freed mapping, and each thread's arena then retains up to
/// twice that (journal/memory-with-5000-units.md). Call it before the process starts a thread.
pub fn limit_retained_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        /// glibc's initial value.
        const MMAP_THRESHOLD_BYTES: libc::c_int = 128 * 1024;
        // SAFETY: `mallopt` takes no pointer, and no other thread reads the parameter yet.
        unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES) };
    }
}

struct SwitchableAllocator;

#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator;
/// Never reset. A thread that receives a block from mimalloc has synchronized with a thread that
/// read `true`, so relaxed loads suffice.
static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

// SAFETY: each method forwards its caller's guarantees, and a block returns to the allocator that
// it came from.
unsafe impl GlobalAlloc for SwitchableAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator().alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { find_owner(block).dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { find_owner(block).realloc(block, layout, new_size) }
    }
}

fn select_allocator() -> &'static dyn GlobalAlloc {
    match IS_MIMALLOC_ENABLED.load(Ordering::Relaxed) {
        true => &MiMalloc,
        false => &System,
    }
}

fn find_owner(block: *mut u8) -> &'static dyn GlobalAlloc {
    // SAFETY: the function looks up any address in mimalloc's page map, and does not dereference it.
    match IS_MIMALLOC_ENABLED.load(Ordering::Relaxed)
        && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
    {
        true => &MiMalloc,
        false => &System,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_stays_with_its_allocator_across_the_switch() {
        // SAFETY: as in `find_owner`.
        let is_mimalloc =
            |block: &[u8]| unsafe { mimalloc::sys::mi_any_heap_contains(block.as_ptr().cast()) };
        let mut early = vec![1; 100];
        enable_mimalloc();
        let mut late = vec![2; 100];
        for length in [100, 10_000, 100_000_000] {
            early.resize(length, 1);
            late.resize(length, 2);
            assert!(!is_mimalloc(&early) && is_mimalloc(&late));
            assert_eq!((early[0], late[0]), (1, 2));
        }
    }
}
