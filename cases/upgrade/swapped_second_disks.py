"""A server must refuse another server's data directory, or at least must not destroy its contents.

Each server has two disks. While the pool is stopped, the second disks of three servers are attached to the wrong hosts. The
pool is started and stopped, the disks are returned to their hosts, and the checkpoint is read.
Promise: OP11. Kind: an operator's mistake, with no failure of a server or disk.
"""

import time

from harness.data_directories import rotate_directories
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint

MOVED_INDEXES = [0, 1, 2]
# The sweep deletes only copies below the expiry fence, which trails by up to 75 s.
AGING_SECONDS = 80
RUN_SECONDS = 15


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool), range(pool.server_count)
    write_checkpoint(pool.open_run(), 1, 64 * MIB)
    time.sleep(AGING_SECONDS)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    pool.stop_servers()
    directories = [servers.list_directories(index)[1] for index in MOVED_INDEXES]
    if not IS_CONTROL:
        rotate_directories(directories)
    servers.start_servers(indexes)
    time.sleep(RUN_SECONDS)
    refusing_indexes = servers.list_exited_servers()
    servers.stop_servers()
    if not IS_CONTROL:
        rotate_directories(directories[::-1])
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    label = f"servers {refusing_indexes} refused their directories; with every disk back on its host, a read"
    with assert_success(label):
        verify_checkpoint(pool.open_run(timeout=10), 1)
    return f"servers {refusing_indexes} refused their directories, and the checkpoint is intact"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, cluster_arguments=("--targets", 2))
