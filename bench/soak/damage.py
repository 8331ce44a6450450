"""Damages the files of a pool's servers, and checks that it repairs them or fails loudly."""

from __future__ import annotations

import argparse
import itertools
import os
import random
import signal
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from bench.pool.measured_pool import MeasuredPool, start_measured_pool
from bench.results import MEBIBYTE, print_record

SERVER_COUNT = 8
BLOCK_BYTES = 4096
SCRUB_INTERVAL_SECONDS = 4

Damage = Callable[[random.Random, list[Path]], None]


def list_written_blocks(path: Path) -> list[int]:
    """Return the offsets of the blocks that are not all zeros. Files are preallocated, so many are."""
    contents = path.read_bytes()
    return [
        start for start in range(0, len(contents), BLOCK_BYTES) if contents[start : start + BLOCK_BYTES].strip(b"\0")
    ]


def overwrite_range(path: Path, offset: int, contents: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())


def flip_bits(rng: random.Random, paths: list[Path]) -> None:
    for path in paths:
        contents, blocks = path.read_bytes(), list_written_blocks(path)
        for start in rng.sample(blocks, min(len(blocks), 8)):
            offset = start + rng.randrange(len(contents[start : start + BLOCK_BYTES].rstrip(b"\0")))
            overwrite_range(path, offset, bytes([contents[offset] ^ 1 << rng.randrange(8)]))


def zero_blocks(rng: random.Random, paths: list[Path]) -> None:
    for path in paths:
        blocks = list_written_blocks(path)
        for start in rng.sample(blocks, min(len(blocks), 4)):
            overwrite_range(path, start, bytes(min(BLOCK_BYTES, path.stat().st_size - start)))


def truncate_files(rng: random.Random, paths: list[Path]) -> None:
    for path in paths:
        os.truncate(path, rng.randrange(max(list_written_blocks(path), default=0) + 64))


def swap_files(rng: random.Random, paths: list[Path]) -> None:
    """Exchange pairs of files, within a server or between two, by name or by contents."""
    for first, second in zip(paths[::2], paths[1::2], strict=False):
        if rng.random() < 0.5:
            temporary = first.parent.parent / "swapped"
            first.rename(temporary)
            second.rename(first)
            temporary.rename(second)
        else:
            first_contents, second_contents = first.read_bytes(), second.read_bytes()
            first.write_bytes(second_contents)
            second.write_bytes(first_contents)


def swap_namesakes(rng: random.Random, paths: list[Path]) -> None:
    """Exchange files of the same name, whose formats match. With all of them exchanged, a directory would be the
    other server's, and would be refused."""
    for name in rng.sample(["superblock", "identity", "raft-log", "segment-00000000"], 3):
        swap_files(rng, [path for path in paths if path.name == name])


DAMAGES: list[Damage] = [
    flip_bits,
    zero_blocks,
    truncate_files,
    swap_files,
    swap_namesakes,
]


def damage_servers(rng: random.Random, pool: MeasuredPool, victims: Sequence[int], damage: Damage) -> None:
    """Damage all or a random half of the victims' files. Running victims are paused, so that no file is deleted."""
    pool.signal_servers(pool.select_running_servers(victims), signal.SIGSTOP)
    try:
        directories = [pool.get_server_directory(victim) / "data" for victim in victims]
        paths = sorted(path for directory in directories for path in directory.rglob("*") if path.is_file())
        damage(rng, rng.sample(paths, len(paths) // rng.choice([1, 1, 2])))
    finally:
        pool.signal_servers(pool.select_running_servers(victims), signal.SIGCONT)


class DamageTest:
    """A pool with one array whose contents are known."""

    def __init__(self, pool: MeasuredPool, seed: int) -> None:
        self.pool, self.rng = pool, random.Random(seed)
        self.expected = bytearray(48 * MEBIBYTE)
        pool.run_command("container", "create", "soak", "--history-window", 1)
        self.write_range(0, len(self.expected))

    def write_range(self, offset: int, length: int) -> None:
        input_path = self.pool.directory / "input"
        self.expected[offset : offset + length] = contents = self.rng.randbytes(length)
        input_path.write_bytes(contents)
        self.pool.run_command("put", "soak/field", input_path, "--offset", offset)

    def verify_array(self, may_fail: bool = False) -> bool:
        """Return whether the read succeeded. Even a failed one must return a prefix of the array."""
        result = self.pool.run_binary_command("get", "soak/field")
        if result.returncode and not may_fail:
            raise RuntimeError(f"get failed: {result.stderr!r}")
        if result.stdout != (self.expected[: len(result.stdout)] if result.returncode else self.expected):
            raise RuntimeError(f"get returned wrong bytes, with exit status {result.returncode}")
        return result.returncode == 0

    def run_round(self, damage: Damage, is_running: bool, repair: str) -> None:
        pool, start_time = self.pool, time.monotonic()
        # At least one victim is a voter of the pool service.
        victims = [self.rng.choice(pool.get_status()["service_voters"])]
        victims.append(self.rng.choice([index for index in range(SERVER_COUNT) if index not in victims]))
        print_record("damaging", damage=damage.__name__, is_running=is_running, repair=repair, victims=str(victims))
        if not is_running:
            pool.kill_running_servers(victims)
        damage_servers(self.rng, pool, victims, damage)
        pool.start_servers()
        self.verify_array()
        self.write_range(self.rng.randrange(len(self.expected) - MEBIBYTE), MEBIBYTE)
        if repair == "requested":
            pool.run_command("pool", "scrub")
        else:
            time.sleep(3 * SCRUB_INTERVAL_SECONDS)
        pool.wait_until_settled()
        # The repair is complete only if the victims can restart from their files and stand in for two other servers.
        others = self.rng.sample([index for index in range(SERVER_COUNT) if index not in victims], 2)
        pool.kill_running_servers(range(SERVER_COUNT))
        pool.start_servers("--skip", ",".join(map(str, others)))
        self.verify_array()
        pool.start_servers()
        pool.wait_until_settled()
        print_record("repaired", seconds=time.monotonic() - start_time)


def run_damage(arguments: argparse.Namespace) -> None:
    """Every kind of damage on two servers, stopped and running; then on too many."""
    options = ("--targets", arguments.targets)
    with start_measured_pool(arguments.binary, arguments.directory, SERVER_COUNT, *options) as pool:
        if arguments.repair == "background":
            for index in range(SERVER_COUNT):
                with (pool.get_server_directory(index) / "server.toml").open("a") as config:
                    config.write(f"scrub_interval_seconds = {SCRUB_INTERVAL_SECONDS}\n")
            pool.stop_servers()
            pool.start_servers()
        test = DamageTest(pool, arguments.seed)
        for damage, is_running in test.rng.sample([*itertools.product(DAMAGES, (False, True))], 2 * len(DAMAGES)):
            test.run_round(damage, is_running, arguments.repair)
        damage = test.rng.choice(DAMAGES)
        damage_servers(test.rng, pool, range(5), damage)
        print_record("five servers damaged", damage=damage.__name__, is_readable=test.verify_array(may_fail=True))
        pool.kill_running_servers(range(SERVER_COUNT))
        pool.run_binary_command("cluster", "start", "--dir", pool.directory)
        print_record("all servers restarted", is_readable=test.verify_array(may_fail=True))
