//! Fails, delays or blocks `fdatasync` under the directory to which the symbolic link `EPOCHSTORE_FAILED_DEVICE_LINK`,
//! `EPOCHSTORE_SLOW_DEVICE_LINK` or `EPOCHSTORE_HUNG_DEVICE_LINK` points. `EPOCHSTORE_HUNG_READS_LINK` blocks readers.

use core::ffi::{CStr, c_char, c_int, c_void};

use crate::{__close, O_RDONLY, RTLD_NEXT, dlsym, getenv};

const EIO: c_int = 5;
const F_GETFL: c_int = 3;
const O_ACCMODE: c_int = 3;
const O_DIRECT: c_int = if cfg!(target_arch = "aarch64") { 0o200_000 } else { 0o40_000 };
const PATH_BYTES_MAX: usize = 4096;
const DELAY_MICROSECONDS: u32 = 500_000;

type Fdatasync = unsafe extern "C" fn(c_int) -> c_int;

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn fcntl(descriptor: c_int, command: c_int, ...) -> c_int;
    fn readlink(path: *const c_char, buffer: *mut c_char, length: usize) -> isize;
    fn snprintf(buffer: *mut c_char, length: usize, format: *const c_char, ...) -> c_int;
    fn strncmp(left: *const c_char, right: *const c_char, length: usize) -> c_int;
    safe fn usleep(microseconds: u32) -> c_int;
}

fn is_under_link(descriptor: c_int, link_variable: &CStr) -> bool {
    let [mut directory, mut descriptor_link, mut path] = [[0; PATH_BYTES_MAX]; 3];
    // SAFETY: each call gets its buffer's length, and every string that is read without one ends with a null byte.
    unsafe {
        let link = getenv(link_variable.as_ptr());
        let length = if link.is_null() { -1 } else { readlink(link, directory.as_mut_ptr(), PATH_BYTES_MAX) };
        snprintf(descriptor_link.as_mut_ptr(), PATH_BYTES_MAX, c"/proc/self/fd/%d".as_ptr(), descriptor);
        length > 0
            && readlink(descriptor_link.as_ptr(), path.as_mut_ptr(), PATH_BYTES_MAX) > length
            && strncmp(path.as_ptr(), directory.as_ptr(), length as usize) == 0
    }
}

/// Replaces the C library's function.
#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    if is_under_link(descriptor, c"EPOCHSTORE_SLOW_DEVICE_LINK") {
        usleep(DELAY_MICROSECONDS);
    }
    while is_under_link(descriptor, c"EPOCHSTORE_HUNG_DEVICE_LINK") {
        usleep(DELAY_MICROSECONDS);
    }
    // SAFETY: `errno` is thread-local, and the next definition of this symbol is the C library's.
    unsafe {
        if is_under_link(descriptor, c"EPOCHSTORE_FAILED_DEVICE_LINK") {
            *__errno_location() = EIO;
            return -1;
        }
        core::mem::transmute::<*mut c_void, Fdatasync>(dlsym(RTLD_NEXT, c"fdatasync".as_ptr()))(descriptor)
    }
}

/// Replaces the C library's function. Direct reads bypass that library, but their thread closes the file after each batch.
///
/// # Safety
/// The caller must own `descriptor`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn close(descriptor: c_int) -> c_int {
    // SAFETY: `F_GETFL` has no argument.
    let is_direct_reader = unsafe { fcntl(descriptor, F_GETFL) } & (O_ACCMODE | O_DIRECT) == O_RDONLY | O_DIRECT;
    while is_direct_reader && is_under_link(descriptor, c"EPOCHSTORE_HUNG_READS_LINK") {
        usleep(DELAY_MICROSECONDS);
    }
    // SAFETY: this is the C library's alias of `close`, and the caller owns `descriptor`.
    unsafe { __close(descriptor) }
}
