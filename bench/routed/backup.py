"""The rates of backups and restores, for one large array and for many small files."""

import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.results import CODING_OVERHEAD, GIBIBYTE
from bench.routed.pool import RoutedPool, add_limit, compute_link_seconds
from bench.routed.transfer import measure_commands
from harness.mounts import Mount, start_mount
from harness.pool import Record
from harness.processes import run_command

BLOCK_BYTES = 1 << 20
DIRECTORY_FILE_COUNT = 500
WRITER_COUNT = 16


def write_array(pool: RoutedPool) -> None:
    generator = random.Random(1)
    with subprocess.Popen(
        ["epochstore", "put", "array/large", "-"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
    ) as process:
        assert process.stdin
        for _ in range(pool.options.array_mib):
            process.stdin.write(generator.randbytes(BLOCK_BYTES))
    if process.returncode:
        raise RuntimeError(f"put ended with returncode={process.returncode}")


def write_files(pool: RoutedPool) -> None:
    options, path = pool.options, pool.servers.directory.with_name("mount")

    def fill_directory(first_index: int) -> None:
        directory, generator = path / str(first_index), random.Random(first_index)
        directory.mkdir()
        for index in range(first_index, min(first_index + DIRECTORY_FILE_COUNT, options.files)):
            (directory / str(index)).write_bytes(generator.randbytes(options.file_bytes))

    with start_mount("files", path, stop_mount=Mount.terminate_process), ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(fill_directory, range(0, options.files, DIRECTORY_FILE_COUNT)))


def measure_backup_rates(pool: RoutedPool, result: Record) -> None:
    options, host = pool.options, pool.client_hosts[0]
    directory = Path(options.archive_directory or pool.servers.directory, f"backups-{os.getpid()}")
    total_mbit = min(filter(None, [options.servers * options.server_mbit, options.client_mbit]))
    for name, write_contents in {"array": write_array, "files": write_files}.items():
        run_command("epochstore", "container", "create", name)
        write_contents(pool)
        run_command("epochstore", "wait")
        commands = {
            "backup": (1, "create", name, directory),
            "repeat": (0, "create", name, directory),
            "restore": (CODING_OVERHEAD, "restore", directory, f"{name}-restored"),
        }
        for command_name, (overhead, *arguments) in commands.items():
            figures = measure_commands([[*host.command_prefix, "epochstore", "backup", *arguments]], directory)
            limit_seconds = compute_link_seconds(figures["gib"] * GIBIBYTE * overhead, total_mbit)
            result[f"{name}_{command_name}"] = add_limit(figures, limit_seconds)
        shutil.rmtree(directory)
        for container in [name, f"{name}-restored"]:
            run_command("epochstore", "container", "delete", container, "--yes")
