"""`pool list-unreadable` names exactly the checkpoints, files and arrays that lack fragments, also for a team's credential.

Three of 18 servers die, so every stripe of full width is lost. Later checkpoints commit beside the lost ones, and a commit whose
servers return within its timeout succeeds. Promises: P5, I9. Kind: failures beyond the redundancy.
"""

import re

import fsspec

from support import (
    MIB,
    assert_equal,
    assert_true,
    is_command_refusal,
    make_values,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

# No group has two of its index replicas on these.
FAILED_SERVERS = [0, 6, 12]


def list_unreadable(pool, *arguments):
    """Return the states in which each (container, kind, name) is unreadable, without the ids."""
    result = pool.run_command("pool", "list-unreadable", *arguments, check=False)
    lines = [re.sub(r"(, )?id \d+|-[0-9a-f]{16}", "#", line) for line in result.stdout.splitlines()[1:]]
    assert_true(is_command_refusal(result) if lines else result.returncode == 0, f"unexpected result {result}")
    return {tuple(row[:3]): row[3] for row in (re.split(r"  +", line) for line in lines)}


def check_behaviour(pool):
    run, data = pool.open_run(), make_values(0, 4 * MIB).tobytes()
    write_checkpoint(run, 1, 4 * MIB)
    arrays = {name: run.open_array(name, create=True) for name in ("lost", "overwritten")}
    for array in arrays.values():
        array.write(0, data)
    with fsspec.open("epochstore://run/output/history.nc", "wb") as file:
        file.write(data)
    run.create_snapshot("backup")
    other_run, values = pool.open_run("other", timeout=120), make_values(1, 4 * MIB)
    checkpoint = other_run.begin_checkpoint(1)
    checkpoint.define("field", values.shape, "u8")[:] = values
    checkpoint.flush()
    credential_path = pool.create_credential("run", "--read-only")
    assert_equal(list_unreadable(pool), {}, "the items in a healthy pool")

    for index in FAILED_SERVERS:
        pool.kill_server(index)
    assert_true(wait_until(lambda: pool.get_status()["servers_down"] == 3, 60), "the servers are not marked down")
    arrays["overwritten"].write(0, data)
    write_checkpoint(run, 2, 4 * MIB)
    verify_checkpoint(run, 2)
    expected = {
        ("run", "array", "lost"): "backup, (latest)",
        ("run", "array", "overwritten"): "backup",
        ("run", "checkpoint", "step 1#"): "checkpoint-step1#",
        ("run", "file", "/output/history.nc"): "backup, (latest)",
    }
    assert_equal(list_unreadable(pool, "run", "--pool", credential_path), expected, "the items of one container")
    assert_equal(list_unreadable(pool), expected | {("other", "attempt", "#"): "(latest)"}, "the items of the pool")

    commit = checkpoint.start_commit()
    is_waiting = lambda: list_unreadable(pool, "other") == {("other", "checkpoint", "step 1#"): "candidate-step1#"}
    assert_true(wait_until(is_waiting, 60), "the commit did not wait with its candidate")
    pool.start_servers()
    commit.wait()
    verify_checkpoint(other_run, 1)
    assert_equal(list_unreadable(pool), {}, "the items after the servers' return")
    return f"{len(expected) + 1} items were named"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=18)
