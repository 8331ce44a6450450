"""While a file is renamed, after a process has found its old name gone, every process finds its new name, and the reverse.

The second lookup is made by the same process, by another process, and by another process as a listing.
Promises FS7 (a rename is atomic) and FS6 (renames and reads of one file are linearizable).
Fault: none. With CASE_CONTROL=1 the names are looked up only after each rename has returned.
"""

import contextlib
import itertools
import posixpath
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from array_support import PeerProcess
from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case

PHASE_SECONDS = 5 if IS_CONTROL else 25
OBSERVER_COUNT, DIRECTORY_COUNT = 4, 8


def format_path(index):
    """Every second rename moves the file to another directory."""
    return f"/directory-{index // 2 % DIRECTORY_COUNT}/file-{index}"


def open_tree():
    return FileSystem(epochstore.connect().container("run"))


def is_found(tree, path):
    return tree.exists(path)


def is_listed(tree, path):
    directory, name = posixpath.split(path)
    return name in map(posixpath.basename, tree.ls(directory, detail=False))


def observe_rename(tree, is_present, source, target, index, stop_event):
    """Return a description of two consecutive lookups that no atomic rename explains, or None."""
    while not stop_event.is_set():
        if index % 2 and not tree.exists(source):
            return None if is_present(target) else f"{source} did not exist, and after that {target} did not exist"
        if not index % 2 and tree.exists(target):
            return f"{target} existed, and after that {source} existed" if is_present(source) else None
    return None


def find_violation(tree, rename_indexes, second_lookups):
    deadline, stop_event, violations = time.monotonic() + PHASE_SECONDS, threading.Event(), []
    with ThreadPoolExecutor(OBSERVER_COUNT) as executor:
        try:
            while time.monotonic() < deadline and not violations:
                rename_index = next(rename_indexes)
                source, target = format_path(rename_index), format_path(rename_index + 1)
                if IS_CONTROL:
                    tree.replace(source, target)
                observers = [
                    executor.submit(observe_rename, tree, is_present, source, target, index, stop_event)
                    for index, is_present in enumerate(second_lookups)
                ]
                if not IS_CONTROL:
                    tree.replace(source, target)
                violations += filter(None, (observer.result() for observer in observers))
        finally:
            stop_event.set()
    return violations[0] if violations else None


def check_behaviour(pool):
    tree, rename_indexes = FileSystem(pool.open_run()), itertools.count()
    for index in range(DIRECTORY_COUNT):
        tree.makedirs(f"/directory-{index}")
    tree.pipe_file(format_path(0), b"contents")
    with contextlib.ExitStack() as stack:
        peers = [stack.enter_context(PeerProcess(open_tree)) for _ in range(OBSERVER_COUNT)]
        phases = {
            "same process": [tree.exists] * OBSERVER_COUNT,
            "other process": [peer.bind_function(is_found) for peer in peers],
            "other process, listing": [peer.bind_function(is_listed) for peer in peers],
        }
        results = {label: find_violation(tree, rename_indexes, lookups) for label, lookups in phases.items()}
    violations = [f"{label}: {violation}" for label, violation in results.items() if violation]
    assert_true(not violations, "; ".join(violations))
    return f"{next(rename_indexes)} renames were atomic"


if __name__ == "__main__":
    run_case(check_behaviour)
