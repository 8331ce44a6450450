"""Exports and imports of the job's checkpoint: their rates, and their result under faults."""

import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.results import CODING_OVERHEAD, GIBIBYTE
from bench.routed.pool import RoutedPool, add_limit, compute_link_seconds, read_checkpoint, write_checkpoint
from harness.assertions import assert_true, wait_until
from harness.pool import LocalPool, Record
from harness.processes import Process, run_command
from harness.routed_links import Host, RoutedServers, start_routed_pool

CONTINUING_RANK_COUNT = 8
KILL_BYTES = 10 << 20


def write_first_step(pool: RoutedPool) -> Path:
    """Return a directory for the archive."""
    with pool.start_job(pool.options.ranks) as job:
        job.run_phase("connect")
        job.run_phase("generate", 1)
        write_checkpoint(job, 1)
    return Path(pool.options.archive_directory or pool.servers.directory, f"archive-{os.getpid()}")


def build_parts(hosts: Sequence[Host], *arguments: object) -> list[list[object]]:
    return [
        [*host.command_prefix, "epochstore", "checkpoint", *arguments, "--part", f"{index}/{len(hosts)}"]
        for index, host in enumerate(hosts)
    ]


def start_commands(commands: Sequence[Sequence[object]]) -> list[Process]:
    return [subprocess.Popen([*map(str, command)], stdout=subprocess.DEVNULL) for command in commands]


def measure_parts(hosts: Sequence[Host], archive: Path, *arguments: object) -> Record:
    return measure_commands(build_parts(hosts, *arguments), archive)


def measure_commands(commands: Sequence[Sequence[object]], archive: Path) -> Record:
    start_time = time.monotonic()
    processes = start_commands(commands)
    _, statuses, usages = zip(*(os.wait4(process.pid, 0) for process in processes), strict=True)
    seconds = time.monotonic() - start_time
    assert_true(not any(statuses), f"{commands[0]} ended with the wait statuses {statuses}")
    gibibytes = sum(path.stat().st_size for path in archive.rglob("data-*")) / GIBIBYTE
    return {
        "seconds": seconds,
        "gib": gibibytes,
        "cpu_seconds_per_gib": sum(usage.ru_utime + usage.ru_stime for usage in usages) / gibibytes,
        "peak_mib": max(usage.ru_maxrss for usage in usages) / 1024,
    }


def measure_transfer_rates(pool: RoutedPool, result: Record) -> None:
    archive, options = write_first_step(pool), pool.options
    for count in sorted({1, options.client_links}):
        run_command("epochstore", "container", "create", f"imported-{count}")
        commands = {
            "export": (1, options.container, archive, "--step", 1),
            "import": (CODING_OVERHEAD, archive, f"imported-{count}"),
        }
        for name, (overhead, *arguments) in commands.items():
            figures = measure_parts(pool.client_hosts[:count], archive, name, *arguments)
            total_mbit = min(filter(None, [options.servers * options.server_mbit, count * options.client_mbit]))
            limit_seconds = compute_link_seconds(figures["gib"] * GIBIBYTE * overhead, total_mbit)
            result[f"{name}_{count}"] = add_limit(figures, limit_seconds)
        shutil.rmtree(archive)
    with pool.start_job(options.restart_ranks, container=f"imported-{count}") as job:
        read_checkpoint(job, 1)


def continue_job(pool: RoutedPool, stop_event: threading.Event) -> int:
    """Write a small job's checkpoints to the same run, which keeps only the latest. Return their count."""
    with pool.start_job(CONTINUING_RANK_COUNT, writer_count=CONTINUING_RANK_COUNT, keep_count=1) as job:
        job.run_phase("connect")
        step = 1
        while not stop_event.wait(0.5):
            step += 1
            job.run_phase("generate", step)
            write_checkpoint(job, step)
    return step - 1


def start_killed_parts(pool: RoutedPool, servers: RoutedServers, arguments: Sequence[object]) -> list[Process]:
    """Start all parts. Kill the first and a server once that part's link has carried `KILL_BYTES`."""

    def count_link_bytes() -> int:
        return pool.router.count_link_bytes(pool.client_hosts[:1], "sent" if arguments[0] == "import" else "received")

    kill_bytes, processes = count_link_bytes() + KILL_BYTES, start_commands(build_parts(pool.client_hosts, *arguments))
    has_started = wait_until(lambda: count_link_bytes() > kill_bytes, pool.options.timeout, poll_seconds=0.01)
    processes[0].kill()
    assert_true(has_started, f"{arguments} did not start")
    servers.stop_servers([1], signal_number=signal.SIGKILL)
    return processes


def resume_parts(pool: RoutedPool, processes: list[Process], archive: Path, arguments: Sequence[object]) -> Record:
    statuses = [process.wait() for process in processes]
    assert_true(statuses[0] < 0 and not any(statuses[1:]), f"{arguments} ended with {statuses}")
    return measure_parts(pool.client_hosts, archive, *arguments)


def measure_transfer_faults(pool: RoutedPool, result: Record) -> None:
    """Kill a part and a server in each direction, and restart from a pool with half as many servers again."""
    archive, options = write_first_step(pool), pool.options
    other_pool = LocalPool(pool.servers.directory.with_name("other-pool"), options.servers * 3 // 2)
    other_hosts, stop_event = pool.router.add_hosts(other_pool.server_count, options.server_mbit), threading.Event()
    with start_routed_pool(other_pool, other_hosts) as other_servers, ThreadPoolExecutor(1) as executor:
        other_pool.run_command("container", "create", options.container)
        export_arguments = ("export", options.container, archive, "--step", 1)
        import_arguments = ("import", archive, options.container, "--pool", other_pool.pool_path)
        try:
            processes = start_killed_parts(pool, pool.servers, export_arguments)
            job = executor.submit(continue_job, pool, stop_event)
            result["resumed_export"] = resume_parts(pool, processes, archive, export_arguments)
            processes = start_killed_parts(pool, other_servers, import_arguments)
            result["resumed_import"] = resume_parts(pool, processes, archive, import_arguments)
        finally:
            stop_event.set()
        result["concurrent_checkpoint_count"] = job.result()
        other_pool.export_variables()
        with pool.start_job(options.restart_ranks) as restart:
            result["restart"] = read_checkpoint(restart, 1) | {"verified_bytes": restart.byte_count}
    shutil.rmtree(archive)
