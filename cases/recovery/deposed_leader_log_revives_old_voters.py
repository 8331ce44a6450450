"""Two voters with old disks and a deposed leader must not start a pool service while running servers have a newer map.

A leader stops with uncommitted entries and is replaced. After a full stop, two voters return with disks from before that, and the
three current voters start 20 s after all others. Two servers with the newest map run from the start. In the control the deposed
leader has no uncommitted entries, and the pool waits.
Promises: FM2, OP5, OP13, FM8. Kind: a crash of all voters, then a full stop, two old disks and a late start.
"""

import shutil
import time

import epochstore
from harness.servers import ServerProcesses
from recovery_support import depose_leader, describe_exits, get_pool_directory
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), set(range(pool.server_count))
    write_checkpoint(pool.open_run(), 1, MIB)
    time.sleep(4)
    for index in indexes:
        shutil.copytree(get_pool_directory(servers, index), f"backup-{index}")
    leader, followers = depose_leader(servers, has_uncommitted_entries=not IS_CONTROL)
    write_checkpoint(pool.open_run("second"), 2, MIB)
    time.sleep(4)
    late_indexes = set(servers.get_status()["service_voters"]) - set(followers[:2])
    servers.stop_servers()
    for index in followers[:2]:
        shutil.rmtree(get_pool_directory(servers, index))
        shutil.copytree(f"backup-{index}", get_pool_directory(servers, index))
    servers.start_servers(indexes - late_indexes)
    time.sleep(20)
    servers.start_servers(late_indexes)
    has_settled = pool.run_command("wait", "--all-up", "--timeout", 40, check=False).returncode == 0
    assert_true(has_settled, f"the pool does not recover within 40 s after the last start; {describe_exits(servers)}")
    with assert_success("the read of the second checkpoint"):
        verify_checkpoint(epochstore.connect().container("second"), 2)
    return "the pool waited for the current voters"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
