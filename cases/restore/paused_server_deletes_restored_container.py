"""A server that was paused during a restore from a backup must not delete a container of the restored pool.

A container is deleted by mistake, so the operator restores the servers' directories. A server that was added after the backup is paused
at that time. The restored pool gets a rolling restart and acknowledges another checkpoint. The server then resumes. The control kills it.
Promises: B1, FM1, FM8. Kind: one paused server and a restore.
"""

import shutil
import signal
import time

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint

SNAPSHOT_COUNT = 80


def check_behaviour(pool):
    indexes, paused_index = range(pool.server_count), pool.server_count
    write_checkpoint(pool.open_run(), 1, MIB)
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    pool.start_servers()
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 1)
    for index in range(SNAPSHOT_COUNT):
        pool.run_command("snapshot", "create", "run", f"snapshot-{index}")
    pool.run_command("container", "delete", "run")
    time.sleep(1)
    pool.signal_server(paused_index, signal.SIGSTOP)
    for index in indexes:
        pool.signal_server(index, signal.SIGSTOP)
    for index in indexes:
        pool.kill_server(index)

    for directory in pool.list_data_directories():
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    for index in indexes:
        pool.run_command("wait", "--all-up", "--timeout", 90)
        servers.stop_servers([index])
        servers.start_servers([index])
    write_checkpoint(pool.open_run(), 2, MIB)
    pool.signal_server(paused_index, signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    time.sleep(10)

    servers.stop_servers()
    servers.start_servers(indexes)
    pool.run_command("wait", "--timeout", 60, check=False)
    with assert_success(
        "after a restart without the resumed server, a read of the checkpoint written after the restore"
    ):
        verify_checkpoint(epochstore.connect().container("run"), 2)
    return "the checkpoint is intact"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
