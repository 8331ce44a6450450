"""A server that still runs from an earlier format of the pool must not replace the catalog of the new pool.

A trial pool has six servers, and has created and deleted containers. One server is paused. The other five are erased and formatted again
with the same key, as the changelog allows. The new pool stores a checkpoint and gets a rolling restart, and the paused server then
resumes. The control kills that server instead of resuming it.
Promises: B1, FM1, FM8. Kind: one paused server and a second format.
"""

import shutil
import signal
import time
from pathlib import Path

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint

TRIAL_CONTAINER_COUNT = 40


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    *indexes, leftover_index = range(pool.server_count)
    for _ in range(TRIAL_CONTAINER_COUNT):
        pool.run_command("container", "create", "trial")
        pool.run_command("container", "delete", "trial")
    time.sleep(1)
    servers.processes[leftover_index].send_signal(signal.SIGSTOP)
    servers.stop_servers(indexes)
    for index in indexes:
        shutil.rmtree(servers.list_directories(index)[0])
    servers.start_servers(indexes)
    Path("servers.txt").write_text("".join(f"{servers.load_configuration(index)['listen']}@\n" for index in indexes))
    pool.run_command("pool", "format", "--servers-file", "servers.txt", "--groups", 8)
    write_checkpoint(pool.open_run("production"), 1, 16 * MIB)
    for index in indexes:
        servers.stop_servers([index])
        servers.start_servers([index])
        pool.run_command("wait", "--all-up", "--timeout", 30, check=False)
    servers.processes[leftover_index].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    time.sleep(10)
    servers.stop_servers()
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 30, check=False)
    with assert_success("after the leftover server is stopped and the pool is restarted, a read of the checkpoint"):
        verify_checkpoint(epochstore.connect().container("production"), 1)
    return "the checkpoint is intact"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
