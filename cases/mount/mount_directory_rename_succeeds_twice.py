"""Of two hosts that make the same rename of a directory, exactly one succeeds (FS6, FS7).

The target is in the same parent or another, and is absent or an empty directory that the kernel has cached. The delayed
caller is inside or outside its mount's PID namespace. Kind: plain use; a race between two hosts. The case needs root.
"""

import itertools
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mount_unidentified_directory_rename_fails import mount_without_tracing

from files_support import mount_container
from support import LocalPool, assert_equal, run_case

ROUND_COUNT = 20


def try_rename(directory: Path, source: str, target: str, delay_seconds: float) -> bool:
    time.sleep(delay_seconds)
    try:
        (directory / source).rename(directory / target)
    except FileNotFoundError:
        return False
    return True


def check_behaviour(pool: LocalPool) -> str:
    generator, durations = random.Random(0), [0.01]
    with (
        mount_container(pool, "second") as second,
        mount_container(pool, "tracing") as tracing,
        mount_without_tracing() as first,
        ThreadPoolExecutor(1) as executor,
    ):
        for name in ("pending", "running"):
            (second / name).mkdir()
        variants = itertools.product(range(ROUND_COUNT), (first, tracing.path), ("pending", "running"), (False, True))
        for index, (_, directory, parent, has_target) in enumerate(variants):
            source, target = f"pending/{index}", f"{parent}/{index}-claimed"
            for name in (source, target) if has_target else (source,):
                (directory / name).mkdir()
            delay_seconds = generator.uniform(0, statistics.median(durations))
            delayed_rename = executor.submit(try_rename, directory, source, target, delay_seconds)
            start_time = time.monotonic()
            has_succeeded = try_rename(second.path, source, target, 0)
            durations.append(time.monotonic() - start_time)
            label = f"successful renames to {directory.name}/{target} with {has_target=}"
            assert_equal(has_succeeded + delayed_rename.result(), 1, label)
    return f"exactly one rename succeeded for each of {index + 1} directories"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
