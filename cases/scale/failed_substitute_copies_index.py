"""A group must serve without copying its index if one replica crashes while its substitute is unresponsive.

The pool has one group. A first crash shows which server substitutes for a backup. That server is then paused just before the
backup crashes again, so it is marked down in a later map. The control pauses no server.
Promises: FM1. Kind: two ordinary faults stall a group for a time that grows with its index.
"""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.namespaces import enter_network_namespace
from support import IS_CONTROL, assert_equal, assert_success, assert_true, run_case, wait_until

# Values of up to 2 KiB are stored in the index.
VALUE_COUNT, VALUE_BYTES = 4000, 2000
INDEX_BYTES = VALUE_COUNT * VALUE_BYTES


def read_loopback_bytes():
    lines = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
    return next(int(fields[1]) for fields in lines if fields[0] == "lo:")


def list_backups(pool):
    servers = [it for it in pool.get_status()["servers"] if not it["led_group_count"]]
    return {it["id"] for it in servers if (it["index_memory_bytes"] or 0) >= INDEX_BYTES}


def wait_for_backups(pool, predicate, timeout_seconds, message):
    """Return the backups that satisfied `predicate`. A later status can omit one."""
    samples = []

    def check_sample():
        samples.append(list_backups(pool))
        return predicate(samples[-1])

    assert_true(wait_until(check_sample, timeout_seconds), message)
    return samples[-1]


def check_behaviour(pool):
    pool.create_cluster("--groups", 1)
    values = pool.open_run().open_object(1)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda index: values.put(str(index), "", b"x" * VALUE_BYTES), range(VALUE_COUNT)))
    backups = wait_for_backups(pool, lambda servers: len(servers) == 3, 30, "expected three backups")
    pool.kill_server(crashed := min(backups))
    (substitute,) = (
        wait_for_backups(pool, lambda servers: servers - backups, 60, "no substitute has the index") - backups
    )
    pool.start_servers()
    pool.run_command("wait", "--all-up", "--timeout", 90)
    assert_true(wait_until(lambda: list_backups(pool) == backups, 60), "the first backups have not returned")

    start_bytes = read_loopback_bytes()
    if not IS_CONTROL:
        pool.signal_server(substitute, signal.SIGSTOP)
    pool.kill_server(crashed)
    with assert_success("a write during the failover"):
        values.put("new", "", b"y")
    sent_bytes = read_loopback_bytes() - start_bytes
    # An installation sends three images. A backfill that has already begun sends one.
    assert_true(sent_bytes < 2 * INDEX_BYTES, f"the group served after sent_bytes={sent_bytes}")
    assert_equal(bytes(values.get("0", "").value.value), b"x" * VALUE_BYTES, "the first value")
    return f"sent_bytes={sent_bytes}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=8, creates_cluster=False)
