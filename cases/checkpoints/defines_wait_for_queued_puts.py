"""A loop that defines and puts each variable must return before the link has carried its bytes, if they fit the put buffer.

Promises: CK6; docs/use/c-and-fortran.md: a put returns after its copy, so the job can compute before it commits.
Kind: plain use. Each define of the process that began the attempt waits for a durable write, which queues behind the
fragments of earlier puts. The loop therefore advances at the link's rate, and the put buffer stays nearly empty.
The control defines all variables with one call.
"""

import time

import numpy

from support import IS_CONTROL, assert_true, run_case, run_process

LINK_BITS_PER_SECOND = 100_000_000
NAMES = [f"field_{index}" for index in range(25)]
ELEMENT_COUNT = 1 << 20


def check_behaviour(pool):
    values = numpy.random.default_rng(1).integers(0, 1 << 32, (len(NAMES), ELEMENT_COUNT), dtype="u4")
    run = pool.open_run()
    rate_arguments = ["rate", LINK_BITS_PER_SECOND, "burst", "256kb", "limit", "64mb"]
    run_process("tc", "qdisc", "add", "dev", "lo", "root", "tbf", *rate_arguments, check=True)
    with run.begin_checkpoint(step=1) as checkpoint:
        start_time = time.monotonic()
        if IS_CONTROL:
            checkpoint.define_many(NAMES, shape=(ELEMENT_COUNT,), dtype="u4")
        for name, field in zip(NAMES, values):
            if not IS_CONTROL:
                checkpoint.define(name, shape=(ELEMENT_COUNT,), dtype="u4")
            checkpoint[name][:] = field
        loop_seconds = time.monotonic() - start_time
    total_seconds = time.monotonic() - start_time
    detail = f"defines and puts blocked for {loop_seconds:.1f} s of a checkpoint of {total_seconds:.1f} s"
    assert_true(loop_seconds < total_seconds / 4, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
