"""Retention must not delete the last readable checkpoint for a newer one that the pool knows to be unreadable.

Step 1 is written while three of 18 servers are down, and step 2 after their return. The three then fail again, which
loses only step 2. A reader has kept step 1 from retention. A beginning and `set_retention` must keep it too, until a
readable checkpoint supersedes it. In the control the servers do not fail again, and the beginning deletes step 1.
Promises: B5, B3. Kind: failures beyond the redundancy.
"""

from support import (
    IS_CONTROL,
    MIB,
    assert_equal,
    assert_true,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

# No group has two of its index replicas on these.
FAILED_SERVERS = [0, 6, 12]


def kill_servers(pool):
    for index in FAILED_SERVERS:
        pool.kill_server(index)
    assert_true(wait_until(lambda: pool.get_status()["servers_down"] == 3, 60), "the servers are not marked down")


def list_steps(run):
    return [checkpoint.step for checkpoint in run.list_checkpoints() if checkpoint.is_complete]


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(1)
    kill_servers(pool)
    write_checkpoint(run, 1, 4 * MIB)
    pool.start_servers()
    assert_true(wait_until(lambda: pool.get_status()["servers_down"] == 0, 60), "the servers have not returned")
    with run.open_checkpoint(1):
        write_checkpoint(run, 2, 4 * MIB)
    if not IS_CONTROL:
        kill_servers(pool)
        listing = pool.run_command("pool", "list-unreadable", check=False).stdout
        assert_true("step 2" in listing and "step 1" not in listing, f"unexpected unreadable items: {listing}")
    expected_steps = [2] if IS_CONTROL else [1, 2]
    run.begin_checkpoint(3).abort()
    assert_equal(list_steps(run), expected_steps, "the checkpoints after a beginning")
    run.set_retention(1)
    assert_equal(list_steps(run), expected_steps, "the checkpoints after `set_retention`")
    verify_checkpoint(run, expected_steps[0])
    write_checkpoint(run, 3, 4 * MIB)
    assert_equal(list_steps(run), [3], "the checkpoints after the next commit")
    return f"retention has kept steps {expected_steps} until the next commit"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=18)
