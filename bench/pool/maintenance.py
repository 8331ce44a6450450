"""Stop and restart the rack of the pool service's leader under a client's calls, with and without `pool maintain`.

Needs the `epochstore` Python package.
"""

import argparse
import random
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from bench.pool.measured_pool import MeasuredPool
from bench.pool.rebuild import CHUNK_BYTES, RANGE_BYTES, WRITE_BYTES, verify_data, write_data
from bench.results import MEBIBYTE, print_record
from harness.pool import Record
from harness.racks import RackServers

CALL_INTERVAL_SECONDS = 0.05


def run_calls(container: epochstore.Container, data_bytes: int, is_finished: threading.Event) -> Record:
    """Repeat a write to the next group, a snapshot, which needs all groups, and a read of stored data."""
    stored, output = container.open_array("data"), container.open_array("output", create=True)
    expected, generator = random.Random(0).randbytes(WRITE_BYTES), random.Random(1)
    durations: list[float] = []
    while not is_finished.wait(CALL_INTERVAL_SECONDS):
        start_time, offset = time.monotonic(), generator.randrange(0, data_bytes, WRITE_BYTES)
        output.write(len(durations) * CHUNK_BYTES, expected[: 32 * RANGE_BYTES])
        container.create_snapshot("step")
        container.delete_snapshot("step")
        if stored.read(offset, RANGE_BYTES).value != expected[:RANGE_BYTES]:
            raise RuntimeError(f"the array differs from the written data at {offset=}")
        durations.append(time.monotonic() - start_time)
    return {"round_count": len(durations), "round_seconds_max": max(durations)}


def stop_rack(servers: RackServers, rack: int, options: argparse.Namespace, is_maintained: bool) -> None:
    indexes = [index for index, other in enumerate(servers.racks) if other == rack]
    if is_maintained:
        servers.run_command("pool", "maintain", f"rack{rack}", "--for", "1h")
    if options.silent:
        with servers.pause_servers(indexes):
            time.sleep(options.stop_seconds)
            servers.stop_servers(indexes, signal.SIGKILL)
    else:
        servers.stop_servers(indexes)
        time.sleep(options.stop_seconds)
    servers.start_servers(indexes)
    servers.run_command("wait", "--all-up")
    if is_maintained:
        servers.run_command("pool", "maintain", f"rack{rack}", "--end")


def measure_stop(directory: Path, options: argparse.Namespace, is_maintained: bool) -> None:
    server_count = options.racks * options.rack_size
    pool = MeasuredPool(directory / "pool", server_count, options.binary.resolve())
    servers, is_finished = RackServers(pool), threading.Event()
    try:
        servers.create_pool([index // options.rack_size for index in range(server_count)], capacity=None)
        container = epochstore.connect(pool.pool_path).container("maintenance", create=True)
        array, data_bytes = container.open_array("data", create=True), server_count * options.mib_per_server * MEBIBYTE
        write_data(array, 0, data_bytes)
        pool.wait_until_settled()
        before = pool.get_status()
        rack = servers.racks[before["service_leader"]]
        with ThreadPoolExecutor(1) as executor:
            calls = executor.submit(run_calls, container, data_bytes, is_finished)
            try:
                stop_rack(servers, rack, options, is_maintained)
            finally:
                is_finished.set()
        pool.wait_until_settled()
        after = pool.get_status()
        verify_data(array, data_bytes)
    finally:
        servers.stop_servers(signal_number=signal.SIGKILL)
    # The counters of the rack's servers have restarted.
    stopped = [server["storage"] for server in before["servers"] if servers.racks[server["id"]] == rack]
    start_bytes = before["device_read_bytes"] - sum(storage["device_read_bytes"] for storage in stopped)
    print_record(
        "maintained" if is_maintained else "unannounced",
        rack_mib=sum(storage["stored_bytes"] for storage in stopped) / MEBIBYTE,
        device_read_mib=(after["device_read_bytes"] - start_bytes) / MEBIBYTE,
        rebuilt_stripe_count=after["rebuilt_stripe_count"],
        **calls.result(),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/epochstore"))
    parser.add_argument("--directory", type=Path, help="the parent of the pools' directories")
    parser.add_argument("--racks", type=int, default=16)
    parser.add_argument("--rack-size", type=int, default=3, help="count of servers in a rack")
    parser.add_argument("--mib-per-server", type=int, default=32, help="the stored data, a multiple of 16")
    parser.add_argument("--stop-seconds", type=float, default=20, help="it must exceed the delay of a rebuild")
    parser.add_argument("--silent", action="store_true", help="close no connection, as in a power loss")
    options = parser.parse_args()
    for is_maintained in (False, True):
        with tempfile.TemporaryDirectory(prefix="maintenance-", dir=options.directory) as name:
            measure_stop(Path(name).resolve(), options, is_maintained)
