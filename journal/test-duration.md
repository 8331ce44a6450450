# The duration of CI

## Problem

A cold run took 1,375 s on 32 cores, of which two steps with fault injection took about 6 minutes. The run had six builds in
sequence. Cargo unifies features only among the selected packages, and `cargo tree` showed that the selections differ in the
features of `rustix` or `tokio`. So each compiled most of the workspace again, and ended with a few crates on an idle host.

## Changes

| change | reason |
|---|---|
| All Rust tests use one build, with `fault-injection` | The bugs are inactive unless a test selects one. The Python, MPI-IO, C and Fortran suites test the default features. |
| No second run of the tests of `group` and `storage` | No test depends on the feature there, and the workspace run already enabled the same code. |
| The four remaining builds and the installs run side by side | Each has its own target directory, because Cargo locks one. |
| The four suites run side by side, and the Rust tests get half of the cores | Most tests wait for timers. A host with up to 6 cores runs everything in sequence. |
| The longest tests start first | In unoptimized builds on a loaded host, the model-based tests and one of a deliberate bug took 110 to 180 s each. |
| No examples and no incremental state | Clippy still checks the examples. |

No change was timed alone. A crate that depends on the union of all features would let the builds share more, but it would put
Tokio's `test-util` into the product.

## Result

On 32 loaded cores, the builds of a fresh clone took 426 s, with the tools installed already. In three later runs the suites took
155 to 225 s. No single run was both cold and complete.

With the Rust tests in six parts on 2 cores each, 832 of 833 passed. `check_detects_a_skipped_sync` failed: the check reported no
violation after 11 kills of all servers with that deliberate bug. The cause is not established, and the test is unchanged.
