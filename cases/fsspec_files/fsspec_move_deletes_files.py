"""`mv` of a list or a pattern must keep the contents of every file, whether it succeeds or raises.

Control: a list of files moves to a new directory.
Kind: a copy and a removal select different files.
"""

import contextlib

from epochstore.files import FileSystem
from support import assert_equal, assert_true, capture_refusal, run_case

FILES = {"/step-1/a": b"1a", "/step-1/b": b"1b", "/step-2/c": b"2c"}


def check_behaviour(pool):
    file_system = FileSystem(pool.open_run())

    def count_lost_files(move):
        file_system.pipe(FILES)
        capture_refusal(move, ValueError, OSError)
        stored = {file_system.cat_file(path) for path in file_system.find("/")}
        file_system.rm("/", recursive=True)
        return len(set(FILES.values()) - stored)

    def move_in_failed_transaction():
        with contextlib.suppress(ZeroDivisionError), file_system.transaction:
            file_system.mv(["/step-1/a"], ["/step-1/renamed"])
            raise ZeroDivisionError

    control_count = count_lost_files(lambda: file_system.mv(list(FILES), "/archive/"))
    assert_equal(control_count, 0, "unexpected failure of the control")
    moves = {
        "two lists of directories": lambda: file_system.mv(
            ["/step-1", "/step-2"], ["/old-1", "/old-2"], recursive=True
        ),
        "a pattern into a subdirectory": lambda: file_system.mv("/step-1/*", "/step-1/old/", recursive=True),
        "a list with a file that is already in the target": lambda: file_system.mv(
            ["/step-1/a", "/step-2/c"], "/step-2/"
        ),
        "a rotation": lambda: file_system.mv(["/step-1/b", "/step-1/a"], ["/step-1/c", "/step-1/b"]),
        "a list in a failed transaction": move_in_failed_transaction,
    }
    losses = {label: lost_count for label, move in moves.items() if (lost_count := count_lost_files(move))}
    assert_true(not losses, f"count of the {len(FILES)} files that mv destroyed: {losses}")
    return "every move keeps all files"


if __name__ == "__main__":
    run_case(check_behaviour)
