"""A restore that is suspended just before its last import must not recreate that checkpoint in the finished container.

The user deletes the checkpoint, also after a rollback.
"""

import os
import signal
import subprocess
from pathlib import Path
from unittest.mock import patch

from backups_support import start_backup_command
from support import assert_equal, assert_true, list_complete_steps, run_case, write_checkpoint


def start_suspended_restore(pool, directory, name, library):
    # The process opens each archive twice: to check it, and to import it.
    header = max(directory.glob("checkpoint-*/header"))
    with patch.dict(os.environ, LD_PRELOAD=str(library), STOP_PATH=str(header)):
        process = start_backup_command(pool, "restore", directory, name)
    assert_true(os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1]), f"the restore has not stopped at {header}")
    return process


def list_run_state(run):
    return [(item.id, item.step) for item in run.list_checkpoints()], [item.name for item in run.list_snapshots()]


def check_behaviour(pool):
    library, source = Path("stop.so").resolve(), Path(__file__).with_name("stop_at_second_open.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    run, directory = pool.open_run(), Path("backups")
    for step in [1, 2]:
        write_checkpoint(run, step)
    run.create_backup(directory)

    for name, has_rollback in [("restored", False), ("rolled-back", True)]:
        suspended = start_suspended_restore(pool, directory, name, library)
        process = start_backup_command(pool, "restore", directory, name)
        error = process.communicate()[1]
        assert_equal(process.returncode, 0, f"exit code of the second restore ({error})")
        restored = pool.open_run(name)
        if has_rollback:
            snapshots = [item for item in restored.list_snapshots() if item.name.startswith("checkpoint-")]
            restored.roll_back(max(snapshots, key=lambda item: item.epoch).name)
        restored.delete_checkpoint(2)
        expected_state = list_run_state(restored)
        suspended.send_signal(signal.SIGCONT)
        error = suspended.communicate()[1]
        assert_equal(list_complete_steps(restored), [1], f"steps of {name!r}")
        assert_true("another process has taken over" in error, f"the suspended restore reported {error!r}")
        assert_equal(list_run_state(restored), expected_state, f"attempts and snapshots of {name!r}")
    return f"the suspended process reported {error.splitlines()[-1:]}"


if __name__ == "__main__":
    run_case(check_behaviour)
