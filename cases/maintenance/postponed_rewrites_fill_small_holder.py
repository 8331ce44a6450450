"""A holder whose live data takes under half of its capacity must refuse no overwrite while readers keep the leader busy.

The leader of the only group has ample space. Random ranges are overwritten, so only a rewrite frees the dead bytes.
The control has no readers.
Promises: LI2, OB17. Kind: failed writes in plain use.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rack_support import RackPool
from support import IS_CONTROL, MIB, assert_success, make_values, run_case

SERVER_COUNT = 6
CAPACITY_MIB = 48
# 4+2 stores a quarter of it on each server.
LIVE_BYTES = 72 * MIB
READ_BYTES = 4 * MIB
READ_INTERVAL_SECONDS = 0.02
WRITE_COUNT = 200
WRITE_INTERVAL_SECONDS = 0.1


def run_reads(pool, stop_event):
    array, generator = pool.open_run().open_array("data"), random.Random(2)
    while not IS_CONTROL and not stop_event.wait(READ_INTERVAL_SECONDS):
        array.read(generator.randrange(LIVE_BYTES - READ_BYTES), READ_BYTES)


def check_behaviour(pool):
    servers = RackPool(pool)
    pool.run_command("pool", "create", "--output", pool.directory, *servers.list_specifications(range(SERVER_COUNT)))
    servers.install_servers(range(SERVER_COUNT - 1))
    servers.install_servers([SERVER_COUNT - 1], capacity=f"{CAPACITY_MIB}MiB")
    pool.run_command("pool", "format", "--groups", 1)
    pool.run_command("container", "create", "run", "--history-window", 1)
    array, generator, stop_event = pool.open_run().open_array("data", create=True), random.Random(1), threading.Event()
    array.write(0, make_values(0, LIVE_BYTES).tobytes())
    with ThreadPoolExecutor(2) as executor:
        readers = [executor.submit(run_reads, pool, stop_event) for _ in range(2)]
        try:
            for index in range(WRITE_COUNT):
                time.sleep(WRITE_INTERVAL_SECONDS)
                with assert_success(f"overwrite {index}"):
                    array.write(generator.randrange(LIVE_BYTES - MIB), generator.randbytes(MIB))
        finally:
            stop_event.set()
        for reader in readers:
            reader.result()
    return f"all writes succeeded, and the servers store {servers.list_stored_mib()} MiB"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
