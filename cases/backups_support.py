"""Backups and restores as processes, and the comparison of file trees, for the cases in backups/."""

import hashlib
import itertools
import os
import stat
import subprocess

from mount_support import mount_container
from support import assert_equal, assert_true

_MOUNT_INDEXES = itertools.count()


def start_backup_command(pool, *arguments):
    command = ["epochstore", "--pool", pool.pool_path, "backup", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def find_backup_snapshot(run):
    names = [snapshot.name for snapshot in run.list_snapshots() if snapshot.name.startswith("backup-")]
    assert_equal(len(names), 1, "snapshots after a complete backup")
    return names[0]


def describe_node(path):
    status = path.lstat()
    if stat.S_ISDIR(status.st_mode):
        contents = None
    else:
        contents = os.readlink(path) if path.is_symlink() else hashlib.sha256(path.read_bytes()).hexdigest()
    return {"mode": status.st_mode, "owner": status.st_uid, "size": status.st_size, "time": status.st_mtime_ns} | {
        "contents": contents
    }


def describe_tree(pool, container_name, *arguments):
    """Return the attributes and the digest of every path of a new mount."""
    with mount_container(
        container_name, f"mount-{next(_MOUNT_INDEXES)}", "--pool", str(pool.pool_path), *arguments
    ) as root:
        return {str(path.relative_to(root)): describe_node(path) for path in [root, *root.rglob("*")]}


def assert_equal_trees(actual, expected, label):
    paths = [path for path in sorted({*actual, *expected}) if actual.get(path) != expected.get(path)]
    details = [(path, actual.get(path), expected.get(path)) for path in paths[:2]]
    assert_true(not paths, f"{label}: {len(paths)} paths differ, as (path, actual, expected): {details}")
