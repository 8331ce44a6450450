"""Helpers for the cases on index replicas and voters."""

import contextlib
import subprocess
import time

from support import assert_true, run_process, wait_until


def assert_container_never_missing(name, duration_seconds):
    """For `duration_seconds`, every listing of the containers by a new client must fail or include `name`."""
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < duration_seconds:
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = run_process("epochstore", "container", "list", timeout=4)
            assert_true(
                result.returncode != 0 or name in result.stdout.split(),
                f"{elapsed_seconds:.0f} s after a partial start, the pool service answers without the acknowledged "
                f"container {name!r}: {result.stdout!r}",
            )
        time.sleep(1)


def measure_stored_ratio(pool, *wait_arguments):
    """Return the stored bytes per live byte of the container `run`, after `epochstore wait`."""
    pool.run_command("wait", *wait_arguments, "--timeout", 60)
    status = pool.get_container_status()
    return status["stored_bytes"] / status["live_bytes"]


def kill_two_servers(pool):
    for index in (0, 1):
        pool.kill_server(index)
    assert_true(wait_until(lambda: pool.get_status()["servers_down"] == 2, 30), "the servers are not marked down")


def assert_full_width_after_return(pool):
    """Start the stopped servers of a pool of five, whose data must then take the space of 3+2 stripes."""
    degraded_ratio = measure_stored_ratio(pool)
    pool.start_servers()
    is_restored = wait_until(lambda: measure_stored_ratio(pool, "--all-up") <= 1.1 * 5 / 3, 20)
    description = (
        f"stored bytes per live byte: {degraded_ratio:.2f} before the servers' return, "
        f"{measure_stored_ratio(pool):.2f} after it and `wait --all-up`; 3+2 stripes take 1.67"
    )
    assert_true(is_restored, description)
    return description
