"""Writes and verifies the pools that 0.4.0 left when all its servers were killed under load.

With the command and the Python package of 0.4.0, this writes a missing fixture:

    CASE_DIRECTORY=$(mktemp -d) unshare --net sh -c 'ip link set lo up && python "$PWD/cases/upgrade_support.py" SCENARIO'
"""

import json
import signal
import sys
import time
from pathlib import Path

from load_support import LoadProcess, verify_loads
from replica_support import kill_servers
from support import LocalPool, assert_equal, assert_true, run_case, run_process

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "crates/cli/tests/fixtures"
# The pool map stores addresses. Each case has its own network namespace.
BASE_PORT = 9410
# The servers that are down at the first start after the upgrade, by scenario.
SKIPPED_SERVERS = {"killed": "1,4", "extended": None, "degraded": "2", "pending": None}


def get_fixture_path(scenario: str) -> Path:
    return FIXTURE_DIRECTORY / f"{scenario}-pool-format-4.tar.xz"


def write_fixture(pool: LocalPool, scenario: str) -> str:
    archive_path, counts_by_name = get_fixture_path(scenario), {}
    assert_true(scenario in SKIPPED_SERVERS, f"scenario={scenario} is not one of {list(SKIPPED_SERVERS)}")
    assert_true(not archive_path.exists(), f"{archive_path} exists and must not change")
    assert_equal(pool.run_command("--version").stdout.split()[1], "0.4.0", "version of epochstore")
    pool.create_cluster("--base-port", BASE_PORT, "--groups", 12, "--capacity", "512MiB")
    load = LoadProcess("first")
    load.wait_for_acknowledgments(3)
    counts_by_name["first"] = load.kill_process()
    # The restart moves the first load into index checkpoints. The second stays in the logs.
    pool.stop_servers()
    pool.start_servers()
    if scenario == "extended":
        pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 4)
        pool.server_count += 4
    elif scenario == "degraded":
        pool.kill_server(int(SKIPPED_SERVERS[scenario]))
    load = LoadProcess("second")
    load.wait_for_acknowledgments(3)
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


def verify_fixture(pool: LocalPool, scenario: str) -> str:
    """Verify the acknowledged operations at the first start, and after a rebuild, new writes and two failures."""
    pool.directory.mkdir()
    run_process("tar", "-xf", get_fixture_path(scenario), cwd=pool.directory, check=True)
    counts_by_name = json.loads((pool.directory / "acknowledged.json").read_text())
    pool.start_servers(*(["--skip", SKIPPED_SERVERS[scenario]] if SKIPPED_SERVERS[scenario] else []))
    verify_loads(counts_by_name)
    pool.start_servers()
    load = LoadProcess("upgraded")
    load.wait_for_acknowledgments(3)
    counts_by_name["upgraded"] = load.kill_process()
    pool.run_command("wait", "--all-up", "--timeout", 120)
    kill_servers(pool, [0, 3])
    verify_loads(counts_by_name)
    return f"{sum(sum(counts.values()) for counts in counts_by_name.values())} acknowledged operations are readable"


if __name__ == "__main__":
    run_case(lambda pool: write_fixture(pool, sys.argv[1]), creates_cluster=False)
