"""Repeating `pool format` must change nothing on servers that store the pool's data.

Each server has two disks, and the first has the pool service's files. The servers start while that disk is not mounted, so
the pool does not serve, and the installation's `pool format` is repeated. Then the disks are mounted again. The control omits the
`pool format`.
Promises: OP3, FM4. Kind: a repeated command during a temporary outage of one disk on every server.
"""

import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint

RUN_SECONDS = 10


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool), range(pool.server_count)
    write_checkpoint(pool.open_run(), 1, 64 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    pool.stop_servers()
    list_path = pool.directory / "servers.txt"
    list_path.write_text("".join(servers.load_configuration(index)["listen"] + "\n" for index in indexes))
    # A file in place of the directory fails it, as a mount point does that the server's user cannot write.
    directories = [servers.list_directories(index)[0] for index in indexes]
    for directory in directories:
        directory.rename(directory.with_name("unmounted"))
        directory.symlink_to(list_path / "missing")
    servers.start_servers(indexes)
    time.sleep(2)
    exit_status = None if IS_CONTROL else pool.run_command("pool", "format", "--timeout", 20, check=False).returncode
    time.sleep(RUN_SECONDS)
    servers.stop_servers()
    for directory in directories:
        directory.unlink()
        directory.with_name("unmounted").rename(directory)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    with assert_success(f"`pool format` has exit status {exit_status}; with every disk mounted again, a read"):
        verify_checkpoint(pool.open_run(timeout=10), 1)
    return f"`pool format` has exit status {exit_status}, and the checkpoint is intact"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, cluster_arguments=("--targets", 2))
