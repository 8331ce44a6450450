"""Of two hosts that rename the same file to the same name, exactly one succeeds; the other gets ENOENT (FS6, FS7).

This is how workers claim jobs: `rename("pending/N", "running/N")`. For half of the files the workers have an open
descriptor, and for half of each kind another process on the later worker's host polls the target with `stat`. Control:
all processes use one mount.
Kind: plain use; a race between two hosts.
"""

import collections
import os
import random
import time

from files_support import PROCESSES, mount_container, run_in_background, wait_while_progressing
from support import IS_CONTROL, assert_true, run_case

TIMEOUT_SECONDS = 900
JOB_COUNT = 1000
VARIANTS = ["closed", "open", "closed and polled", "open and polled"]


def get_variant(index):
    return VARIANTS[index % len(VARIANTS)]


def poll_target(stop_event, mount, job_index):
    while not stop_event.is_set():
        index = job_index.value
        os.path.exists(mount / f"running/{index}") if "polled" in get_variant(index) else time.sleep(0.001)


def claim_jobs(mount, barrier, job_index, results, is_delayed):
    outcomes, durations = [], [0.01]
    for index in range(JOB_COUNT):
        descriptor = os.open(mount / f"pending/{index}", os.O_RDONLY) if "open" in get_variant(index) else None
        if is_delayed:
            job_index.value = index
        barrier.wait()
        if is_delayed:
            time.sleep(random.uniform(0, 1.5 * sorted(durations)[len(durations) // 2]))
        start_time = time.monotonic()
        try:
            os.rename(mount / f"pending/{index}", mount / f"running/{index}")
            outcomes.append("success")
        except OSError as error:
            outcomes.append("ENOENT" if isinstance(error, FileNotFoundError) else error.strerror)
        durations.append(time.monotonic() - start_time)
        if descriptor is not None:
            os.close(descriptor)
    results.put(outcomes)


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "pending").mkdir()
        (first / "running").mkdir()
        for index in range(JOB_COUNT):
            (first / f"pending/{index}").touch()
        barrier, job_index, results = PROCESSES.Barrier(2), PROCESSES.Value("i", lock=False), PROCESSES.Queue()
        later_mount = first if IS_CONTROL else second
        with run_in_background(poll_target, [(later_mount, job_index)]):
            for mount, is_delayed in ((first, False), (later_mount, True)):
                PROCESSES.Process(target=claim_jobs, args=(mount, barrier, job_index, results, is_delayed)).start()
            has_ended = wait_while_progressing(lambda: not results.empty(), lambda: job_index.value, timeout_seconds=60)
            assert_true(has_ended, f"the renames of job_index={job_index.value} did not return within 60 s")
            pairs = [sorted(pair) for pair in zip(*(results.get(timeout=60) for _ in range(2)), strict=True)]
    violation_counts = collections.Counter(
        f"{get_variant(index)}: {' and '.join(pair)}"
        for index, pair in enumerate(pairs)
        if pair != ["ENOENT", "success"]
    )
    assert_true(
        not violation_counts,
        f"outcomes of both renames, of {JOB_COUNT // len(VARIANTS)} files each: {dict(violation_counts)}",
    )
    return f"exactly one rename succeeded for each of {JOB_COUNT} files"


if __name__ == "__main__":
    run_case(check_behaviour)
