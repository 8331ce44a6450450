# The C and Fortran bindings

The aim was a port in about ten calls, with no logic outside `crates/dataset`. These options were decided by argument;
only the chosen ones were built. `block-checkpoints.md` has the measurements.

| question | chosen | rejected, and why |
|---|---|---|
| Handles | Integers in a table, never reused. | Pointers: a closed or mistyped one is undefined behaviour, and Fortran needs `c_ptr`. |
| Variables | Addressed by name, cached in the checkpoint. | Handles of their own: one more thing to store and close per variable and step. |
| Data types | Texts such as `"float64"`, checked at every put and get. | An enumeration: `S8` and `U8` need a second parameter. No check: a `float` buffer of twice the length passes the size check. |
| `fork` | Every call in the child fails, decided from the process id without a lock. | Reconnecting in the child: a thread that no longer exists may hold the table's lock or a runtime's. |
| Header | Generated by cbindgen in a test, and committed. | Generated in `build.rs`: every build would pay for cbindgen. |
| Fortran generics | Assumed-rank arguments, and one template included once per type, each in its own module. Generic interfaces of one name merge on `use`. | A procedure per type and rank: 9 types times 9 ranks. Token pasting: gfortran's preprocessor has no `##`. |
| Fortran sections | `contiguous` arguments, so the compiler copies; `memory_start` avoids that copy. | A C shim on `ISO_Fortran_binding.h`: no copy, but the header belongs to one compiler. |
| Fortran zero-copy | A `pointer, intent(in)` argument, which needs a target. | An ordinary argument: the compiler may pass a temporary that is freed before the flush. |
| MPI helper | One C file, with a Fortran wrapper around it. | A second implementation in Fortran. |

The restart test kills a rank with a preloaded `epochstore_flush`, so that the examples contain no fault injection and the
rank dies with a put queued.
