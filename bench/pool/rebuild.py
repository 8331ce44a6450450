"""Measure the rebuild of a server under each client load. Needs the `epochstore` Python package."""

from __future__ import annotations

import argparse
import contextlib
import operator
import random
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from bench.pool.measured_pool import MeasuredPool, start_measured_pool
from bench.results import MEBIBYTE, print_record
from harness.pool import Record
from harness.routed_links import Host, Router, start_routed_pool

LOADS = ["idle", "reads", "critical-reads", "writes"]
# Smaller than the stripes of a checkpoint, so that each group of a scaled-down pool still has many.
WRITE_BYTES = MEBIBYTE
CHUNK_BYTES = 16 * MEBIBYTE
WRITER_COUNT = 64
# One read is 128 KiB in scattered ranges, as for a time series.
RANGE_BYTES = 8 << 10
READ_RANGE_COUNT = 16
READS_PER_SECOND = 7
# Rebuild starts this long after an exclusion, unless a stripe has no redundancy left.
GRACE_SECONDS = 5
WRITE_LEAD_SECONDS = 0.5
POLL_SECONDS = 0.1
TIMEOUT_SECONDS = 300


def write_data(array: epochstore.ByteArray, start_offset: int, byte_count: int) -> Record:
    data, start_time = random.Random(0).randbytes(WRITE_BYTES), time.monotonic()
    # Concurrent writes go to different groups, and so share no stripe.
    offsets = sorted(range(start_offset, start_offset + byte_count, WRITE_BYTES), key=lambda it: it % CHUNK_BYTES)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(lambda offset: array.write(offset, data), offsets))
    return {"write_mib_per_second": byte_count / MEBIBYTE / (time.monotonic() - start_time)}


def read_periodically(array: epochstore.ByteArray, data_bytes: int, is_finished: threading.Event) -> Record:
    generator = random.Random(0)
    durations: list[float] = []
    while not durations or not is_finished.wait(max(0, 1 / READS_PER_SECOND - durations[-1])):
        start_time = time.monotonic()
        offsets = [generator.randrange(0, data_bytes, RANGE_BYTES) for _ in range(READ_RANGE_COUNT)]
        with ThreadPoolExecutor(READ_RANGE_COUNT) as executor:
            list(executor.map(lambda offset: array.read(offset, RANGE_BYTES), offsets))
        durations.append(time.monotonic() - start_time)
    return {"read_ms": 1000 * statistics.median(durations), "read_ms_max": 1000 * max(durations)}


def start_link_meter(router: Router, hosts: list[Host], link_mbit: int) -> Callable[[int, float], Record]:
    """Return a function that compares the traffic since this call with `server_count` full links for `seconds`."""

    def count_bytes() -> list[list[int]]:
        return [[router.count_link_bytes([host], direction) for host in hosts] for direction in ("sent", "received")]

    def describe_traffic(server_count: int, seconds: float) -> Record:
        sent, received = (list(map(operator.sub, *pair)) for pair in zip(count_bytes(), start_bytes, strict=True))
        return {
            "link_share": sum(received) * 8 / (server_count * link_mbit * 1e6 * seconds),
            "busiest_sender": max(sent) * server_count / sum(sent),
            "busiest_receiver": max(received) * server_count / sum(received),
        }

    start_bytes = count_bytes()
    return describe_traffic


def measure_rebuild(
    pool: MeasuredPool,
    array: epochstore.ByteArray,
    data_bytes: int,
    load: str,
    links: tuple[Router, list[Host], int] | None,
) -> None:
    """Exclude servers, and time their rebuild until one more failure is tolerated, or until the writers end."""
    status, is_critical, is_finished = pool.get_status(), load == "critical-reads", threading.Event()
    candidates = [it for it in status["servers"] if it["storage"] and it["id"] not in status["service_voters"]]
    lost_servers = candidates[: 2 if is_critical else 1]
    with ThreadPoolExecutor(1) as executor:
        try:
            pool.run_command("pool", "exclude", "--yes", *(server["id"] for server in lost_servers))
            start_time = time.monotonic() + (0 if is_critical else GRACE_SECONDS)
            time.sleep(max(0, start_time - WRITE_LEAD_SECONDS - time.monotonic()))
            client = None
            if load == "writes":
                client = executor.submit(write_data, array, data_bytes, data_bytes)
            elif load != "idle":
                client = executor.submit(read_periodically, array, data_bytes, is_finished)
            time.sleep(max(0, start_time - time.monotonic()))
            start_bytes = status["device_read_bytes"] - sum(it["storage"]["device_read_bytes"] for it in lost_servers)
            describe_traffic = start_link_meter(*links) if links else None
            while True:
                time.sleep(POLL_SECONDS)
                status, seconds = pool.get_status(), time.monotonic() - start_time
                if status["tolerated_failure_count"] >= (1 if is_critical else 2) or (client and client.done()):
                    break
                if seconds > TIMEOUT_SECONDS:
                    raise TimeoutError(f"the rebuild under load={load} did not end within {TIMEOUT_SECONDS} s")
        finally:
            is_finished.set()
    print_record(
        load,
        servers_up=status["servers_up"],
        lost_mib=sum(server["storage"]["stored_bytes"] for server in lost_servers) // MEBIBYTE,
        seconds=seconds,
        device_read_mib_per_second=(status["device_read_bytes"] - start_bytes) / MEBIBYTE / seconds,
        map_version=status["map_version"],
        **(describe_traffic(status["servers_up"], seconds) if describe_traffic else {}),
        **(client.result() if client else {}),
    )
    pool.wait_until_settled()


def verify_data(array: epochstore.ByteArray, data_bytes: int) -> None:
    expected = random.Random(0).randbytes(WRITE_BYTES)
    offsets = range(0, data_bytes, WRITE_BYTES)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        if not all(executor.map(lambda offset: array.read(offset, WRITE_BYTES).value == expected, offsets)):
            raise RuntimeError("the array differs from the written data")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/epochstore"))
    parser.add_argument("--directory", type=Path, default=Path("target/rebuild"), help="an unused directory")
    parser.add_argument("--servers", type=int, default=24, help="the size of the local pool")
    pool_options = parser.add_mutually_exclusive_group()
    pool_options.add_argument("--link-mbit", type=int, help="the rate of each local server's link; needs root")
    pool_options.add_argument(
        "--pool", help="the administrator's file of an existing pool, whose servers stay excluded"
    )
    parser.add_argument("--mib-per-server", type=int, default=48, help="the data, a multiple of 16")
    parser.add_argument(
        "--loads", nargs="+", choices=LOADS, default=LOADS, help="each excludes one or two more servers"
    )
    args = parser.parse_args()
    binary, directory = args.binary.resolve(), args.directory.resolve()
    links = None
    with contextlib.ExitStack() as stack:
        if args.pool:
            pool = MeasuredPool(directory, 0, binary)
            pool.variables["EPOCHSTORE_POOL"] = args.pool
        elif args.link_mbit:
            directory.mkdir(parents=True, exist_ok=True)
            parent_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=directory))
            pool = MeasuredPool(Path(parent_directory, "pool"), args.servers, binary)
            router = Router(host_qdisc="bfifo limit 2m")
            hosts = router.add_hosts(args.servers, args.link_mbit)
            links = (router, hosts, args.link_mbit)
            stack.enter_context(start_routed_pool(pool, hosts))
        else:
            pool = stack.enter_context(start_measured_pool(binary, directory, args.servers))
        container = epochstore.connect(pool.variables["EPOCHSTORE_POOL"]).container("rebuild", create=True)
        array = container.open_array("data", create=True)
        data_bytes = pool.get_status()["servers_up"] * args.mib_per_server * MEBIBYTE
        print_record("healthy", **write_data(array, 0, data_bytes))
        pool.wait_until_settled()
        for load in args.loads:
            measure_rebuild(pool, array, data_bytes, load, links)
        verify_data(array, data_bytes)
