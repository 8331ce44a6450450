"""While automatic exclusion is paused, `pool exclude` of dead servers must be able to make the pool serve again.

Two of twelve servers were retired earlier. Three more fail one after another, and are rebuilt. A fourth then fails, and
is not marked down. No stripe or index has lost more than one server.

Promises: OP8 (an exclusion is refused only if a stripe or index would have over two losses; "any number of drained or
rebuilt servers can be excluded"). Kind: four crashes, each after a complete rebuild. CASE_CONTROL=1 retires no server.
"""

from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 0)
    run = pool.open_run(timeout=10)
    write_checkpoint(run, 1, MIB)
    if not IS_CONTROL:
        pool.run_command("pool", "drain", 10, 11)
        pool.run_command("wait", "--timeout", 60)
        pool.run_command("pool", "exclude", 10, 11)
        for index in (10, 11):
            pool.kill_server(index)
    for index in range(3):
        pool.kill_server(index)
        assert_true(wait_until(lambda: index in pool.get_status()["down_servers"], 30), "a server is not marked down")
        pool.run_command("wait", "--timeout", 60)
    pool.kill_server(3)
    wait_until(lambda: pool.get_status()["unserved_group_count"] > 0, 10)

    errors = []
    for servers in ([3], [0, 1, 2], [0], [1], [2], [3]):
        result = pool.run_command("pool", "exclude", *servers, check=False)
        errors += [result.stderr.strip()] if result.returncode else []
    with assert_success(f"{len(errors)} of 6 exclusions were refused ({errors[-2:-1]}), and a checkpoint"):
        write_checkpoint(run, 2, MIB)
        verify_checkpoint(run, 1)
    return f"the pool serves again; {len(errors)} of 6 exclusions were refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
