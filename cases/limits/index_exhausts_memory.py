"""Scattered puts must be stored within the servers' memory limit or be refused, and every server must keep running.

The limit is an RLIMIT_DATA of 512 MiB per server. Each checkpoint has 4 MiB of data.
Kind: the index grows without admission control until the servers abort.
"""

import resource

import numpy

import epochstore
from support import (
    MIB,
    assert_success,
    assert_true,
    capture_refusal,
    list_complete_steps,
    make_values,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

TIMEOUT_SECONDS = 600
ELEMENT_COUNT = 1 << 19


def limit_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (512 * MIB, 512 * MIB))


def make_indexes(step):
    return numpy.cumsum(numpy.random.default_rng(step).integers(2, 4, ELEMENT_COUNT))


def write_scattered_checkpoint(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        variable = checkpoint.define("field", 4 * ELEMENT_COUNT, "u8", fill_value=0)
        variable[make_indexes(step)] = make_values(step, 8 * ELEMENT_COUNT)


def check_behaviour(pool):
    pool.create_cluster(preexec_fn=limit_memory)
    other_run, run = pool.open_run("other"), pool.open_run(timeout=15)
    write_checkpoint(other_run, 1, 16 * MIB)
    for step in range(1, 31):
        try:
            refusal = capture_refusal(lambda: write_scattered_checkpoint(run, step), epochstore.NoSpaceError)
        finally:
            ended_servers = [index for index in range(pool.server_count) if not pool.is_server_running(index)]
            assert_true(not ended_servers, f"servers {ended_servers} ended after {4 * step} MiB of scattered puts")
        if refusal:
            break
    if 1 in list_complete_steps(run):
        stored = run.open_checkpoint(step=1)["field"][:][make_indexes(1)]
        assert_true(numpy.array_equal(stored, make_values(1, 8 * ELEMENT_COUNT)), "step 1 has wrong values")
    with assert_success("a read of another run"):
        verify_checkpoint(other_run, 1)
    pool.run_command("container", "delete", "run")
    retry_call(lambda: write_checkpoint(other_run, 2, MIB), "a checkpoint after the deletion", timeout_seconds=60)
    return f"all servers run after step {step}; refusal: {refusal}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
