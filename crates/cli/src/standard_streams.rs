//! Keeps a closed stdin or stdout unusable.
//!
//! Before `main`, Rust's runtime opens `/dev/null` for each closed standard descriptor. `put` would take that for an
//! empty input, and `get` would discard its output.

// SAFETY: the function needs no part of Rust's runtime, and cannot unwind.
#[unsafe(link_section = ".init_array")]
#[used]
static INITIALIZER: extern "C" fn() = reserve_closed_descriptors;

/// Reads and writes of an `O_PATH` descriptor fail with `EBADF`. It names a directory, so `/dev/stdin` is unreadable too.
extern "C" fn reserve_closed_descriptors() {
    for descriptor in [libc::STDIN_FILENO, libc::STDOUT_FILENO] {
        // SAFETY: the path ends with NUL, and neither call changes an open descriptor.
        unsafe {
            if libc::fcntl(descriptor, libc::F_GETFD) == -1 {
                // `open` returns the lowest closed descriptor, which is `descriptor`.
                libc::open(c"/".as_ptr(), libc::O_PATH);
            }
        }
    }
}
