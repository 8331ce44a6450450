"""A disk whose owner nothing proves must stay unchanged and appear in `status`, until the operator adopts it.

Under the old release, server 2 is excluded and its fragments are rebuilt. At the upgrade its second disk is attached to server 3: first as
that server's only disk, then beside its own, then as a draining one, and finally with `--adopt`.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promise: OP11. Kind: an operator's mistake.
"""

import os
from pathlib import Path

from harness.servers import ServerProcesses
from support import MIB, assert_equal, assert_true, describe_process, run_case, wait_until

EXCLUDED_INDEX, HOST_INDEX = 2, 3


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*")}


def count_nonzero_bytes(directory: Path) -> int:
    return sum(len(contents) - contents.count(0) for contents in read_files(directory).values())


def list_unverified_directories(servers):
    devices = [device for server in servers.get_status()["servers"] for device in server["devices"]]
    return [Path(device["directory"]) for device in devices if device["state"] == "unverified"]


def check_behaviour(pool):
    servers, contents = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), os.urandom(4 * MIB).hex()
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 1, "--capacity", "128MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run", "--redundancy", "2+2")
    servers.run_command("put", "run/array", "-", input=contents)
    # A hash chooses each fragment's disk, and any server accepts one without fragments.
    while count_nonzero_bytes(servers.list_directories(EXCLUDED_INDEX)[1]) < MIB // 8:
        servers.run_command("put", "run/array", "-", input=contents)
    pool.kill_server(EXCLUDED_INDEX)
    servers.run_command("pool", "exclude", servers.load_configuration(EXCLUDED_INDEX)["listen"])
    servers.run_command("wait", "--timeout", 90)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    directory, own_directories = servers.list_directories(EXCLUDED_INDEX)[1], servers.list_directories(HOST_INDEX)
    servers, expected_files = ServerProcesses(pool), read_files(directory)
    servers.start_servers(set(range(pool.server_count)) - {EXCLUDED_INDEX, HOST_INDEX})

    servers.update_configuration(HOST_INDEX, directories=[directory])
    command = ("server", "--config", servers.get_server_directory(HOST_INDEX) / "server.toml")
    for arguments, expected_error in [((), "add an empty directory"), (("--adopt", "."), "must name an existing one")]:
        result = servers.run_command(*command, *arguments, check=False, timeout=60)
        assert_true(result.returncode == 1 and expected_error in result.stderr, describe_process(result))

    for active, draining in [([directory], []), ([], [directory])]:
        servers.update_configuration(HOST_INDEX, directories=active + own_directories, draining_directories=draining)
        servers.start_servers([HOST_INDEX])
        servers.run_command("wait", "--all-up", "--timeout", 60)
        servers.run_command("put", "run/new", "-", input=contents)
        servers.run_command("pool", "scrub")
        wait_until(lambda: list_unverified_directories(servers) == [directory], timeout_seconds=30)
        assert_equal(list_unverified_directories(servers), [directory], "unverified directories")
        assert_true("--adopt" in str(servers.get_status()["problems"]), "`status` does not name the remedy")
        servers.stop_servers([HOST_INDEX])
        assert_true(read_files(directory) == expected_files, f"the disk was changed with draining={draining}")

    servers.update_configuration(HOST_INDEX, directories=[directory, *own_directories], draining_directories=[])
    for arguments in [("--adopt", directory), ()]:
        servers.stop_servers([HOST_INDEX])
        servers.start_servers([HOST_INDEX], arguments=arguments)
        servers.run_command("wait", "--all-up", "--timeout", 60)
        assert_equal(list_unverified_directories(servers), [], f"unverified directories with arguments={arguments}")
    for name in ("array", "new"):
        assert_true(servers.run_command("get", f"run/{name}").stdout == contents, f"run/{name} has wrong bytes")
    return "the disk was unchanged until its adoption"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, creates_cluster=False)
