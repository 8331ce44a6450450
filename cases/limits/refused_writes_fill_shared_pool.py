"""A team whose quota is full must not take the pool's space from other teams.

Eight processes of a team with a quota of 16 MiB repeat a write of 32 MiB after each `NoSpace`, as the documentation
advises. Another team keeps two checkpoints of 32 MiB in the same pool, which has 1.5 GiB.
Expected: every checkpoint of the other team succeeds.
Promises: LI7 (the overshoot is about one write per group), LI2; docs/operations/security.md (a client fills the disks only
"without a quota").
Fault: none. In the control the team at its quota does not write.
"""

import multiprocessing
import time

import epochstore
from access_support import create_team, open_team_container
from support import IS_CONTROL, MIB, assert_true, describe_error, run_case, write_checkpoint

WRITER_COUNT = 8
DURATION_SECONDS = 80


def repeat_refused_write(path, stop_event):
    array = open_team_container(path).open_array("output", create=True)
    data = bytes(32 * MIB)
    while not stop_event.is_set():
        try:
            array.write(0, data)
        except epochstore.NoSpaceError:
            time.sleep(1)


def check_behaviour(pool):
    full_path, other_path = create_team(pool, "full", "--quota", "16MiB"), create_team(pool, "other")
    context = multiprocessing.get_context("spawn")
    stop_event = context.Event()
    for _ in range(0 if IS_CONTROL else WRITER_COUNT):
        context.Process(target=repeat_refused_write, args=(full_path, stop_event), daemon=True).start()
    run = open_team_container(other_path)
    run.set_retention(2)
    step, errors, peak_bytes, longest_seconds = 0, [], 0, 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        step, start_time = step + 1, time.monotonic()
        try:
            write_checkpoint(run, step, 32 * MIB)
        except epochstore.Error as error:
            errors.append(describe_error(error))
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        peak_bytes = max(peak_bytes, pool.get_status()["stored_bytes"])
        time.sleep(2)
    stop_event.set()
    summary = f"the pool stored up to {peak_bytes // MIB} MiB, and the longest checkpoint took {longest_seconds:.0f} s"
    assert_true(not errors, f"{len(errors)} of {step} checkpoints of the other team failed; {summary}; {errors[:1]}")
    return f"{step} checkpoints succeeded; {summary}"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--capacity", "256MiB"))
