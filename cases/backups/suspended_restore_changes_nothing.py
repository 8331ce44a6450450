"""A restore that is suspended among the checkpoints must not change the container that other processes have completed meanwhile.

Three processes complete it at once. Its user then deletes a checkpoint and changes the retention.
"""

import signal
import time
from pathlib import Path

from archives_support import assert_only_checkpoints
from backups_support import start_backup_command
from support import (
    assert_equal,
    assert_true,
    list_complete_steps,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

STEPS = list(range(1, 21))


def count_restored_checkpoints(connection):
    names = [name for name in connection.list_containers() if name.startswith("restored")]
    return sum(
        item.name.startswith("checkpoint-") for name in names for item in connection.container(name).list_snapshots()
    )


def check_behaviour(pool):
    run, directory = pool.open_run(), Path("backups")
    run.set_retention(50)
    for step in STEPS:
        write_checkpoint(run, step)
    run.create_backup(directory)

    suspended = start_backup_command(pool, "restore", directory, "restored")

    # It runs for short intervals, so that it cannot finish between two counts.
    def advance_restore():
        suspended.send_signal(signal.SIGCONT)
        time.sleep(0.002)
        suspended.send_signal(signal.SIGSTOP)
        return count_restored_checkpoints(run.pool) > 0

    assert_true(wait_until(advance_restore, 120, poll_seconds=0.001), "the restore has imported no checkpoint")
    count = count_restored_checkpoints(run.pool)
    processes = [start_backup_command(pool, "restore", directory, "restored") for _ in range(3)]
    errors = [process.communicate()[1] for process in processes]
    assert_true("restored" in run.pool.list_containers(), f"no process has completed the restore: {errors}")
    restored = pool.open_run("restored")
    assert_equal((list_complete_steps(restored), restored.get_retention()), (STEPS, 50), "steps and retention")
    restored.delete_checkpoint(STEPS[-1])
    restored.set_retention(60)
    suspended.send_signal(signal.SIGCONT)
    error = suspended.communicate()[1]
    assert_equal((list_complete_steps(restored), restored.get_retention()), (STEPS[:-1], 60), "the user's changes")
    assert_equal(sorted(run.pool.list_containers()), ["restored", "run"], "containers")
    assert_only_checkpoints(restored)
    for step in STEPS[:-1]:
        verify_checkpoint(restored, step)
    return f"the process was suspended after {count} checkpoints, and reported {error.splitlines()[-1:]}"


if __name__ == "__main__":
    run_case(check_behaviour)
