"""Files through the mount and through fsspec."""

from __future__ import annotations

import itertools
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import fsspec
import numpy

from bench.interfaces.trial import (
    Trial,
    generate_bytes,
    run_command,
    verify_equal,
)
from epochstore.files import FileSystem
from harness.mounts import Mount, start_mount


def run_on_mount(function: Callable[..., None], trial: Trial, **keywords: Any) -> None:
    """Call `function` with the product's container mounted at `trial.directory`."""
    if not trial.is_product:
        return function(trial, **keywords)
    trial.directory.rmdir()
    options = trial.options.mount_option
    with start_mount(trial.name, trial.directory, *options, stop_mount=Mount.terminate_process) as mount:
        trial.service_pids.append(mount.process.pid)
        return function(trial, **keywords)


def time_dd(trial: Trial, block_bytes: int, block_count: int, process_count: int = 1) -> None:
    source = trial.create_input_file(block_bytes * block_count)
    paths = [trial.directory / f"data{index}" for index in range(process_count)]
    with ThreadPoolExecutor(process_count) as executor:
        with trial.measure_calls("write"):
            list(
                executor.map(
                    lambda path: run_command("dd", f"if={source}", f"of={path}", f"bs={block_bytes}", "conv=fsync"),
                    paths,
                )
            )
        with trial.measure_reads("read"):
            list(executor.map(lambda path: run_command("dd", f"if={path}", "of=/dev/null", f"bs={block_bytes}"), paths))
    for path in paths:
        verify_equal(path.read_bytes(), generate_bytes(block_bytes * block_count))


def time_tree_commands(trial: Trial, file_count: int = 120) -> None:
    lengths = numpy.exp(numpy.random.default_rng(0).uniform(4, 13, file_count)).astype(int).tolist()
    files = {
        f"tree/d{index % 7}/d{index % 5}/f{index}": generate_bytes(length, index)
        for index, length in enumerate(lengths)
    }
    for name, data in files.items():
        (trial.input_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (trial.input_directory / name).write_bytes(data)
    archive, copy_directory = trial.input_directory / "tree.tar", trial.directory / "copy"
    run_command("tar", "-cf", archive, "-C", trial.input_directory, "tree")
    copy_directory.mkdir()
    with trial.measure_writes("tar_extract", file_count):
        run_command("tar", "-xf", archive, "-C", trial.directory)
    with trial.measure_writes("cp_recursive", file_count):
        run_command("cp", "-r", trial.input_directory / "tree", copy_directory)
    with trial.measure_reads("tar_create", file_count):
        run_command("tar", "-cf", trial.input_directory / "new.tar", "-C", trial.directory, "tree")
    for root, (name, data) in itertools.product([trial.directory, copy_directory], files.items()):
        verify_equal((root / name).read_bytes(), data)
    with trial.measure_writes("rm_recursive", 2 * file_count):
        run_command("rm", "-r", trial.directory / "tree", copy_directory)


def time_metadata_calls(trial: Trial, thread_count: int, file_count: int = 400) -> None:
    paths = [trial.directory / f"f{index}" for index in range(file_count)]

    def apply_to_paths(function: Callable[[Path], Any]) -> None:
        with ThreadPoolExecutor(thread_count) as executor:
            list(
                executor.map(lambda first: [function(path) for path in paths[first::thread_count]], range(thread_count))
            )

    with trial.measure_writes("create", file_count):
        apply_to_paths(lambda path: os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY)))
    with trial.measure_reads("stat", file_count):
        apply_to_paths(os.stat)
    with trial.measure_reads("ls_long", file_count):
        line_count = len(run_command("ls", "-l", trial.directory).splitlines())
    with trial.measure_writes("unlink", file_count):
        apply_to_paths(os.unlink)
    verify_equal((line_count, os.listdir(trial.directory)), (file_count + 1, []))


def open_file_system(trial: Trial) -> tuple[Any, str]:
    """Return a file system, and the path of a new directory in it."""
    file_system, root = (
        (FileSystem(trial.run), "/files")
        if trial.is_product
        else (fsspec.filesystem("file"), f"{trial.directory}/files")
    )
    file_system.mkdir(root)
    return file_system, root


def time_fsspec_small_files(trial: Trial, file_count: int = 200) -> None:
    file_system, root = open_file_system(trial)
    files = {f"{root}/f{index}": generate_bytes(1700, index) for index in range(file_count)}
    with trial.measure_writes("pipe_file", file_count):
        for path, data in files.items():
            file_system.pipe_file(path, data)
    copies = {f"{path}.copy": data for path, data in files.items()}
    with trial.measure_writes("pipe_many", file_count):
        file_system.pipe(copies)
    with trial.measure_reads("cat_file", file_count):
        actual = {path: file_system.cat_file(path) for path in files}
    with trial.measure_reads("cat_many", file_count):
        actual |= file_system.cat(list(copies))
    with trial.measure_reads("ls_detail", 2 * file_count):
        entry_count = len(file_system.ls(root, detail=True))
    with trial.measure_writes("rm_recursive", 2 * file_count):
        file_system.rm(root, recursive=True)
    verify_equal((actual, entry_count, file_system.exists(root)), (files | copies, 2 * file_count, False))


def time_fsspec_stream(trial: Trial, block_bytes: int, block_count: int) -> None:
    (file_system, root), expected = open_file_system(trial), generate_bytes(block_bytes * block_count)
    with trial.measure_writes("write"), file_system.open(f"{root}/data", "wb") as file:
        for offset in range(0, len(expected), block_bytes):
            file.write(memoryview(expected)[offset : offset + block_bytes])
    with trial.measure_reads("read"), file_system.open(f"{root}/data", "rb") as file:
        blocks = [file.read(block_bytes) for _ in range(block_count)]
    verify_equal(b"".join(blocks), expected)
