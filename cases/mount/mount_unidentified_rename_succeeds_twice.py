"""Of two hosts that make the same rename, only one succeeds, also if a mount cannot identify its caller (FS6, FS7).

Control: the mount shares the program's PID namespace. Kind: plain use; a race between two hosts. The case needs root.
"""

import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mount_unidentified_directory_rename_fails import mount_without_tracing

from files_support import mount_container
from support import LocalPool, assert_equal, run_case

DURATION_SECONDS = 10


def claim_job(mount_directory: Path, index: int, delay_seconds: float) -> bool:
    time.sleep(delay_seconds)
    try:
        (mount_directory / f"pending/{index}").rename(mount_directory / f"running/{index}")
    except FileNotFoundError:
        return False
    return True


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "second") as second, mount_without_tracing() as first, ThreadPoolExecutor(1) as executor:
        for name in ("pending", "running"):
            (first / name).mkdir()
        index, durations, deadline = 0, [0.01], time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            (second / f"pending/{index}").touch()
            delayed_claim = executor.submit(claim_job, first, index, random.uniform(0, statistics.median(durations)))
            start_time = time.monotonic()
            has_succeeded = claim_job(second.path, index, 0)
            durations.append(time.monotonic() - start_time)
            assert_equal(has_succeeded + delayed_claim.result(), 1, f"file {index}, successful renames")
            index += 1
    return f"exactly one rename succeeded for each of {index} files"


if __name__ == "__main__":
    run_case(check_behaviour)
