//! Prefetching: loads memory into the CPU cache ahead of its use, without waiting for it.

const LINE_BYTES: usize = 64;

/// The address need not be valid.
#[inline(always)]
pub(crate) fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 CPU has the instruction, and it neither faults nor changes anything.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(target_arch = "aarch64")]
    #[allow(unsafe_code)]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    _ = address;
}

/// Prefetches enough for a typical row or reply at this address.
#[inline(always)]
pub(crate) fn prefetch_entry(address: *const u8) {
    (0..3).for_each(|line| prefetch(address.wrapping_add(line * LINE_BYTES)));
}

/// Prefetches the memory where the next bytes will be appended.
#[inline(always)]
pub(crate) fn prefetch_end(buffer: &[u8]) {
    prefetch_entry(buffer.as_ptr_range().end);
}
