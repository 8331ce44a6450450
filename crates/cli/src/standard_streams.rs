//! Keeps a closed stdin or stdout unusable.
//!
//! Before `main`, Rust's runtime opens `/dev/null` for each closed standard descriptor. `put` would take that for an
//! empty input, and `get` would discard its output.

// SAFETY: the function needs no part of Rust's runtime, and cannot unwind.
#[unsafe(link_section = ".init_array")]
#[used]
static INITIALIZER: extern "C" fn() = reserve_closed_descriptors;

/// Reads and writes of a directory fail, also through `/dev/stdin`. The runtime's `poll` would report an `O_PATH`
/// descriptor as closed, and `/dev/null` would become descriptor 3.
extern "C" fn reserve_closed_descriptors() {
    for descriptor in [libc::STDIN_FILENO, libc::STDOUT_FILENO] {
        // SAFETY: the path ends with NUL, and neither call changes an open descriptor.
        unsafe {
            if libc::fcntl(descriptor, libc::F_GETFD) == -1 {
                // `open` returns the lowest closed descriptor, which is `descriptor`.
                libc::open(c"/".as_ptr(), libc::O_RDONLY);
            }
        }
    }
}
