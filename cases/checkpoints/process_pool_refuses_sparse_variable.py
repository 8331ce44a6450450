"""A process pool that has run all its tasks must commit a sparse variable, with the documented writer count.

The count is 1, because one process runs both tasks, each in its own block. Step 1 writes all of a variable with a fill
value, and step 2 half of it.
Promises: CK1 (a complete attempt commits), CK2, CK10 (only variables without a fill value are compared).
Fault: none. The control runs each task in its own process.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from support import IS_CONTROL, assert_equal, assert_success, run_case


def write_row(variable, row, column_count):
    with variable.checkpoint:
        variable[row, :column_count] = 1


def check_behaviour(pool):
    run, context = pool.open_run(), multiprocessing.get_context("spawn")
    writer_count = 3 if IS_CONTROL else 1
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1 if IS_CONTROL else None) as executor:
        for step, column_count in [(1, 2), (2, 1)]:
            with assert_success(f"step {step}"), run.begin_checkpoint(step, writer_count=writer_count) as checkpoint:
                variable = checkpoint.define("ice", (2, 2), "i8", fill_value=-1)
                for row in range(2):
                    executor.submit(write_row, variable, row, column_count).result()
    with run.open_checkpoint() as reader:
        assert_equal(reader["ice"][:].tolist(), [[1, -1]] * 2, "the values of step 2")
    return "both steps committed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
