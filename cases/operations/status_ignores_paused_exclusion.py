"""While `status` says that the pool tolerates more server failures, that many failures must not stop its writes.

Three of eight servers fail one after another, and rebuild finishes each time. Automatic exclusion is then paused.

Promises: OP18 (`status` shows the tolerated server failures), and the rule of docs/operations/operations.md that a server may be
stopped if `status` says `tolerates 2 more server failures`.
Kind: up to five crashes, each while `status` tolerates it. CASE_CONTROL=1 excludes the first three servers.
"""

import time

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
    run = pool.open_run(timeout=15)
    write_checkpoint(run, 1, MIB)
    for index in range(3):
        pool.kill_server(index)
        assert_true(wait_until(lambda: index in pool.get_status()["down_servers"], 30), "a server is not marked down")
        pool.run_command("wait", "--timeout", 60)
    if IS_CONTROL:
        pool.run_command("pool", "exclude", 0, 1, 2)
    time.sleep(3)
    status = pool.get_status()
    description = f"tolerated_failure_count={status['tolerated_failure_count']} and problems={status['problems']}"
    assert_true(status["tolerated_failure_count"] > 0 or not IS_CONTROL, f"without a pause, status has {description}")
    for index in range(3, 3 + status["tolerated_failure_count"]):
        pool.kill_server(index)
    with assert_success(f"after status had {description}, that many servers failed, and a checkpoint"):
        write_checkpoint(run, 2, MIB)
        verify_checkpoint(run, 1)
    return f"status had {description}, and the pool survived that many failures"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
