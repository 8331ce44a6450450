"""Pauses, throttles and kills servers."""

import contextlib
import signal
import threading
import time
from collections.abc import Iterable, Iterator, Sequence

from harness.assertions import assert_true, wait_until
from harness.pool import LocalPool
from harness.servers import ServerProcesses

THROTTLED_PAUSE_SECONDS = 0.16
THROTTLED_RUN_SECONDS = 0.04


@contextlib.contextmanager
def pause_servers(pool: LocalPool, indexes: Iterable[int] | None = None) -> Iterator[None]:
    """Stop the servers, by default all, with SIGSTOP until the block ends."""
    indexes = list(range(pool.server_count) if indexes is None else indexes)
    pool.signal_servers(indexes, signal.SIGSTOP)
    try:
        yield
    finally:
        pool.signal_servers(indexes, signal.SIGCONT)


def kill_servers(pool: LocalPool, indexes: Sequence[int]) -> None:
    """Kill servers as a power loss does. All are paused first, so that none reacts to the exit of another."""
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        pool.signal_servers(indexes, signal_number)
    assert_true(wait_until(lambda: not any(map(pool.is_server_running, indexes)), 10), "a killed server still runs")
    # The command line is empty before the process has released its directory lock and its port.
    time.sleep(1)


@contextlib.contextmanager
def throttle_server(servers: ServerProcesses, index: int) -> Iterator[None]:
    """Pause the server five times per second, each time for less than the failure detector's timeout."""
    stop_event = threading.Event()

    def repeat_pauses() -> None:
        while not stop_event.wait(THROTTLED_RUN_SECONDS):
            with servers.pause_servers([index]):
                time.sleep(THROTTLED_PAUSE_SECONDS)

    thread = threading.Thread(target=repeat_pauses)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
