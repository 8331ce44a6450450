"""A worker process that has closed must count in `writer_count`, also if its first copy has only opened a variable.

One process runs two tasks for a sparse variable, and `writer_count=2` counts processes. The first task has no data.
Promise: CK1 (a complete attempt commits). Kind: plain use. The control runs the tasks in the other order.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from support import IS_CONTROL, assert_equal, assert_success, run_case


def write_points(checkpoint, indexes):
    variable = checkpoint["ice"]
    for index in indexes:
        variable[index] = 7
        checkpoint.close()


def check_behaviour(pool):
    run = pool.open_run()
    with (
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor,
        assert_success("the commit"),
        run.begin_checkpoint(1, writer_count=2) as checkpoint,
    ):
        checkpoint.define("ice", 2, "i8", fill_value=-1)
        for indexes in ([1], []) if IS_CONTROL else ([], [1]):
            executor.submit(write_points, checkpoint, indexes).result()
    assert_equal(run.open_checkpoint()["ice"][:].tolist(), [-1, 7], "the values")
    return "the complete attempt commits"


if __name__ == "__main__":
    run_case(check_behaviour)
