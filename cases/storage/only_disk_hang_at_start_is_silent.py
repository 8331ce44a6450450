"""A server whose only disk hangs at its start must exit or name the directory, as it does after 30 s for one disk of two.

Promises: OP9 (a disk that hangs for 30 s at a start has failed, and a server exits with its last disk). Kind: one hung disk.
The control gives the server a second, working disk.
"""

from harness.block_devices import MODE_HANG, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case, wait_until, write_checkpoint

REPORT_SECONDS_MAX = 80


def check_behaviour(pool):
    pool.create_cluster()
    write_checkpoint(pool.open_run(), 1, 4 * MIB)
    pool.stop_servers()
    servers, disk = ServerProcesses(pool), FaultyDisk("disk")
    directory = move_target(pool, 0, 0, disk.mount_point)
    if IS_CONTROL:
        servers.update_configuration(0, directories=[directory, "second"])
    log_length = len(servers.read_log(0))
    disk.set_faults(write_mode=MODE_HANG, read_mode=MODE_HANG)
    servers.start_servers(range(pool.server_count))
    try:
        is_reported = wait_until(
            lambda: str(directory) in servers.read_log(0)[log_length:] or servers.list_exited_servers(),
            REPORT_SECONDS_MAX,
        )
        log = servers.read_log(0)[log_length:]
    finally:
        disk.clear_faults()
        servers.stop_servers()
    assert_true(is_reported, f"after {REPORT_SECONDS_MAX} s the server still runs, and its log is {log!r}")
    return f"the server logs {log[:300]!r}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=5, creates_cluster=False)
