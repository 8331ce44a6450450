"""A pool must start if three voters have old copies of their disks, and the other nine servers have every change.

CASE_CONTROL=1 gives only two voters old copies.
Kind: beyond two failures.
"""

import shutil

from harness.servers import ServerProcesses
from support import IS_CONTROL, LocalPool, assert_true, run_case, run_process, write_checkpoint


def check_behaviour(pool: LocalPool) -> str:
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    write_checkpoint(pool.open_run(), 1)
    old_indexes = servers.get_status()["service_voters"][: 2 if IS_CONTROL else 3]
    servers.stop_servers()
    for index in old_indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"old-{index}", check=True)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up")
    write_checkpoint(pool.open_run(), 2)
    servers.stop_servers()
    for index in old_indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"old-{index}", servers.list_directories(index)[0])
    servers.start_servers(indexes)

    def is_refused() -> bool:
        return any("most servers have copies" in servers.read_log(index) for index in old_indexes)

    # The warning can also appear while the other servers start.
    for attempt_index in range(20):
        if pool.run_command("wait", "--timeout", 4, check=False).returncode == 0:
            return "the pool starts"
        assert_true(attempt_index == 0 or not is_refused(), "the voters report an incomplete restore")
    raise TimeoutError("the pool does not start")


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12, cluster_arguments=("--groups", 2))
