"""`status` must not say "tolerates 2 more server failures", whatever its `health`, while a server lacks fragments.

A server is restored from a backup that lacks the newest checkpoint, while a client reads other data. As the manual says, two more
servers are stopped only once `status` tolerates that. The control's backup is current.
Promises: OP17, OP18. Kind: one old disk, then as many failures as `status` allows.
"""

import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint

STRIPE_COUNT = 15_000
# Above the limit for writes that are stored in their commit.
WRITE_BYTES = 8448
LOAD_BYTES = 32 * MIB
ROUND_COUNT = 2
STATUS_TIMEOUT_SECONDS = 60


def read_until_stopped(array, stop_event):
    while not stop_event.is_set():
        array.read(STRIPE_COUNT * MIB, LOAD_BYTES)


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    # Verification visits the oldest container last.
    run = pool.open_run()
    # The history window keeps aggregation from merging the stripes.
    array = epochstore.connect().container("bulk", create=True, history_window=3600).open_array("samples", create=True)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda index: array.write(index * MIB, bytes(WRITE_BYTES)), range(STRIPE_COUNT)))
    array.write(STRIPE_COUNT * MIB, bytes(LOAD_BYTES))
    status = servers.get_status()
    # The replacement of a voter would lower the count for longer than the verification takes.
    ordered_servers = sorted(
        status["servers"], key=lambda server: (server["led_group_count"], server["id"] in status["service_voters"])
    )
    restored_index, *_, first_index, second_index = [server["id"] for server in ordered_servers]
    directory = servers.list_directories(restored_index)[0]

    def back_up_server():
        servers.stop_servers([restored_index])
        shutil.copytree(directory, "backup")
        servers.start_servers([restored_index])
        pool.run_command("wait", "--all-up", "--timeout", 60)

    for step in range(ROUND_COUNT):
        if not IS_CONTROL:
            back_up_server()
        write_checkpoint(run, step, 16 * MIB)
        if IS_CONTROL:
            back_up_server()
        stop_event = threading.Event()
        reader = threading.Thread(target=read_until_stopped, args=(array, stop_event), daemon=True)
        reader.start()
        time.sleep(2)
        incarnation = servers.get_status()["servers"][restored_index]["incarnation"]
        servers.stop_servers([restored_index])
        shutil.rmtree(directory)
        shutil.move("backup", directory)
        servers.start_servers([restored_index])
        deadline = time.monotonic() + STATUS_TIMEOUT_SECONDS
        while True:
            status = servers.get_status()
            is_restarted = status["servers"][restored_index]["incarnation"] > incarnation
            if is_restarted and status["tolerated_failure_count"] == 2:
                break
            assert_true(
                time.monotonic() < deadline,
                f"`status` does not tolerate 2 failures {STATUS_TIMEOUT_SECONDS} s after the restart",
            )
        servers.stop_servers([first_index, second_index], signal.SIGKILL)
        stop_event.set()
        label = f"`status` was {status['health']} and tolerated 2 failures, with {status['unverified_holder_count']} unverified holders"
        with assert_success(f"{label}; after the failure of servers {first_index} and {second_index}, a read"):
            verify_checkpoint(pool.open_run(timeout=10), step)
        reader.join()
        servers.start_servers([first_index, second_index])
        pool.run_command("wait", "--all-up", "--timeout", 60)
    return f"in {ROUND_COUNT} rounds, the checkpoint survived the two failures that `status` tolerated"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7, cluster_arguments=("--groups", 1))
