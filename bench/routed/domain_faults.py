"""A checkpoint during which a whole fault domain fails, and a restart during that fault.

The fault hits the domain of the pool service's leader at 40% of the checkpoint's bytes. From then on, the limit counts
only the links of the other domains.
"""

import contextlib
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from bench.results import CODING_OVERHEAD
from bench.routed.pool import RoutedPool, add_limit, compute_link_seconds, read_checkpoint, write_checkpoint
from harness.pool import Record

FAULTS = ["none", "killed", "silent", "slow", "flapping"]
FAULT_FRACTION = 0.4
SLOW_RATE_DIVISOR = 4
POLL_SECONDS = 0.02


def inject_fault(pool: RoutedPool, indexes: range, cleanup: contextlib.ExitStack) -> None:
    hosts, is_finished, fault = [pool.servers.hosts[index] for index in indexes], threading.Event(), pool.options.fault

    def toggle_links() -> None:
        while not is_finished.is_set():
            for is_silent, seconds in zip([True, False], pool.options.flap_seconds, strict=True):
                pool.router.set_silence(hosts, is_silent)
                is_finished.wait(seconds)

    if fault == "killed":
        pool.servers.stop_servers(indexes, signal.SIGKILL)
    elif fault == "silent":
        pool.router.set_silence(hosts, True)
    elif fault == "slow":
        for host in hosts:
            host.set_rate(pool.options.server_mbit / SLOW_RATE_DIVISOR)
    elif fault == "flapping":
        cleanup.callback(cleanup.enter_context(ThreadPoolExecutor(1)).submit(toggle_links).result)
        cleanup.callback(is_finished.set)


@contextlib.contextmanager
def call_after_bytes(pool: RoutedPool, byte_count: float, function: Callable[[], None]) -> Iterator[None]:
    """Call `function` in a thread once the servers have received `byte_count` bytes during the block."""
    threshold = pool.router.count_link_bytes(pool.servers.hosts, "received") + byte_count
    is_finished = threading.Event()

    def wait_and_call() -> None:
        while pool.router.count_link_bytes(pool.servers.hosts, "received") < threshold:
            if is_finished.wait(POLL_SECONDS):
                raise RuntimeError(f"the checkpoint ended before the fault at byte_count={byte_count:.0f}")
        function()

    with ThreadPoolExecutor(1) as executor:
        task = executor.submit(wait_and_call)
        try:
            yield
        finally:
            is_finished.set()
        task.result()


def measure_domain_fault(pool: RoutedPool, result: Record) -> None:
    options = pool.options
    domain_count = options.domains or options.servers
    indexes = range(pool.servers.get_status()["service_leader"] % domain_count, options.servers, domain_count)
    total_mbit = options.servers * options.server_mbit
    remaining_mbit = total_mbit - (options.fault != "none") * len(indexes) * options.server_mbit
    with contextlib.ExitStack() as cleanup:
        with pool.start_job(options.ranks) as job:
            job.run_phase("connect")
            job.run_phase("generate", 1)
            coded_bytes = job.byte_count * CODING_OVERHEAD
            early_bytes = coded_bytes * FAULT_FRACTION
            limit_seconds = compute_link_seconds(early_bytes, total_mbit)
            limit_seconds += compute_link_seconds(coded_bytes - early_bytes, remaining_mbit)
            with call_after_bytes(pool, early_bytes, lambda: inject_fault(pool, indexes, cleanup)):
                result["checkpoint"] = add_limit(write_checkpoint(job, 1), limit_seconds)
        with pool.start_job(options.restart_ranks) as job:
            result["restart"] = add_limit(read_checkpoint(job, 1), compute_link_seconds(job.byte_count, remaining_mbit))
