"""Writes and verifies the pools that 0.6.0 left without the tolerance of a rack, although they had nine.

With the command and the Python package of that release, this writes a missing fixture:

    PYTHONPATH=$PWD CASE_DIRECTORY=$(mktemp -d) unshare --net sh -c 'ip link set lo up && python "$PWD/cases/rack_upgrade_support.py" SCENARIO'
"""

import signal
import sys

from rack_support import CHUNK_BYTES, RackPool, wait_for_status
from support import MIB, LocalPool, assert_equal, assert_success, assert_true, run_case, run_process
from upgrade_support import BASE_PORT, get_fixture_path

FORMAT_VERSION = 6
GROUP_COUNT = 20
INITIAL_RACKS = [index // 2 for index in range(18)]
# The racks of the servers that each scenario adds.
ADDED_RACKS = {"concentrated-stripes": list(range(9)), "raised-limit": [0, 0]}


def create_servers(pool: LocalPool) -> RackPool:
    servers = RackPool(pool)
    servers.addresses = [f"127.0.0.1:{BASE_PORT + index}" for index in range(len(servers.addresses))]
    return servers


def make_chunk(chunk: int) -> bytes:
    """Return bytes whose fragments differ from each other, and keep the archive small."""
    return b"".join(bytes([(chunk + index) % 256]) * (MIB // 16) for index in range(32))


def stop_rack(servers: RackPool, rack: int) -> list[int]:
    indexes = [index for index, other in enumerate(servers.racks) if other == rack]
    servers.stop_servers(indexes, signal.SIGKILL)
    wait_for_status(servers.pool, lambda status: status["down_servers"] == indexes)
    return indexes


def write_fixture(pool: LocalPool, scenario: str) -> str:
    archive_path = get_fixture_path(scenario, FORMAT_VERSION)
    assert_true(not archive_path.exists(), f"{archive_path} exists and must not change")
    servers = create_servers(pool).create_pool(INITIAL_RACKS, "--groups", GROUP_COUNT)
    servers.extend_pool(ADDED_RACKS[scenario])
    array = pool.open_run("arrays").open_array("data", create=True)
    for chunk in range(GROUP_COUNT):
        array.write(chunk * CHUNK_BYTES, make_chunk(chunk))
    wait_for_status(pool, lambda status: status["tolerated_domain_failure_count"] == 1)
    if scenario == "raised-limit":
        pool.run_command("pool", "drain", 10)
        pool.run_command("wait", "--timeout", 120)
        pool.run_command("pool", "reintegrate", 10)
    else:
        pool.run_command("pool", "maintain", "rack2", "--for", "1h")
        pool.run_command("pool", "maintain", "rack2", "--end")
        indexes = stop_rack(servers, 1)
        pool.run_command("wait", "--timeout", 120)
        servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 120)
    status = wait_for_status(pool, lambda status: status["health"] == "healthy")
    assert_equal(status["tolerated_domain_failure_count"], 0, "tolerated_domain_failure_count")
    servers.stop_servers()
    options = ["--hole-detection=raw", "--exclude=*.log", "--owner=0", "--group=0", "-I", "xz -9"]
    run_process("tar", "-cSf", archive_path, *options, ".", cwd=pool.directory, check=True)
    return f"{archive_path.stat().st_size} bytes"


def verify_fixture(pool: LocalPool, scenario: str) -> str:
    """Start the pool, wait for it, and read all data without rack 0."""
    pool.directory.mkdir()
    run_process("tar", "-xf", get_fixture_path(scenario, FORMAT_VERSION), cwd=pool.directory, check=True)
    servers = create_servers(pool)
    servers.racks = INITIAL_RACKS + ADDED_RACKS[scenario]
    servers.start_servers(range(len(servers.racks)))
    pool.run_command("wait", "--all-up", "--timeout", 120)
    wait_for_status(pool, lambda status: status["tolerated_domain_failure_count"] == 1)
    rebuilt_count = pool.get_status()["rebuilt_stripe_count"]
    stop_rack(servers, 0)
    with assert_success("a read without rack 0"):
        array = pool.open_run("arrays").open_array("data")
        for chunk in range(GROUP_COUNT):
            data = make_chunk(chunk)
            assert_true(array.read(chunk * CHUNK_BYTES, len(data)).value == data, f"chunk {chunk} has other bytes")
    return f"{rebuilt_count} stripes have moved"


if __name__ == "__main__":
    run_case(lambda pool: write_fixture(pool, sys.argv[1]), creates_cluster=False)
