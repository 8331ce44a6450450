"""A transfer that fails for a full disk, a full quota or an outage must publish nothing, and its repetition must resume.

`checkpoint verify` must fail during the outage, in which three servers of the source are down.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from archives_support import assert_only_checkpoints, start_second_pool
from support import (
    MIB,
    assert_equal,
    assert_true,
    capture_refusal,
    is_command_refusal,
    list_complete_steps,
    run_case,
    run_process,
    verify_checkpoint,
    write_checkpoint,
)

CHECKPOINT_BYTES = 260 * MIB


def assert_resumption(transfer, label):
    assert_true(transfer.is_complete, f"the {label} is incomplete")
    assert_true(transfer.transferred_bytes < 0.9 * CHECKPOINT_BYTES, f"the {label} started again: {transfer}")


def check_behaviour(pool):
    run, disk = pool.open_run(), Path("disk")
    write_checkpoint(run, 1, CHECKPOINT_BYTES)
    disk.mkdir()
    run_process("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk, check=True)
    result = pool.run_command("checkpoint", "export", "run", disk, check=False)
    assert_true(is_command_refusal(result) and "No space left" in result.stderr, f"a full disk gave {result}")
    assert_true(
        is_command_refusal(pool.run_command("checkpoint", "verify", "--archive", disk, check=False)), "verified"
    )
    run_process("mount", "-o", "remount,size=300m", disk, check=True)
    assert_resumption(run.export_checkpoint(disk), "export")

    with start_second_pool(5) as (second_pool, destination):
        second_pool.run_command("container", "create", "limited", "--quota", "200MiB")
        limited = destination.pool.container("limited")
        assert_true(capture_refusal(lambda: limited.import_checkpoint(disk), epochstore.NoSpaceError), "no quota")
        assert_equal(list_complete_steps(limited), [], "steps after the failure")
        second_pool.run_command("container", "set-quota", "limited", "none")
        assert_resumption(limited.import_checkpoint(disk), "import")
        verify_checkpoint(limited, 1)

        run.copy_checkpoint(destination, 1, part=(0, 2))
        source = pool.open_run(timeout=2)
        pool.kill_running_servers([3, 4, 5])
        calls = [source.verify_checkpoint, lambda: source.copy_checkpoint(destination)]
        with ThreadPoolExecutor() as executor:
            errors = list(executor.map(lambda call: capture_refusal(call, epochstore.Error), calls))
        assert_true(all(errors), f"calls succeeded during the outage: {errors}")
        assert_equal(list_complete_steps(destination), [], "steps during the outage")
        pool.start_servers()
        assert_resumption(pool.open_run().copy_checkpoint(destination), "copy")
        verify_checkpoint(destination, 1)
        assert_only_checkpoints(destination)
    return "the export, the import and the copy resumed"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
