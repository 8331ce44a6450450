# `put` took a closed stdin for an empty input

**Found by** a model, in a test.

**Symptom.** `epochstore put run/array - <&-` emptied the array and exited with 0. `get` with `>&-` also exited with 0.

**Cause.** Before `main`, Rust's runtime opens `/dev/null` for each closed standard descriptor.

**Fix.** An earlier initializer opens `/` read-only for a closed stdin or stdout. Both commands then fail, as `cat` does.

**A regression,** found in a further test. The first fix used `O_PATH`, which the runtime's `poll` reports as closed. So
`/dev/null` became descriptor 3, and `put run/array /dev/fd/3 <&-` emptied the array.

**Rejected.** Refusing a stdin that is `/dev/null` in read-write mode: Python's `subprocess.DEVNULL` is the same.

**Cost and limits.** Two system calls per start. The text output of other commands to such a stdout is still discarded.

**Test.** The case `closed_stdin_empties_array`.
