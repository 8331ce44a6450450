"""Removing servers by the documented steps (drain, wait, exclude, stop) must leave the pool service a quorum.

The servers are voters, each is drained by its own command, and the pool holds one small checkpoint, so `wait` has no fragments
to await. A refused exclusion is repeated. The control pauses for 5 s before it stops the servers.
Promises: OP7, OP8, OP13. Kind: plain use from a script.
"""

import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, describe_process, run_case, wait_until, write_checkpoint

ROUND_COUNT = 4


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1)
    for _ in range(ROUND_COUNT):
        time.sleep(3)
        voters = servers.get_status()["service_voters"]
        for voter in voters:
            pool.run_command("pool", "drain", voter)
        pool.run_command("wait", "--timeout", 60)
        is_excluded = wait_until(lambda: pool.run_command("pool", "exclude", *voters, check=False).returncode == 0, 30)
        assert_true(is_excluded, f"the drained servers {voters} cannot be excluded")
        if IS_CONTROL:
            time.sleep(5)
        servers.stop_servers(voters)
        result = pool.run_command("wait", "--all-up", "--timeout", 30, check=False)
        label = f"after servers {voters} were drained, awaited, excluded and stopped"
        assert_true(result.returncode == 0, f"{label}, `wait` has {describe_process(result)}")
        pool.run_command("checkpoint", "coverage", "run")
        servers.start_servers(voters)
        pool.run_command("pool", "reintegrate", *voters)
        pool.run_command("wait", "--all-up", "--timeout", 60)
    return f"the pool served after each of {ROUND_COUNT} removals of all voters"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10)
