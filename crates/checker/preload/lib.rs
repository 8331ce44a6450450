//! A library for `LD_PRELOAD` that offsets a process's wall clock, or fails a device. The build script compiles it.
//!
//! The file that `EPOCHSTORE_CLOCK_OFFSET_FILE` names has the offset in seconds, as a native `i64`.

#![no_std]

mod failed_device;

use core::ffi::{c_char, c_int, c_void};
use core::sync::atomic::{AtomicPtr, Ordering};

const CLOCK_REALTIME: c_int = 0;
const O_RDONLY: c_int = 0;
const RTLD_NEXT: isize = -1;

#[repr(C)]
pub struct Timespec {
    seconds: i64,
    nanoseconds: i64,
}

type ClockGettime = unsafe extern "C" fn(c_int, *mut Timespec) -> c_int;

static ORIGINAL: AtomicPtr<c_void> = AtomicPtr::new(core::ptr::null_mut());

#[link(name = "c")]
#[link(name = "dl")]
unsafe extern "C" {
    safe fn abort() -> !;
    fn __close(descriptor: c_int) -> c_int;
    fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
    fn getenv(name: *const c_char) -> *const c_char;
    fn open(path: *const c_char, flags: c_int, ...) -> c_int;
    fn read(descriptor: c_int, buffer: *mut c_void, length: usize) -> isize;
}

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo<'_>) -> ! {
    abort()
}

fn read_offset_seconds() -> i64 {
    let mut offset_seconds = 0_i64;
    // SAFETY: both strings end with a null byte, and `read` writes at most the size of `offset_seconds`.
    unsafe {
        let path = getenv(c"EPOCHSTORE_CLOCK_OFFSET_FILE".as_ptr());
        let descriptor = if path.is_null() { -1 } else { open(path, O_RDONLY) };
        if descriptor >= 0 {
            read(descriptor, (&raw mut offset_seconds).cast(), size_of::<i64>());
            __close(descriptor);
        }
    }
    offset_seconds
}

/// Replaces the C library's function. The wall clock never reads before 1970.
///
/// # Safety
/// `time` must be valid for writes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    // SAFETY: the next definition of this symbol is the C library's, which has this signature.
    unsafe {
        if ORIGINAL.load(Ordering::Relaxed).is_null() {
            ORIGINAL.store(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()), Ordering::Relaxed);
        }
        let status = core::mem::transmute::<*mut c_void, ClockGettime>(ORIGINAL.load(Ordering::Relaxed))(clock, time);
        if status == 0 && clock == CLOCK_REALTIME {
            (*time).seconds = (*time).seconds.saturating_add(read_offset_seconds()).max(0);
        }
        status
    }
}
