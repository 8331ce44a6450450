"""A server must refuse another server's data directory, and no data may be lost by such a start (OP11, FM4).

Each server has two disks. While the pool is stopped, the second disks of three servers are attached to the wrong
hosts. The operator starts the pool, notices the mistake after 15 s, stops it, and puts the disks back. Every
checkpoint must then be readable. A server may refuse to start, or run without the directory, but it must not use the
directory, and every block with data in its segment files must remain.
Kind: a configuration error, without any damage. Only the directory that has `pool/` names its server, so the others are
accepted, and their fragments are deleted as garbage. The control moves the first disks instead, which have `pool/`.
"""

import json
import time
from pathlib import Path

from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    describe_process,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

MISCONFIGURED_SERVERS = [0, 1, 2]
STEP_COUNT = 4
MISCONFIGURED_SECONDS = 15
# Younger fragments are not collected, because their commit could still arrive.
DATA_AGE_SECONDS = 80
BLOCK_BYTES = 4096


def rotate_directories(directories):
    temporary_path = directories[0].rename(directories[0].with_name("temporary"))
    for destination, source in zip(directories, [*directories[1:], temporary_path]):
        source.rename(destination)


def hash_data_blocks(directory):
    """Return the file name, offset and hash of each block of the segment files that is not all zeros."""
    blocks = set()
    for path in directory.glob("segment-*"):
        data = path.read_bytes()
        for offset in range(0, len(data), BLOCK_BYTES):
            if (block := data[offset : offset + BLOCK_BYTES]) != bytes(len(block)):
                blocks.add((path.name, offset, hash(block)))
    return blocks


def list_accepting_servers(pool, directories):
    """Return the misconfigured servers that run and report another server's directory as active."""
    running_indexes = [index for index in MISCONFIGURED_SERVERS if pool.is_server_running(index)]
    if not running_indexes:
        return []
    servers = json.loads(pool.run_command("status", "--json", check=False).stdout or "{}").get("servers", [])
    return [
        server["id"]
        for server in servers
        for device in server.get("devices") or []
        if server["id"] in running_indexes and Path(device["directory"]) in directories and device["state"] == "active"
    ]


def check_behaviour(pool):
    for step in range(STEP_COUNT):
        write_checkpoint(pool.open_run(), step, 48 * MIB)
    time.sleep(DATA_AGE_SECONDS)
    pool.stop_servers()
    directories = [pool.list_directories(index)[0 if IS_CONTROL else 1] for index in MISCONFIGURED_SERVERS]
    original_blocks = [hash_data_blocks(directory) for directory in directories]
    rotate_directories(directories)
    pool.start_servers("--timeout", 15, check=False)
    time.sleep(MISCONFIGURED_SECONDS)
    accepting_indexes = list_accepting_servers(pool, directories)
    pool.stop_servers()
    rotate_directories(directories[::-1])
    changed_counts = [
        len(blocks - hash_data_blocks(directory)) for blocks, directory in zip(original_blocks, directories)
    ]
    result = pool.start_servers("--timeout", 30, check=False)
    summary = (
        f"servers {accepting_indexes} used another server's directory, and {changed_counts} of "
        f"{[len(blocks) for blocks in original_blocks]} blocks were changed"
    )
    assert_true(result.returncode == 0, f"{summary}; start with the correct disks: {describe_process(result)}")
    with assert_success(f"{summary}; with every disk back in its server, a read"):
        for step in range(STEP_COUNT):
            verify_checkpoint(pool.open_run(timeout=10), step)
    assert_true(not accepting_indexes and not any(changed_counts), summary)
    return f"{summary}; all data is readable"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--targets", 2))
