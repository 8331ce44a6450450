"""A variable's `with` block that one thread enters and the owner's thread leaves must not end the attempt.

A generator writes levels inside `with variable.checkpoint`. A thread pool advances it once, and the owner finishes it.
Promises: PY1 (commits on exit), PY3 (threads can share handles). Fault: none. The control uses only the owner's thread.
"""

from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, assert_equal, assert_success, run_case


def write_levels(variable):
    with variable.checkpoint:
        for level in range(4):
            variable[level] = level + 1
            yield level


def check_behaviour(pool):
    run = pool.open_run()
    with assert_success("step 1"), run.begin_checkpoint(1) as checkpoint, ThreadPoolExecutor(1) as executor:
        levels = write_levels(checkpoint.define("field", 4, "i8"))
        if not IS_CONTROL:
            executor.submit(next, levels).result()
        list(levels)
        checkpoint.attrs["level_count"] = 4
    with run.open_checkpoint() as reader:
        assert_equal(reader["field"][:].tolist(), [1, 2, 3, 4], "the committed values")
    return "the owner's block committed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
