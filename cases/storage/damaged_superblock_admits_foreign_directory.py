"""A server must refuse another server's whole directory, also if its superblock is damaged.

Two stopped servers' only directories are swapped, and one of them has a zeroed superblock. The control has no damage.
Promise: OP11. Kind: a configuration error and one damaged file.
"""

import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_equal, run_case, write_checkpoint


def check_behaviour(pool):
    servers = ServerProcesses(pool)
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    pool.stop_servers()
    first, second = pool.list_data_directories()[:2]
    temporary_directory = first.rename(first.with_name("detached"))
    second.rename(first)
    temporary_directory.rename(second)
    if not IS_CONTROL:
        (first / "superblock").write_bytes(bytes((first / "superblock").stat().st_size))
    servers.start_servers(range(pool.server_count))
    time.sleep(10)
    assert_equal(servers.list_exited_servers(), [0, 1], "the servers that have refused their directory")
    return "both servers refuse their directory"


if __name__ == "__main__":
    run_case(check_behaviour)
