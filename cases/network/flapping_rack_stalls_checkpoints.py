"""A flapping server or rack must fail no call, exclude no other server, be named by `status`, and return afterwards.

Each pattern is `FAULTY_SERVER_COUNT:OUTAGE_SECONDS:SERVICE_SECONDS`, on a pool of 9 racks of 2 servers. The links flap while one
process writes and verifies checkpoints. CASE_PATTERNS selects other patterns, and `sweep` those from 0.1 to 10 s.
Promises: FM1, FM3, FM13. Kind: one ordinary fault stalls or fails a job.
"""

import itertools
import os
import threading
import time

from harness.namespaces import enter_network_namespace
from harness.packet_filters import mark_connections
from rack_support import GroupedRackPool
from support import (
    MIB,
    assert_equal,
    assert_true,
    run_case,
    run_process,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

RACK_COUNT = 9
RACK_SIZE = 2
SWEEP_SECONDS = [0.1, 0.4, 2, 10]
LOAD_SECONDS_MIN = 8
CYCLE_COUNT_MIN = 3
STATE_TIMEOUT_SECONDS = 90


def list_patterns():
    text = os.environ.get("CASE_PATTERNS", "2:0.4:0.4")
    if text == "sweep":
        return list(itertools.product([1, RACK_SIZE], SWEEP_SECONDS, SWEEP_SECONDS))
    fields = [pattern.split(":") for pattern in text.split(",")]
    return [(int(count), float(outage), float(service)) for count, outage, service in fields]


def toggle_links(mark, outage_seconds, service_seconds, is_finished):
    """Drop marked packets on arrival, so that the sender's TCP is not told."""
    while not is_finished.is_set():
        run_process("nft", f"add rule inet faults input ct mark {mark} drop", check=True)
        is_finished.wait(outage_seconds)
        run_process("nft", "flush chain inet faults input", check=True)
        is_finished.wait(service_seconds)


def list_excluded_servers(servers):
    lines = [line for path in servers.pool.directory.glob("server-*.log") for line in path.read_text().splitlines()]
    return {int(line.split(" server=")[1].split()[0]) for line in lines if "marking a server down" in line}


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool([index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)])
    pool.run_command("wait", "--all-up", "--timeout", STATE_TIMEOUT_SECONDS)
    run, steps, results = pool.open_run(), itertools.count(), []
    run.set_retention(1)
    faulty_servers = list_excluded_servers(servers)
    for rack, (server_count, outage_seconds, service_seconds) in zip(
        itertools.cycle(range(RACK_COUNT)), list_patterns()
    ):
        indexes = list(range(rack * RACK_SIZE, rack * RACK_SIZE + server_count))
        faulty_servers.update(indexes)
        # A connection keeps its mark after the rules are deleted, so each pattern needs its own.
        mark = len(results) + 1
        mark_connections(servers, [indexes], mark=mark)
        is_finished, durations = threading.Event(), []
        thread = threading.Thread(
            target=toggle_links, args=(mark, outage_seconds, service_seconds, is_finished), daemon=True
        )
        thread.start()
        deadline = time.monotonic() + max(LOAD_SECONDS_MIN, CYCLE_COUNT_MIN * (outage_seconds + service_seconds))
        while time.monotonic() < deadline:
            step, start_time = next(steps), time.monotonic()
            write_checkpoint(run, step, 4 * MIB)
            verify_checkpoint(run, step)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.2)
        if min(outage_seconds, service_seconds) >= 0.4:
            is_named = lambda indexes=indexes: set(indexes) <= set(pool.get_status()["flapping_servers"])
            assert_true(
                wait_until(is_named, STATE_TIMEOUT_SECONDS), f"status does not name servers {indexes} as flapping"
            )
        is_finished.set()
        thread.join()
        run_process("nft", "delete", "table", "inet", "faults", check=True)
        pool.run_command("wait", "--all-up", "--timeout", STATE_TIMEOUT_SECONDS)
        assert_equal(list_excluded_servers(servers) - faulty_servers, set(), "healthy servers that were marked down")
        results.append(f"{server_count}:{outage_seconds}:{service_seconds} {max(durations):.1f} s")
    return f"the slowest checkpoints took {', '.join(results)}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
