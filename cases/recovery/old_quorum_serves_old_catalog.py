"""A pool must not answer without an acknowledged container, also if every server that starts has the same old state.

Two servers are down when the container is created. Two others get disks from before that failure, and the fifth does not start.
The control starts the fifth too.
Promise: FM11 (beyond the redundancy a call fails loudly). Kind: beyond the failure model, two old disks and one missing server.
"""

from harness.data_directories import restore_disk, save_disk
from harness.process_faults import kill_servers
from harness.servers import start_server
from replica_support import assert_container_never_missing
from support import IS_CONTROL, run_case


def check_behaviour(pool):
    pool.stop_servers()
    for index in (0, 1):
        save_disk(pool, index)
    for index in (0, 1, 4):
        start_server(pool, index)
    pool.run_command("wait", "--timeout", 60)
    pool.run_command("container", "create", "storm")
    kill_servers(pool, (0, 1, 4))
    for index in (0, 1):
        restore_disk(pool, index)
    for index in range(5 if IS_CONTROL else 4):
        start_server(pool, index)
    assert_container_never_missing("storm", 15)
    return "no listing lacks the container"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 5))
