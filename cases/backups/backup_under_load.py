"""A backup must have the state of its snapshot and a whole checkpoint, while a job and a file writer keep writing.

The job keeps only its latest checkpoint. Each backup is killed and repeated, and one server is killed meanwhile. The
restores go to a pool of another size and redundancy.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from archives_support import assert_only_checkpoints, finish_transfers, start_second_pool
from backups_support import assert_equal_trees, describe_tree, find_backup_snapshot, start_backup_command
from mount_support import mount_container
from support import (
    MIB,
    assert_equal,
    assert_true,
    list_complete_steps,
    make_values,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

ROUND_COUNT = 3
FILE_COUNT = 20


def run_job(run, stop_event):
    for step in itertools.count(2):
        write_checkpoint(run, step, 4 * MIB)
        if stop_event.wait(0.1):
            return


def write_files(root, stop_event, acknowledged):
    """Replace files in turn. `counter` has the index of the last."""
    for index in itertools.count():
        for name, contents in [(f"file-{index % FILE_COUNT}", make_values(index, 40_000)), ("counter", b"%d" % index)]:
            (root / "partial").write_bytes(contents)
            (root / "partial").rename(root / name)
        acknowledged.append(index)
        if stop_event.wait(0.01):
            return


def back_up_with_faults(pool, directory, kills_server):
    existing = {*directory.glob("backup-*/header")}
    process = start_backup_command(pool, "create", "run", directory)
    has_started = wait_until(lambda: {*directory.glob("backup-*/header")} - existing, 60, poll_seconds=0.001)
    process.kill()
    assert_true(has_started, f"the backup did not start: {process.communicate()}")
    process.wait()
    process = start_backup_command(pool, "create", "run", directory)
    if kills_server:
        pool.kill_server(2)
    finish_transfers([process])
    return epochstore.list_backups(directory)[-1]


def check_behaviour(pool):
    run, directory, stop_event, acknowledged, rounds = pool.open_run(), Path("backups"), threading.Event(), [], []
    run.set_retention(1)
    write_checkpoint(run, 1, 4 * MIB)
    array = run.open_array("large", create=True)
    with mount_container("run", "writer") as root, ThreadPoolExecutor() as executor:
        tasks = [
            executor.submit(run_job, run, stop_event),
            executor.submit(write_files, root, stop_event, acknowledged),
        ]
        try:
            assert_true(wait_until(lambda: acknowledged, 60), "no file was written")
            for round_index in range(ROUND_COUNT):
                array.write(0, make_values(round_index, 40 * MIB))
                index_min, step_min = acknowledged[-1], list_complete_steps(run)[-1]
                backup = back_up_with_faults(pool, directory, kills_server=round_index == 1)
                assert_true(max(backup.checkpoint_steps) >= step_min, f"{backup} lacks step {step_min} and later ones")
                tree = describe_tree(pool, "run", "--snapshot", find_backup_snapshot(run))
                rounds.append((backup, index_min, tree))
        finally:
            stop_event.set()
        for task in tasks:
            task.result()
    assert_equal(
        [backup.number for backup in epochstore.list_backups(directory) if not backup.base_number], [1], "full"
    )
    assert_equal(sorted(directory.rglob("*partial*")), [], "partial files")

    with start_second_pool(9) as (second_pool, destination):
        for round_index, (backup, index_min, tree) in enumerate(rounds):
            name = f"restored-{round_index}"
            second_pool.run_command(
                "backup", "restore", directory, name, "--number", backup.number, "--redundancy", "5+2"
            )
            assert_equal_trees(describe_tree(second_pool, name), tree, name)
            with mount_container(name, name, "--pool", str(second_pool.pool_path)) as root:
                assert_true(int((root / "counter").read_text()) >= index_min, f"{name} lacks file {index_min}")
            restored = destination.pool.container(name)
            expected = make_values(round_index, 40 * MIB).tobytes()
            assert_true(restored.open_array("large").read().value == expected, f"the array of {name} differs")
            assert_equal(list_complete_steps(restored), backup.checkpoint_steps, "steps")
            assert_only_checkpoints(restored)
            verify_checkpoint(restored, backup.checkpoint_steps[-1])
            write_checkpoint(restored, 10**6)
            assert_equal(list_complete_steps(restored), [10**6], "steps after the job's next checkpoint")
    return f"{ROUND_COUNT} restores equal their snapshots, after {len(acknowledged)} replaced files"


if __name__ == "__main__":
    run_case(check_behaviour)
