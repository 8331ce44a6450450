"""A team whose live data takes half of its quota can overwrite it while another team's job loads the pool.

The team overwrites random ranges of one array, so only a rewrite frees the dead bytes. The control has no other job.
Promises: LI5, LI7, OB17. Kind: failed writes in plain use.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, MIB, assert_success, make_values, run_case

QUOTA_BYTES = 96 * MIB
# 4+2 stores 1.5 bytes per byte.
LIVE_BYTES = 32 * MIB
WRITE_BYTES = MIB
WRITE_COUNT = 150
WRITE_INTERVAL_SECONDS = 0.1
LOAD_WRITE_BYTES = 4 * MIB
LOAD_INTERVAL_SECONDS = 0.03


def run_load(pool, stop_event):
    array, data = pool.open_run("load").open_array("data", create=True), make_values(1, LOAD_WRITE_BYTES).tobytes()
    while not IS_CONTROL and not stop_event.wait(LOAD_INTERVAL_SECONDS):
        array.write(0, data)


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", QUOTA_BYTES, "--history-window", 1)
    pool.run_command("container", "create", "load", "--history-window", 1)
    array, generator, stop_event = pool.open_run().open_array("data", create=True), random.Random(1), threading.Event()
    array.write(0, make_values(0, LIVE_BYTES).tobytes())
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_load, pool, stop_event)
        try:
            for index in range(WRITE_COUNT):
                time.sleep(WRITE_INTERVAL_SECONDS)
                with assert_success(f"overwrite {index} at half of the quota"):
                    array.write(generator.randrange(LIVE_BYTES - WRITE_BYTES), generator.randbytes(WRITE_BYTES))
        finally:
            stop_event.set()
        load.result()
    return f"all writes succeeded, and {pool.get_container_status()['stored_bytes'] // MIB} MiB are stored"


if __name__ == "__main__":
    run_case(check_behaviour)
