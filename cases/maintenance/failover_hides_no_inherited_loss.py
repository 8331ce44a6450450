"""A commit must not succeed with a lost incremental variable while a new leader compares the servers with its index.

Three of 18 servers return with empty disks before the attempt begins. The leader dies while the commit waits for them. A run whose incremental
variable is intact must commit beside it. Promises: P5, OP21. Kind: failures beyond the redundancy.
"""

import shutil

import numpy

import epochstore
from comparison_support import prolong_comparisons
from support import (
    MIB,
    assert_equal,
    assert_true,
    capture_refusal,
    list_complete_steps,
    make_values,
    run_case,
    wait_until,
)

FAILED_SERVERS = [0, 6, 12]
VALUES = make_values(0, 4 * MIB)


def begin_step(run, step):
    """Step 1 writes the variable, and step 2 inherits it."""
    checkpoint = run.begin_checkpoint(step)
    variable = checkpoint.define("field", VALUES.shape, "u8", incremental=True)
    if step == 1:
        variable[:] = VALUES
    checkpoint.flush()
    return checkpoint


def check_behaviour(pool):
    begin_step(pool.open_run("lost"), 1).commit()
    prolong_comparisons()
    for index in FAILED_SERVERS:
        pool.kill_server(index)
    for index in FAILED_SERVERS:
        shutil.rmtree(pool.list_data_directories()[index])
    pool.start_servers()
    is_listed = lambda text: text in pool.run_command("pool", "list-unreadable", "lost", check=False).stdout
    assert_true(wait_until(lambda: is_listed("step 1"), 60), "the lost checkpoint is not listed")
    runs = {"lost": pool.open_run("lost", timeout=15), "intact": pool.open_run("intact", timeout=120)}
    begin_step(runs["intact"], 1).commit()
    checkpoints = {name: begin_step(run, 2) for name, run in runs.items()}

    leader = [server["led_group_count"] for server in pool.get_status()["servers"]].index(1)
    commits = {"lost": checkpoints["lost"].start_commit()}
    assert_true(wait_until(lambda: is_listed("candidate-step2"), 60), "the commit did not wait with its candidate")
    pool.kill_server(leader)
    commits["intact"] = checkpoints["intact"].start_commit()
    error = capture_refusal(commits["lost"].wait, epochstore.DataUnreadableError)
    assert_true(isinstance(error, epochstore.DataUnreadableError), f"the commit of the lost variable gives {error!r}")
    assert_equal(list_complete_steps(runs["lost"]), [1], "the complete steps of the lost variable")
    commits["intact"].wait()
    with runs["intact"].open_checkpoint(step=2) as checkpoint:
        assert_true(numpy.array_equal(checkpoint["field"][:], VALUES), "the intact variable has wrong values")
    return "only the intact variable committed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=18, cluster_arguments=("--groups", 1))
