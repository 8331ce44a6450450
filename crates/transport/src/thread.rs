//! The stacks of the threads that the library starts in a host program.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::Builder;

/// Rust's default, which RUST_MIN_STACK replaces.
const USABLE_STACK_BYTES: usize = 2 << 20;

/// Returns a builder of a thread with [`get_thread_stack_bytes`].
pub fn create_thread_builder(name: &str) -> Builder {
    Builder::new().name(name.to_owned()).stack_size(get_thread_stack_bytes())
}

/// Returns the stack size to request. glibc takes the program's thread-local variables out of every thread's stack.
pub fn get_thread_stack_bytes() -> usize {
    // No lock, since a forked child would wait for it forever.
    static STACK_BYTES: AtomicUsize = AtomicUsize::new(0);
    if STACK_BYTES.load(Ordering::Relaxed) == 0 {
        let requested_bytes = std::env::var("RUST_MIN_STACK").ok().and_then(|text| text.parse().ok());
        let usable_bytes = requested_bytes.unwrap_or(0).max(USABLE_STACK_BYTES);
        STACK_BYTES.store(usable_bytes.saturating_add(count_thread_local_bytes()), Ordering::Relaxed);
    }
    STACK_BYTES.load(Ordering::Relaxed)
}

/// Sums the TLS segments of the loaded objects. The static TLS is fixed at the program's start, and is a part of them.
fn count_thread_local_bytes() -> usize {
    unsafe extern "C" fn add_segments(object: *mut libc::dl_phdr_info, _: usize, total: *mut c_void) -> c_int {
        // SAFETY: the loader passes an object with `dlpi_phnum` headers, and `total` is the variable below.
        let (headers, total) = unsafe {
            (std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into()), &mut *total.cast::<usize>())
        };
        let segments = headers.iter().filter(|header| header.p_type == libc::PT_TLS);
        *total += segments.map(|header| (header.p_memsz + header.p_align) as usize).sum::<usize>();
        0
    }
    let mut total = 0_usize;
    // SAFETY: the callback uses `total` only during this call.
    unsafe { libc::dl_iterate_phdr(Some(add_segments), (&raw mut total).cast()) };
    total
}
