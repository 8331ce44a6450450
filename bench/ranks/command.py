"""Time checkpoints and a restart with one process per rank, and verify every element. Prints one JSON line per case.

Needs `epochstore` on PATH and the C library in PKG_CONFIG_PATH. README.md explains the figures.
"""

from __future__ import annotations

import argparse
import bisect
import contextlib
import itertools
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from bench.limits import measure_disk, measure_tcp
from bench.ranks.fields import write_fields
from bench.ranks.hosts import HostGroup, PhaseError, Report
from bench.ranks.job import WORKLOADS, Job, add_job_options, build_program, start_job
from bench.ranks.servers import LINK_FAULTS, Servers
from bench.ranks.unequal_racks import UnequalRacks
from bench.results import CODING_OVERHEAD, GIBIBYTE, print_result
from harness.loopback_links import BASE_PORT, LoopbackLinks
from harness.pool import LocalPool, Record

# 1,061,208 and 64,000 bytes are blocks with edges of 51 and 20 elements.
LIMITED_LINKS = "--servers 36 --ranks 512 --variables 12 --piece-bytes 1061208 --restart-ranks 343 --link-mbit 200"
CASES = {
    "large": "--servers 36 --ranks 216 --variables 36 --piece-bytes 1061208 --restart-ranks 125",
    "small": "--servers 36 --ranks 512 --variables 250 --piece-bytes 64000 --restart-ranks 343",
    "large-512": "--servers 512 --ranks 512 --variables 16 --piece-bytes 1061208 --restart-ranks 343",
    "small-512": "--servers 512 --ranks 1000 --variables 128 --piece-bytes 64000",
    "variables": "--servers 512 --ranks 4096 --variables 400 --piece-bytes 64 --attributes 3 --checkpoints 2",
    "full-size": "--servers 36 --ranks 8 --variables 400 --piece-bytes 2744000 --restart-ranks 12",
    # The main job's proportions, with a thousandth of its rates and of each rank's bytes.
    "scale-model": "--servers 20 --host-links 24 --link-mbit 200 --device-limits 23.84 --ranks 1536 "
    "--restart-ranks 1024 --workload columns --variables 20 --piece-bytes 150528",
    # Loopback links would limit this size, because one kernel thread passes all their packets.
    "scale-model-large": "--racks 36 --host-links 44 --link-mbit 400 --ranks 2816 --restart-ranks 1872 "
    "--workload columns --variables 20 --piece-bytes 150528",
    # The main job's pieces, with one stripe per rank. The rate is low enough for a development build on four cores.
    "unequal-racks": "--racks 32 --slow-racks 4 --link-mbit 20 --queue-kib 512 --ranks 256 --restart-ranks 168 "
    "--workload columns --variables 128 --piece-bytes 19200 --idle-seconds 1 --directory /dev/shm",
    "links": LIMITED_LINKS,
    "links-slow": f"{LIMITED_LINKS} --link-fault slow",
    "links-lossy": f"{LIMITED_LINKS} --link-fault lossy",
    "links-silent": f"{LIMITED_LINKS} --link-fault silent --link-fault-at 0.4",
    # With --fields, a rank has 52 x 52 columns of each field.
    "links-columns": f"{LIMITED_LINKS} --workload columns --variables 24 --piece-bytes 519168",
    "steady": "--servers 36 --ranks 216 --variables 36 --piece-bytes 1061208 --checkpoints 6 --keep 2",
} | {
    workload: f"--servers 36 --ranks 300 --variables 100 --piece-bytes 280000 --restart-ranks 177 --workload {workload}"
    for workload in WORKLOADS[1:]
}
# Readers of the previous checkpoint read this fraction of its variables.
READER_VARIABLE_FRACTION = 0.25
HOST_LINK_COUNT_MAX = 4096
TIME_OVER_LIMIT_TARGETS = {"checkpoint": 1.3, "restart": 1.5}
PERCENTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1}


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"sets of options, which explicit ones override: {', '.join(CASES)}")
    add_job_options(parser)
    add = parser.add_argument_group("run").add_argument
    add("--interleave", action="store_true", help="define each variable just before its put, with no barrier")
    add("--fields", type=Path, metavar="PATH", help="put a model's fields instead of incompressible bytes")
    add("--checkpoints", type=int, default=1)
    add("--keep", type=int, default=0, help="count of checkpoints that retention keeps (default: all)")
    add("--idle-seconds", type=float, default=3, help="pause after each commit and restart, before memory is sampled")
    add("--readers", type=int, default=0, help="ranks that read a quarter of the previous checkpoint during each one")
    add("--zipf-readers", action="store_true", help="those ranks choose their pieces with Zipf's distribution")
    add("--kill-signal", choices=["SIGKILL", "SIGSTOP"], default="SIGKILL", help="the signal of --kill-at")
    add("--kill-at", type=float, metavar="FRACTION", help="kill a server at this fraction of the last checkpoint")
    add("--binary", type=Path, default=Path("epochstore"))
    add("--program", type=Path, help="the rank program, which is compiled to this path unless it exists")
    add = parser.add_argument_group("a new pool on this host").add_argument
    add("--servers", type=int, default=36)
    add("--cluster-arguments", default="", help="further arguments of `epochstore cluster start`")
    add("--container-arguments", default="", help="further arguments of `epochstore container create`")
    add("--directory", type=Path, help="a directory on the disk to measure")
    add("--servers-down", type=int, default=0, help="repeat the restart with this many servers down")
    add("--discard-writes", metavar="GB_PER_SECOND", help="use the discarding device, which allows no reads")
    add("--device-limits", metavar="LIMITS", help="give each server a modelled disk, such as 20,server-13=5:15")
    add("--limit", choices=["disk", "tcp", "none"], help="measured before and after (default: disk; tcp if discarding)")
    add = parser.add_argument_group("limited links of a new pool; these need root, tc and nft").add_argument
    add("--link-mbit", type=float, help="Mbit/s of each server's link, in each direction")
    add("--host-links", type=int, default=0, metavar="COUNT", help="divide the ranks among hosts with such links")
    add("--queue-kib", type=int, default=2048, help="the queue in front of each link, which drops packets when full")
    add("--lossless", action="store_true", help="links slow their senders down instead of dropping packets")
    add("--link-fault", choices=LINK_FAULTS, help="one link has a quarter of the rate, 15%% loss, or no traffic")
    add("--link-fault-at", type=float, default=0, metavar="FRACTION", help="of the last checkpoint; 1 is after it")
    add = parser.add_argument_group("a new pool of racks, each with one link of --link-mbit").add_argument
    add("--racks", type=int, default=0, metavar="COUNT", help="each is one fault domain")
    add("--servers-per-rack", type=int, default=1, metavar="COUNT", help="--kill-at kills those of the last rack")
    add("--slow-racks", type=int, default=0, metavar="COUNT", help="racks with 20%% to 60%% of the rate at any time")
    add("--slow-delay", type=float, default=0, metavar="SECONDS", help="the packets of slow racks also arrive late")
    add("--seed", type=int, default=1, help="of the schedule of the slow racks")
    add("--log-directory", type=Path, help="receives the servers' logs")
    add = parser.add_argument_group("an existing pool, from one host or many").add_argument
    add("--pool", type=Path, help="the pool file")
    add("--hosts", type=int, default=1, help="count of hosts that run this command")
    add("--host-index", type=int, default=0, help="host 0 prints the result")
    add("--coordinator", metavar="HOST:PORT", help="the address on which host 0 listens")
    add("--client-hosts", type=int, help="only the first hosts run ranks (default: all)")
    add("--pid-files", type=Path, nargs="*", default=[], help="of this host's servers; --kill-at kills the last host's")
    add("--restart-command", help="a shell command that restarts this host's servers before the reads")
    return parser


def parse_options(case: str) -> argparse.Namespace:
    parser = build_parser()
    if case and case not in CASES:
        parser.error(f"unknown case {case!r}; expected one of {', '.join(CASES)}")
    options = parser.parse_args([*CASES.get(case, "").split(), *sys.argv[1:]])
    is_victim_host = options.kill_at is not None and options.host_index == options.hosts - 1
    has_link_option = options.link_fault or options.lossless or options.host_links
    has_timed_fault = options.kill_at is not None or options.link_fault_at
    for is_invalid, message in [
        (options.fields and options.workload != "columns", "--fields needs --workload columns"),
        (options.fields and has_timed_fault and options.checkpoints < 2, "a fault with --fields needs --checkpoints 2"),
        (options.interleave and options.root_defines, "--interleave cannot be combined with --root-defines"),
        (not 0 <= options.host_links <= HOST_LINK_COUNT_MAX, f"--host-links must be from 0 to {HOST_LINK_COUNT_MAX}"),
        (options.host_links and options.lossless, "--host-links cannot be combined with --lossless"),
        (min(options.ranks, options.checkpoints) < 1, "--ranks and --checkpoints must be positive"),
        (not 0 <= options.host_index < options.hosts, "--host-index must be from 0 to --hosts minus 1"),
        (not 0 <= (options.client_hosts or 0) <= options.hosts, "--client-hosts must be at most --hosts"),
        (options.hosts > 1 and not (options.pool and options.coordinator), "--hosts needs --pool and --coordinator"),
        (options.pool and options.servers_down, "--servers-down cannot be combined with --pool"),
        (options.pool and options.device_limits, "--device-limits cannot be combined with --pool"),
        ("=" in (options.device_limits or "").split(",")[0], "--device-limits must start with all servers' rate"),
        (options.discard_writes and options.readers, "--readers cannot be combined with --discard-writes"),
        (not 0 <= (options.kill_at or 0) <= 1, "--kill-at must be from 0 to 1"),
        (options.pool and is_victim_host and not options.pid_files, "--kill-at needs --pid-files on the last host"),
        (options.link_mbit is not None and options.link_mbit <= 0, "--link-mbit must be positive"),
        (options.link_mbit and options.pool, "--link-mbit cannot be combined with --pool"),
        (has_link_option and not options.link_mbit, "the link options need --link-mbit"),
        (not 0 <= options.link_fault_at <= 1, "--link-fault-at must be from 0 to 1"),
        (options.link_fault_at and not options.link_fault, "--link-fault-at needs --link-fault"),
        (options.link_fault and options.kill_at is not None, "--link-fault cannot be combined with --kill-at"),
        (options.link_fault and options.servers_down, "--link-fault cannot be combined with --servers-down"),
        (options.racks and not options.link_mbit, "--racks needs --link-mbit"),
        (options.racks and (options.link_fault or options.lossless), "--racks excludes --link-fault and --lossless"),
        (options.racks and options.servers_down, "--racks cannot be combined with --servers-down"),
        (not 0 <= options.slow_racks < max(1, options.racks), "--slow-racks must be from 0 to --racks minus 1"),
        (options.slow_delay < 0, "--slow-delay must not be negative"),
        (options.servers_per_rack < 1, "--servers-per-rack must be positive"),
    ]:
        if is_invalid:
            parser.error(message)
    if options.racks:
        options.servers = options.racks * options.servers_per_rack
    if options.restart_ranks is None:
        options.restart_ranks = options.ranks
    if options.discard_writes:
        options.restart_ranks = 0
    if options.device_limits:
        options.limit = "device"
    local_limit = "tcp" if options.discard_writes else "disk"
    options.limit = options.limit or ("none" if options.pool or options.link_mbit else local_limit)
    return options


def summarize_latencies(*reports: Report) -> dict[str, float]:
    """Return upper bounds of percentiles of the puts or gets of all ranks, in seconds."""
    entries = (entry for report in reports for entry in report.sums.items() if entry[0].startswith("latency_"))
    buckets = sorted((float(name.removeprefix("latency_")), count) for name, count in entries)
    totals = list(itertools.accumulate(count for _, count in buckets))
    return {name: buckets[bisect.bisect_left(totals, share * totals[-1])][0] for name, share in PERCENTILES.items()}


def summarize_phases(phases: dict[str, Report], idle: Report) -> Record:
    seconds = sum(report.maxima["seconds"] for report in phases.values())
    return {
        "gib": idle.sums["bytes"] / GIBIBYTE,
        "seconds": seconds,
        "gib_per_second": idle.sums["bytes"] / GIBIBYTE / seconds,
        "phase_seconds": {name: report.maxima["seconds"] for name, report in phases.items()},
        "latency_seconds": summarize_latencies(*phases.values()),
        "client_cpu_seconds": sum(report.sums["cpu_seconds"] for report in phases.values()),
        "client_wakeups": sum(report.sums["wakeups"] for report in phases.values()),
        "rank_sockets": max(report.maxima["sockets"] for report in phases.values()),
        "rank_threads": max(report.maxima["threads"] for report in phases.values()),
        "rank_peak_mib": idle.maxima["peak_mib"],
        "rank_idle_mib": idle.maxima["private_mib"],
    }


def measure_checkpoint(options: argparse.Namespace, servers: Servers, writers: Job, step: int, figures: Record) -> None:
    """Fill `figures`, which keeps those of the finished phases after an error."""
    byte_count = writers.run_phase("generate", step).sums["bytes"]
    with contextlib.ExitStack() as jobs:
        readers = None
        if options.readers and step > 1:
            variable_count = max(1, int(options.variables * READER_VARIABLE_FRACTION))
            overrides = {"variable_count": variable_count, "is_zipf": int(options.zipf_readers)}
            job = start_job(options, servers.hosts, options.readers, servers.rank_prefixes, **overrides)
            readers = jobs.enter_context(job)
            readers.run_phase("connect")
            readers.run_phase("open", step - 1)
        fault_fraction = options.link_fault_at if options.link_fault else options.kill_at
        with servers.measure_usage("write", byte_count, figures), contextlib.ExitStack() as faults:
            if fault_fraction is not None and step == options.checkpoints:
                faults.enter_context(servers.inject_fault_at(fault_fraction, byte_count, figures))
            names = ["begin", "define_put_flush"] if options.interleave else ["begin", "attach_define", "put_flush"]
            with servers.record_timeline("write", figures) as recorder:
                for name in [*names, "commit"]:
                    if readers and name == names[-1]:
                        readers.start_phase("read", step - 1)
                    recorder.run_phase(writers, name, step)
        if readers:
            try:
                with jobs.pop_all():
                    figures |= finish_readers(readers, step - 1)
            except PhaseError as error:
                figures["reader_error"] = str(error)
    figures |= summarize_phases(recorder.reports, measure_idle_and_close(options, writers))
    figures |= servers.compare_with_limit(figures, byte_count * servers.stored_bytes_per_byte)


def finish_readers(readers: Job, step: int) -> Record:
    report = readers.finish_phase()
    readers.run_phase("verify", step)
    readers.run_phase("close")
    return {
        "reader_gib": report.sums["bytes"] / GIBIBYTE,
        "reader_seconds": report.maxima["seconds"],
        "reader_latency_seconds": summarize_latencies(report),
    }


def measure_idle_and_close(options: argparse.Namespace, job: Job) -> Report:
    time.sleep(options.idle_seconds)
    idle = job.run_phase("idle")
    job.run_phase("close")
    return idle


def measure_restart(options: argparse.Namespace, servers: Servers, down_count: int, figures: Record) -> None:
    servers.restart_servers(down_count)
    with start_job(options, servers.hosts, options.restart_ranks, servers.rank_prefixes) as job:
        with (
            servers.measure_usage("read", job.byte_count, figures),
            servers.record_timeline("read", figures) as recorder,
        ):
            for name in ("connect", "open", "read"):
                recorder.run_phase(job, name, options.checkpoints)
        figures["verified_bytes"] = job.run_phase("verify", options.checkpoints).sums["bytes"]
        figures |= summarize_phases(recorder.reports, measure_idle_and_close(options, job))
    figures |= servers.compare_with_limit(figures, job.byte_count * servers.stored_bytes_per_byte / CODING_OVERHEAD)


def measure_job(options: argparse.Namespace, directory: Path, result: Record) -> None:
    hosts = HostGroup(options.host_index, options.hosts, options.coordinator, options.timeout)
    cluster_arguments, queue_kib = options.cluster_arguments.split(), None if options.lossless else options.queue_kib
    racks, links = UnequalRacks(options) if options.racks else None, None
    if options.link_mbit and not racks:
        links = LoopbackLinks(options.servers, options.host_links, options.link_mbit, queue_kib)
    cluster_arguments += ["--base-port", BASE_PORT] if links else []
    if options.discard_writes:
        os.environ["EPOCHSTORE_DISCARD_WRITES"] = options.discard_writes
    if options.device_limits:
        os.environ["EPOCHSTORE_DEVICE_LIMITS"] = options.device_limits
    with contextlib.ExitStack() as stack:
        pool = None if options.pool else LocalPool(directory / "pool", options.servers, options.binary)
        os.environ["EPOCHSTORE_POOL"] = str(pool.pool_path if pool else options.pool)
        if pool:
            if racks:
                options.pid_files = stack.enter_context(racks.run_pool(pool))
            else:
                stack.enter_context(pool.run_cluster(*cluster_arguments))
            pool.run_command("container", "create", options.container, *options.container_arguments.split())
        servers = Servers(options, hosts, None if racks else pool, links, racks)
        if pool and not racks and (options.link_fault == "silent" or options.kill_signal == "SIGSTOP"):
            stack.callback(pool.kill_running_servers, [servers.victim_index])
        with start_job(options, hosts, options.ranks, servers.rank_prefixes, keep_count=options.keep) as writers:
            result |= {"connect_seconds": writers.run_phase("connect").maxima["seconds"], "checkpoints": []}
            for step in range(1, options.checkpoints + 1):
                result["checkpoints"].append({})
                measure_checkpoint(options, servers, writers, step, result["checkpoints"][-1])
        if options.restart_ranks:
            measure_restart(options, servers, 0, result.setdefault("restart", {}))
            if options.servers_down:
                measure_restart(options, servers, options.servers_down, result.setdefault("degraded_restart", {}))
    if links:
        result["queue_drop_count"] = links.count_queue_drops()


def measure_limit(options: argparse.Namespace, directory: Path) -> dict[str, float]:
    """Return limits in GiB/s of application data, by the name of the share that each defines."""
    if options.limit == "device":
        rate = options.servers * float(options.device_limits.split(",")[0].split(":")[0]) / 1024
        return {"write": rate / CODING_OVERHEAD, "read": rate}
    if options.limit == "disk":
        disk = measure_disk(directory)
        return {name: rate / (1 if name == "read" else CODING_OVERHEAD) for name, rate in disk.items()}
    if options.limit == "tcp":
        return {"tcp": measure_tcp(directory)}
    return {}


def measure_case(options: argparse.Namespace, directory: Path, result: Record) -> None:
    options.program = (options.program or directory / "rank_checkpoint").resolve()
    if not options.program.exists():
        build_program(options.program)
    if options.fields:
        options.fields_path = directory / "fields"
        write_fields(options.fields, options.fields_path)
    before = measure_limit(options, directory)
    measure_job(options, directory, result)
    after = measure_limit(options, directory)
    result["limits"] = {name: [before[name], after[name]] for name in before}
    restarts = [result[name] for name in ("restart", "degraded_restart") if name in result]
    for name, rates in result["limits"].items():
        for figures in restarts if name == "read" else result["checkpoints"]:
            figures[f"{name}_share"] = figures["gib_per_second"] / statistics.mean(rates)
    if options.link_mbit and not options.racks:
        link_count = min(options.servers, options.host_links or options.servers)
        link_gib_per_second = link_count * options.link_mbit * 1e6 / 8 / GIBIBYTE
        for records, overhead in [(result["checkpoints"], CODING_OVERHEAD), (restarts, 1)]:
            for figures in records:
                figures["link_share"] = figures["gib_per_second"] * overhead / link_gib_per_second
    if reader_errors := [figures["reader_error"] for figures in result["checkpoints"] if "reader_error" in figures]:
        raise RuntimeError(f"readers failed: {'; '.join(reader_errors)}")


def print_summary(result: Record) -> None:
    """Print the main figures of a run with --racks to stderr."""
    operations = [("checkpoint", figures) for figures in result["checkpoints"]]
    for name, figures in operations + ([("restart", result["restart"])] if "restart" in result else []):
        print(
            f"{name}: {figures['seconds']:.1f} s, {figures['time_over_limit']:.2f} times the limit "
            f"(target {TIME_OVER_LIMIT_TARGETS[name]}); {figures['link_bytes_per_stored_byte']:.2f} link bytes per "
            f"stored byte; {figures['new_map_count']} new maps; CPU s: ranks {figures['client_cpu_seconds']:.1f}, "
            f"servers {figures['server_cpu_seconds']:.1f}; cores {figures['core_busy_share']:.0%} busy",
            file=sys.stderr,
        )


def main() -> None:
    cases = [(case, parse_options(case)) for case in build_parser().parse_args().cases or [""]]
    for case, options in cases:
        result: Record = {"case": case or options.workload}
        try:
            with tempfile.TemporaryDirectory(prefix="ranks-", dir=options.directory) as directory:
                measure_case(options, Path(directory).resolve(), result)
        except BaseException as error:
            result["error"] = str(error) or type(error).__name__
            raise
        finally:
            if options.host_index == 0:
                print_result(result)
        if options.racks and not options.host_links:
            print_summary(result)
