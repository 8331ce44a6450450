"""Stripes that can be repaired must be repaired, also if more than 1,024 earlier stripes of their group cannot.

One server returns with an old disk that has no space for the 4,800 stripes of the container `first` that it lacks. Another returns
with an empty disk. The stripes of `second` need only that other server. In the control `first` has the same bytes in 600 stripes.
Promises: FM2, OP4, FM8. Kind: one old and full disk, and one empty disk.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    make_values,
    run_case,
    run_process,
    verify_checkpoint,
    write_checkpoint,
)

FIRST_BYTES = 300 * MIB
STRIPE_COUNT = 600 if IS_CONTROL else 4800
REPAIR_SECONDS_MAX = 45


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    first = pool.open_run("first").open_array("array", create=True)
    write_checkpoint(pool.open_run("second"), 1, 24 * MIB)
    time.sleep(2)
    status = servers.get_status()
    full_index = min(status["servers"], key=lambda server: server["index_memory_bytes"])["id"]
    empty_index = next(
        server["id"] for server in status["servers"] if server["id"] != full_index and server["led_group_count"] == 0
    )
    directory = servers.list_directories(full_index)[0]
    run_process("cp", "-a", directory, "old-disk", check=True)
    block = make_values(1, FIRST_BYTES // STRIPE_COUNT).tobytes()
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda index: first.write(index * MIB, block), range(STRIPE_COUNT)))
    servers.stop_servers()
    shutil.rmtree(directory)
    shutil.move("old-disk", directory)
    servers.update_configuration(full_index, capacity="32MiB")
    shutil.rmtree(servers.list_directories(empty_index)[0])
    servers.start_servers(range(pool.server_count))
    time.sleep(REPAIR_SECONDS_MAX)
    status = servers.get_status()
    servers.stop_servers(
        [full_index, next(index for index in range(pool.server_count) if index not in (full_index, empty_index))]
    )
    description = (
        f"after {REPAIR_SECONDS_MAX} s, {status['rebuilt_stripe_count']} of {status['stripe_count']} stripes are rebuilt and "
        f"{status['degraded_stripe_count']} degraded"
    )
    with assert_success(f"{description}; without the full server and another, the read of `second`"):
        verify_checkpoint(epochstore.connect(timeout=10).container("second"), 1)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
