"""Writes and verifies the pools that earlier releases left when all their servers were killed under load.

With the command and the Python package of a release, this writes a missing fixture of its disk format:

    PYTHONPATH=$PWD CASE_DIRECTORY=$(mktemp -d) unshare --net sh -c 'ip link set lo up && python "$PWD/cases/upgrade_support.py" SCENARIO'
"""

import json
import shutil
import signal
import sys
import time
from pathlib import Path

import epochstore
from harness.process_faults import kill_servers
from load_support import JOB_WORKLOAD_TYPES, WORKLOAD_TYPES, LoadProcess, Values, continue_jobs, verify_loads
from support import LocalPool, assert_true, capture_refusal, run_case, run_process

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "crates/cli/tests/fixtures"
# The pool map stores addresses. Each case has its own network namespace.
BASE_PORT = 9410
# The servers that are down at the first start after the upgrade, by scenario.
SKIPPED_SERVERS = {"killed": "1,4", "extended": None, "degraded": "2", "pending": None, "replaced": "2"}


def get_fixture_path(scenario: str, format_version: int = 4) -> Path:
    return FIXTURE_DIRECTORY / f"{scenario}-pool-format-{format_version}.tar.xz"


def start_load(pool: LocalPool, name: str) -> LoadProcess:
    """Start all workloads, and create a valid and a revoked credential for their container."""
    load = LoadProcess(name, WORKLOAD_TYPES + JOB_WORKLOAD_TYPES)
    load.wait_for_acknowledgments(3)
    for state in ("valid", "revoked"):
        pool.run_command("credential", "create", "--container", name, "--output", pool.directory / f"{name}.{state}")
    pool.run_command("credential", "revoke", pool.directory / f"{name}.revoked")
    return load


def verify_credentials(pool: LocalPool, name: str, value_count: int) -> None:
    Values(epochstore.connect(pool.directory / f"{name}.valid"), name).verify_operations(value_count)
    path = pool.directory / f"{name}.revoked"
    error = capture_refusal(lambda: epochstore.connect(path).container(name), epochstore.PermissionDeniedError)
    assert_true(isinstance(error, epochstore.PermissionDeniedError), f"{path.name} gives {error!r}")


def write_fixture(pool: LocalPool, scenario: str) -> str:
    format_version = int(pool.run_command("--version").stdout.split()[-1].rstrip(")"))
    archive_path, counts_by_name = get_fixture_path(scenario, format_version), {}
    assert_true(scenario in SKIPPED_SERVERS, f"scenario={scenario} is not one of {list(SKIPPED_SERVERS)}")
    assert_true(not archive_path.exists(), f"{archive_path} exists and must not change")
    pool.create_cluster("--base-port", BASE_PORT, "--groups", 12, "--capacity", "512MiB")
    counts_by_name["first"] = start_load(pool, "first").kill_process()
    # The restart moves the first load into index checkpoints. The second stays in the logs.
    pool.stop_servers()
    pool.start_servers()
    if scenario in ("extended", "replaced"):
        added_count = 4 if scenario == "extended" else 1
        pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", added_count)
        pool.server_count += added_count
    if scenario == "replaced":
        # The added server replaces server 2, and then server 4 returns with an empty disk.
        pool.run_command("wait", "--all-up", "--timeout", 120)
        pool.kill_server(2)
        pool.run_command("pool", "exclude", f"127.0.0.1:{BASE_PORT + 2}")
        pool.kill_server(4)
        shutil.rmtree(pool.list_data_directories()[4])
        pool.start_servers("--skip", 2)
    elif scenario == "degraded":
        pool.kill_server(2)
    load = start_load(pool, "second")
    if scenario == "pending":
        # Until the failover, only the groups without a replica on this server log their intents.
        pool.signal_server(5, signal.SIGSTOP)
        time.sleep(0.2)
    kill_servers(pool, list(filter(pool.is_server_running, range(pool.server_count))))
    counts_by_name["second"] = load.kill_process()
    (pool.directory / "acknowledged.json").write_text(json.dumps(counts_by_name))
    options = ["--hole-detection=raw", "--exclude=log", "--exclude=pid", "--owner=0", "--group=0", "-I", "xz -9"]
    run_process("tar", "-cSf", archive_path, *options, ".", cwd=pool.directory, check=True)
    return f"{archive_path.stat().st_size} bytes: {counts_by_name}"


def verify_fixture(pool: LocalPool, scenario: str, format_version: int = 4) -> str:
    """Verify the acknowledged operations at the first start, and after a rebuild, new writes and two failures.

    The fixtures of format 4 have neither the `JOB_WORKLOAD_TYPES` nor credentials.
    """
    pool.directory.mkdir()
    run_process("tar", "-xf", get_fixture_path(scenario, format_version), cwd=pool.directory, check=True)
    counts_by_name = json.loads((pool.directory / "acknowledged.json").read_text())
    pool.start_servers(*(["--skip", SKIPPED_SERVERS[scenario]] if SKIPPED_SERVERS[scenario] else []))
    verify_loads(counts_by_name)
    for name, counts in counts_by_name.items() if format_version > 4 else []:
        verify_credentials(pool, name, counts[Values.__name__])
    pool.start_servers()
    continue_jobs(counts_by_name)
    load = LoadProcess("upgraded")
    load.wait_for_acknowledgments(3)
    counts_by_name["upgraded"] = load.kill_process()
    pool.run_command("wait", "--all-up", "--timeout", 120)
    kill_servers(pool, [0, 3])
    verify_loads(counts_by_name)
    return f"{sum(sum(counts.values()) for counts in counts_by_name.values())} acknowledged operations are readable"


if __name__ == "__main__":
    run_case(lambda pool: write_fixture(pool, sys.argv[1]), creates_cluster=False)
