"""An incremental backup must copy only what has changed, and its restore must equal the source in every attribute.

Between the backups, files are deleted, truncated, extended, overwritten and renamed, and the container is rolled back.
"""

import os
import shutil
from pathlib import Path

from archives_support import start_second_pool
from backups_support import assert_equal_trees, describe_tree
from mount_support import mount_container
from support import MIB, assert_equal, assert_true, make_values, run_case, wait_until

DIRECTORY_COUNT = 12


def create_tree(root):
    for index in range(DIRECTORY_COUNT):
        directory = root / f"day-{index}" / "output"
        directory.mkdir(parents=True)
        for file_index in range(12):
            (directory / f"part-{file_index}").write_bytes(make_values(index * 100 + file_index, 8 * file_index**3))
        if index % 2:
            os.utime(directory, ns=(0, index * 10**17 + 123))
    for name in ["deleted", "truncated", "overwritten"]:
        (root / name).write_bytes(make_values(len(name), 20 * MIB))
    (root / "link").symlink_to("../../outside")
    (root / os.fsdecode(b"line\n\xff")).write_bytes(b"odd name")


def change_tree(root):
    (root / "deleted").unlink()
    os.truncate(root / "truncated", MIB + 1)
    os.truncate(root / "truncated", 3 * MIB)
    with (root / "overwritten").open("r+b") as file:
        for offset in [5, 16 * MIB - 2, 40 * MIB]:
            file.seek(offset)
            file.write(b"changed")
    shutil.rmtree(root / "day-0")
    (root / "day-1").rename(root / "day-2" / "moved")
    (root / "day-3/output/part-3").rename(root / "day-4/output/part-4")
    (root / "day-5/output/part-5").chmod(0o400)
    os.chown(root / "day-5/output/part-6", 7, 8)
    os.utime(root / "day-6/output/part-6", ns=(0, 10**18 + 1))


def check_behaviour(pool):
    run, directory, trees = pool.open_run(), Path("backups"), []

    def back_up_container():
        trees.append(describe_tree(pool, "run"))
        return run.create_backup(directory).byte_count

    with mount_container("run", "first") as root:
        create_tree(root)
        run.create_snapshot("created")
        assert_true(back_up_container() > 60 * MIB, "the first backup is too small")
        assert_equal(back_up_container(), 0, "bytes without a change")
        change_tree(root)
    pool.run_command("wait", "--timeout", 120)
    changed_bytes = back_up_container()
    assert_true(changed_bytes < MIB // 8, f"the backup of the changes has {changed_bytes} bytes")
    run.roll_back("created")
    assert_true(back_up_container() < 41 * MIB, "the backup after the rollback has unchanged files")

    with start_second_pool(5) as (second_pool, destination):
        for number, tree in enumerate(trees, 1):
            destination.pool.restore_backup(directory, f"restored-{number}", number=number, redundancy="3x")
            assert_equal_trees(describe_tree(second_pool, f"restored-{number}"), tree, f"backup {number}")
        # Only 21 MiB of its 60 remain.
        is_freed = wait_until(lambda: second_pool.get_live_bytes("restored-3") < 23 * MIB, 120)
        assert_true(is_freed, f"the restore keeps {second_pool.get_live_bytes('restored-3')} bytes")
        with mount_container("restored-3", "second", "--pool", str(second_pool.pool_path)) as root:
            old_time = (root / "day-7/output").stat().st_mtime_ns
            with (root / "truncated").open("ab") as file:
                file.write(b"appended")
            shutil.rmtree(root / "day-2")
            (root / "day-7/output/new").write_bytes(b"new")
        tree = describe_tree(second_pool, "restored-3")
        assert_equal((tree["truncated"]["size"], "day-2" in tree), (3 * MIB + 8, False), "the changed restore")
        assert_true(tree["day-7/output"]["time"] > old_time, "a new file has not advanced its directory's time")
    return f"{len(trees)} restores equal their sources; the changes took {changed_bytes} bytes"


if __name__ == "__main__":
    run_case(check_behaviour)
