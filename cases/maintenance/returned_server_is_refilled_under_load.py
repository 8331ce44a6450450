"""Stripes with full redundancy must not move back to a returned server while writers wait for the links.

They must move once the writers have ended. The control has no writers, so they move at once.
Promises: OP4, FM20. Kind: background work delays a job after one ordinary fault.
"""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.loopback_links import BASE_PORT, LoopbackLinks
from rack_support import CHUNK_BYTES, RackPool, wait_for_status
from support import IS_CONTROL, MIB, assert_true, make_values, run_case

SERVER_COUNT = 20
MEGABITS_PER_SECOND = 16
WRITER_COUNT = 24
RETURNING_SERVER = 7
# Longer than the delay after a change of the map before which nothing moves.
LOAD_SECONDS = 9


def write_until(pool, writer_index, stop_event):
    array, data = pool.open_run("load").open_array(f"data-{writer_index}", create=True), make_values(1, 2 * MIB)
    chunk = 0
    while not stop_event.is_set():
        array.write(chunk * CHUNK_BYTES, data.tobytes())
        chunk += 1


@contextlib.contextmanager
def saturate_links(pool):
    stop_event = threading.Event()
    pool.open_run("load")
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(write_until, pool, index, stop_event) for index in range(WRITER_COUNT)]
        try:
            yield
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


def count_rebuilt_stripes(pool):
    return wait_for_status(pool, lambda status: status["stale_server_count"] == 0)["rebuilt_stripe_count"]


def check_behaviour(pool):
    servers = RackPool(pool)
    servers.addresses = [f"127.0.0.1:{BASE_PORT + index}" for index in range(SERVER_COUNT)]
    servers.create_pool(list(range(SERVER_COUNT)), "--groups", SERVER_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    servers.stop_servers([RETURNING_SERVER], signal.SIGKILL)
    wait_for_status(pool, lambda status: status["down_servers"] == [RETURNING_SERVER])
    servers.write_chunks(2 * SERVER_COUNT)
    start_count = count_rebuilt_stripes(pool)
    with contextlib.nullcontext() if IS_CONTROL else saturate_links(pool):
        servers.start_servers([RETURNING_SERVER])
        wait_for_status(pool, lambda status: not status["down_servers"])
        time.sleep(LOAD_SECONDS)
        moved_count = count_rebuilt_stripes(pool) - start_count
    pool.run_command("wait", "--all-up", "--timeout", 90)
    total_count, stored_mib = count_rebuilt_stripes(pool) - start_count, servers.list_stored_mib()
    detail = f"{moved_count} of {total_count} stripes moved in {LOAD_SECONDS} s; the servers store {stored_mib} MiB"
    assert_true(total_count >= SERVER_COUNT and (IS_CONTROL or moved_count <= total_count / 10), detail)
    assert_true(stored_mib[RETURNING_SERVER] >= 0.7 * sum(stored_mib) / SERVER_COUNT, detail)
    servers.verify_chunks(2 * SERVER_COUNT)
    return detail


if __name__ == "__main__":
    links = LoopbackLinks(SERVER_COUNT, 0, MEGABITS_PER_SECOND, queue_kib=512)
    run_case(check_behaviour, creates_cluster=False)
