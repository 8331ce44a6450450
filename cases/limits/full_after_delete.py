"""After one-element extents fill a pool, deleting their container must make room for a 1 MiB checkpoint within 60 s.

The pattern is that of E3SM's F case: float32 variables of 72 x 866, with the columns distributed over 16 ranks.
Kind: space is not reclaimed in a full pool.
"""

import itertools

import numpy

import epochstore
from support import (
    MIB,
    assert_true,
    capture_refusal,
    describe_error,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

TIMEOUT_SECONDS = 600


def fill_pool(run):
    generator = numpy.random.default_rng(1)
    for step in itertools.count():
        with run.begin_checkpoint(step) as checkpoint:
            variables = [checkpoint.define(f"v{index}", (72, 866), "f4") for index in range(63)]
            for rank in range(16):
                starts = numpy.array([(level, column) for level in range(72) for column in range(rank, 866, 16)])
                for variable in variables:
                    variable.put_many(starts, numpy.ones_like(starts), generator.random(len(starts), "f4"))


def check_behaviour(pool):
    other_run = pool.open_run("other")
    refusal = capture_refusal(lambda: fill_pool(pool.open_run()), epochstore.NoSpaceError)
    assert_true(isinstance(refusal, epochstore.NoSpaceError), f"expected NoSpaceError, got {describe_error(refusal)}")
    pool.run_command("container", "delete", "run")
    retry_call(lambda: write_checkpoint(other_run, 1, MIB), "a 1 MiB checkpoint after the deletion", timeout_seconds=60)
    verify_checkpoint(other_run, 1)
    return "a 1 MiB checkpoint commits after the deletion"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=["--capacity", "64MiB"])
