# `put` took a closed stdin for an empty input

**Found by** a model, as a tester.

**Symptom.** `epochstore put run/array - <&-` emptied the array and exited with 0. `get` with `>&-` also exited with 0.

**Cause.** Before `main`, Rust's runtime opens `/dev/null` for each closed standard descriptor.

**Fix.** An earlier initializer opens `/` with `O_PATH` for a closed stdin or stdout. Both commands then fail with `EBADF`, as `cat` does.

**Rejected.** Refusing a stdin that is `/dev/null` in read-write mode: Python's `subprocess.DEVNULL` is the same.

**Cost and limits.** Two system calls per start. The text output of other commands to such a stdout is still discarded.

**Test.** The case `closed_stdin_empties_array`.
