"""Corruption that a scrub has found must be repaired before `wait` returns, also after a restart (OP15, OP16, FM12).

One server's segments have flipped bits. The operator runs `pool scrub`, restarts that server, and runs `wait --all-up`.
In every second round all other servers restart instead, so that the leaders of the damaged groups change.
The pool then claims to tolerate two failures, so a second scrub must find nothing.
Kind: one corrupt disk and a restart. Leaders drop a restarted holder's damage records, and only check that its fragments
exist. The control awaits the repair before the restart.
"""

import contextlib
import os
import signal

from harness.block_devices import FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import run_wait
from support import IS_CONTROL, MIB, assert_true, run_case, wait_until, write_checkpoint

CORRUPT_SERVER = 0
STEP_COUNT = 2
# The restart must precede the end of the repair. With a fast disk that is a race, and a slower one decides it.
FLUSH_DELAY_MICROSECONDS = 80_000
ROUND_COUNT = 4
FLIP_INTERVAL_BYTES = 200_000


def flip_bits(path, extra_offset):
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        # The header and the summary stay intact.
        for offset in range(
            FLIP_INTERVAL_BYTES // 2 + extra_offset, path.stat().st_size - FLIP_INTERVAL_BYTES, FLIP_INTERVAL_BYTES
        ):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def check_behaviour(pool):
    pool.create_cluster()
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=512)
    directory = move_target(pool, CORRUPT_SERVER, 0, disk.mount_point)
    pool.start_servers()
    for step in range(STEP_COUNT):
        write_checkpoint(pool.open_run(), step, 32 * MIB)
    for round_index in range(ROUND_COUNT):
        for path in directory.glob("segment-*"):
            flip_bits(path, round_index)
        other_indexes = [index for index in range(pool.server_count) if index != CORRUPT_SERVER]
        restarted_indexes = other_indexes if round_index % 2 else [CORRUPT_SERVER]
        pids = [pool.get_server_pid(index) for index in restarted_indexes]
        disk.set_faults(flush_delay_microseconds=FLUSH_DELAY_MICROSECONDS)
        pool.run_command("pool", "scrub")
        if IS_CONTROL:
            assert_true(run_wait(pool, 60, "--all-up"), "unexpected failure of `wait --all-up` before the restart")
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not any(map(pool.is_server_running, restarted_indexes)), timeout_seconds=10)
        pool.start_servers()
        disk.clear_faults()
        assert_true(run_wait(pool, 60, "--all-up"), "unexpected failure of `wait --all-up`")
        status = pool.get_status()
        pool.run_command("pool", "scrub")
        run_wait(pool, 60, "--all-up")
        remaining_count = pool.get_status()["corrupt_fragment_count"] - status["corrupt_fragment_count"]
        assert_true(
            remaining_count == 0,
            f"round {round_index}: after a restart of servers {restarted_indexes}, `wait` succeeded with "
            f"health={status['health']} and tolerated_failure_count="
            f"{status['tolerated_failure_count']}, but a second scrub found {remaining_count} corrupt fragments",
        )
    return f"no corrupt fragment remained in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
