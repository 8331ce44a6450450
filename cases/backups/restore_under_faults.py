"""A restore into a pool of another size must publish the whole backup or nothing, whenever it is killed.

Its first process is suspended in the full backup, and continues after the publication, when it must change nothing.
The next ones are killed after increasing delays, and a server is killed meanwhile.
"""

import itertools
import signal
import subprocess
from pathlib import Path

import numpy

from archives_support import assert_only_checkpoints, start_second_pool
from backups_support import start_backup_command
from support import MIB, assert_equal, assert_true, make_values, run_case, verify_checkpoint, wait_until

ARRAY_BYTES = 96 * MIB
STEPS = [1, 2, 3]


def write_step(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("field", (MIB,), "u8")[:] = make_values(step, 8 * MIB)
        checkpoint.define("total", (8,), "i8", incremental=True)[step:] = step


def count_read_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[1])


def restore_with_kills(second_pool, destination, directory):
    """Return the count of the killed processes."""
    for index in itertools.count():
        process = start_backup_command(second_pool, "restore", directory, "restored", "--redundancy", "6+2")
        if index == 3:
            second_pool.kill_server(1)
        try:
            errors = process.communicate(timeout=0.03 * 1.25**index)[1]
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
        else:
            assert_true(process.returncode == 0, f"the restore failed: {errors}")
        if "restored" in destination.pool.list_containers():
            return index
        assert_true(process.returncode != 0, "the restore succeeded without a container")


def check_behaviour(pool):
    run, directory = pool.open_run(), Path("backups")
    for step in STEPS:
        expected = make_values(step, ARRAY_BYTES // step)
        run.open_array("large", create=True).punch(0, ARRAY_BYTES)
        run.open_array("large").write(0, expected)
        run.open_object(1).put("step", "last", b"%d" % step)
        write_step(run, step)
        run.create_backup(directory)

    with start_second_pool(9) as (second_pool, destination):
        suspended = start_backup_command(second_pool, "restore", directory, "restored", "--redundancy", "6+2")
        has_started = wait_until(lambda: count_read_bytes(suspended) > 8 * MIB, 60, poll_seconds=0.001)
        suspended.send_signal(signal.SIGSTOP)
        assert_true(has_started, "the restore did not start")
        kill_count = restore_with_kills(second_pool, destination, directory)
        restored = destination.pool.container("restored")
        with restored.begin_checkpoint(4) as checkpoint:
            checkpoint.define("total", (8,), "i8", incremental=True)[7] = 4
            suspended.send_signal(signal.SIGCONT)
            errors = suspended.communicate()[1]
        assert_equal(sorted(destination.pool.list_containers()), ["restored", "run"], "containers")
        assert_true(restored.open_array("large").read().value == expected.tobytes(), "the array differs")
        assert_equal(restored.open_object(1).get("step", "last").value.value, b"3", "the value")
        assert_equal([entry.step for entry in restored.list_checkpoints()], [*STEPS, 4], "steps")
        assert_only_checkpoints(restored)
        for step in STEPS:
            verify_checkpoint(restored, step)
        with restored.open_checkpoint() as checkpoint:
            assert_true(numpy.array_equal(checkpoint["total"][:], [0, 1, 2, 3, 3, 3, 3, 4]), "total differs")
    return f"the restore is whole after {kill_count} kills; the suspended process reported {errors.splitlines()[-1:]}"


if __name__ == "__main__":
    run_case(check_behaviour)
