"""A pool of 20 that was stopped cleanly, one server after another, must start although one server does not boot.

After five servers, automatic exclusion pauses, so stopped voters are no longer replaced. One catalog change, here the deletion
of a snapshot, then marks two of them as lagging, and the next start needs each of the other three.
The control makes no change during the stop. Promises: OP5, FM1. Kind: an ordinary shutdown, and one failed server.
"""

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case, verify_checkpoint, wait_until, write_checkpoint

VOTER_COUNT = 5


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    run = pool.open_run()
    write_checkpoint(run, 1, 8 * MIB)
    run.create_snapshot("temporary")
    for index in range(pool.server_count // 4):
        servers.stop_servers([index])

        def is_server_replaced(index=index):
            status = pool.get_status()
            # The status omits a stopped voter before it has been replaced.
            voters = status["service_voters"]
            return index in status["down_servers"] and index not in voters and len(voters) == VOTER_COUNT

        assert_true(wait_until(is_server_replaced, 30), f"server {index} was not marked down and replaced")
    voters = sorted(pool.get_status()["service_voters"])
    for index in range(pool.server_count // 4, pool.server_count):
        servers.stop_servers([index])
        if index == voters[1] and not IS_CONTROL:
            run.delete_snapshot("temporary")
    servers.start_servers(index for index in range(pool.server_count) if index != voters[-1])
    result = pool.run_command("wait", "--timeout", 60, check=False)
    cause = servers.read_log(voters[-2]).rpartition("cause=")[2].partition("\n")[0]
    assert_true(result.returncode == 0, f"19 of 20 servers with current disks do not serve: cause={cause}")
    verify_checkpoint(pool.open_run(), 1)
    return "19 of 20 servers serve"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, cluster_arguments=("--groups", 20))
