//! Overlaps the cache misses of a pass over many sessions (`journal/pipelined-fan-out.md`).

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load `byte_count` bytes from `address`. It reads nothing, so any address is harmless.
#[inline]
pub fn prefetch_bytes<T>(address: *const T, byte_count: usize) {
    let misalignment = address.addr() % CACHE_LINE_BYTES;
    let start = address.cast::<i8>().wrapping_sub(misalignment);
    for offset in (0..misalignment + byte_count).step_by(CACHE_LINE_BYTES) {
        let _line = start.wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the instruction is a hint that never faults, and every x86-64 CPU has it.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line)
        };
        #[cfg(target_arch = "aarch64")]
        // SAFETY: the instruction is a hint that never faults, and every AArch64 CPU has it.
        unsafe {
            std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _line, options(nostack, preserves_flags))
        };
    }
}

/// Starts to load the value of an `Arc`, and the two reference counts before it.
#[inline]
pub fn prefetch_shared<T>(value: *const T) {
    let counts_size = 2 * size_of::<usize>();
    prefetch_bytes(value.wrapping_byte_sub(counts_size), counts_size + size_of::<T>());
}

/// Starts to load the state of `waker`, if that is a few words in an `Arc`.
#[inline]
pub fn prefetch_waker(waker: &std::task::Waker) {
    prefetch_shared(waker.data().cast::<[usize; 2]>());
}
