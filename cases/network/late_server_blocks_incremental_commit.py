"""A checkpoint with an incremental variable must commit while one server is seconds late and another restarts repeatedly.

One server of eight is 5 s late, and slow in the map. The commit waits until the leaders have compared their holders with the index.
That comparison waits for the late holder, and begins again at each restart. The control's variable is not incremental.
Promises: FM1, FM21, CK16. Kind: two failed servers fail a job.
"""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.delayed_links import DELAY_GROWTH, PacketDelays
from harness.routed_links import Router, start_routed_pool
from rack_support import wait_for_status
from support import IS_CONTROL, MIB, assert_success, make_values, run_case, verify_checkpoint

SERVER_COUNT = 8
DELAY_SECONDS = 5
RESTART_INTERVAL_SECONDS = 4
RESTART_COUNT = 12
CHUNK_COUNT = 32


def write_step(run, step):
    values = make_values(step, MIB)
    options = {} if IS_CONTROL else {"chunks": (len(values) // CHUNK_COUNT,), "incremental": True}
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("field", values.shape, "u8", **options)[:] = values


@contextlib.contextmanager
def restart_repeatedly(servers, index):
    has_ended = threading.Event()

    def repeat_restarts():
        for _ in range(RESTART_COUNT):
            servers.stop_servers([index], signal.SIGKILL)
            servers.start_servers([index])
            if has_ended.wait(RESTART_INTERVAL_SECONDS):
                return

    with ThreadPoolExecutor(1) as executor:
        task = executor.submit(repeat_restarts)
        try:
            yield
        finally:
            has_ended.set()
        task.result()


def check_behaviour(pool):
    hosts = router.add_hosts(SERVER_COUNT)
    with start_routed_pool(pool, hosts) as servers:
        array = pool.open_run("other").open_array("data", create=True)
        for chunk in range(CHUNK_COUNT):
            array.write(chunk * 16 * MIB, make_values(chunk, MIB // 2).tobytes())
        run = pool.open_run()
        write_step(run, 0)
        late_server, other_server, *_ = sorted(set(range(SERVER_COUNT)) - set(pool.get_status()["service_voters"]))
        delays.start_delay(hosts[late_server])
        time.sleep(DELAY_SECONDS / DELAY_GROWTH)
        wait_for_status(pool, lambda status: late_server in status["slow_servers"])
        with restart_repeatedly(servers, other_server), assert_success("the checkpoint"):
            time.sleep(1)
            start_time = time.monotonic()
            write_step(run, 1)
            seconds = time.monotonic() - start_time
        verify_checkpoint(run, 1)
    return f"the checkpoint took {seconds:.0f} s"


if __name__ == "__main__":
    router = Router()
    with PacketDelays(DELAY_SECONDS).run_forwarding() as delays:
        run_case(check_behaviour, creates_cluster=False)
