"""Helpers for the cases on index replicas and voters."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time

from support import assert_true, choose_free_ports, run_process, wait_until


def save_disk(pool, index):
    """Copy the data directory of an idle server, as a volume snapshot would."""
    directory = pool.directory / f"server-{index}"
    run_process("cp", "-a", "--sparse=always", directory / "data", directory / "old-data", check=True)


def restore_disk(pool, index):
    """Give a stopped server the data directory that `save_disk` copied."""
    directory = pool.directory / f"server-{index}"
    shutil.rmtree(directory / "data")
    (directory / "old-data").rename(directory / "data")


def start_server(pool, index):
    """Start one server of a local cluster without waiting for the pool. `cluster stop` stops it."""
    directory = pool.directory / f"server-{index}"
    with open(directory / "log", "a") as log_file:
        process = pool.spawn_server(f"server-{index}/server.toml", stdout=subprocess.DEVNULL, stderr=log_file)
    (directory / "pid").write_text(f"{process.pid}\n")
    return process


def kill_servers(pool, indexes):
    """Kill servers as a power loss does. All are paused first, so that none reacts to the exit of another."""
    pids = [pool.get_server_pid(index) for index in indexes]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    assert_true(wait_until(lambda: not any(map(pool.is_server_running, indexes)), 10), "a killed server still runs")
    # The command line is empty before the process has released its directory lock and its port.
    time.sleep(1)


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


def format_racked_pool(pool, racks, initial_count):
    """Configure a server for each entry of `racks`, and format a pool of the first `initial_count`.

    Returns the `HOST:PORT@RACK` names of all, and the started processes.
    """
    ports = choose_free_ports(len(racks))
    names = [f"127.0.0.1:{port}@rack-{rack}" for port, rack in zip(ports, racks)]
    pool.run_command("pool", "create", "--output", pool.directory, "--data-dir", "data", *names[:initial_count])
    template = (pool.directory / "server-0.toml").read_text()
    for index, port in enumerate(ports):
        text = re.sub(r"(?m)^directories = .*$", f'directories = ["data-{index}"]', template)
        (pool.directory / f"server-{index}.toml").write_text(text.replace(f":{ports[0]}", f":{port}"))
    servers = [pool.spawn_server(f"server-{index}.toml") for index in range(initial_count)]
    time.sleep(1)
    pool.run_command("pool", "format")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    return names, servers
