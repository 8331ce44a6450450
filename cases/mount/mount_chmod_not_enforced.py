"""With `--allow-other`, a call is refused once another host's `chmod` or `chown` has returned (FS12, FS14).

Eight processes of root overwrite parts of the file on the other user's host. `stat` there shows the new mode and owner.
That user's later `open` and `truncate` must fail after `chmod 600`, and the former owner's `chmod` after `chown`. Each
call must succeed before the change, and so must an `open` that only a supplementary group permits. Control: nothing
writes the file. The case needs root.
Kind: plain use; the kernel discards attributes that a write has overtaken, and checks the old mode.
"""

import collections
import os
import time

from files_support import PROCESSES, mount_container, run_in_background
from support import IS_CONTROL, assert_equal, assert_true, run_case

OTHER_USER_ID, SUPPLEMENTARY_GROUP_ID, ROUND_COUNT = 65534, 4321, 10
CONTENTS = b"secret  " * 64
REFUSAL_EXIT_CODE = 13


def overwrite_slot(stop_event, path, index):
    descriptor = os.open(path, os.O_WRONLY)
    while not stop_event.is_set():
        os.pwrite(descriptor, b"secret  ", 8 * index)


def read_file():
    with open("data", "rb") as file:
        assert file.read(6) == b"secret"


def truncate_file():
    os.truncate("data", len(CONTENTS) - 8)


def change_mode():
    os.chmod("data", 0o666)


# By name: the call, and the file's (user, group, mode) that permit it and that forbid it.
CHECKS = {
    "open": (read_file, (0, 0, 0o644), (0, 0, 0o600)),
    "truncate": (truncate_file, (0, 0, 0o666), (0, 0, 0o600)),
    "chmod": (change_mode, (OTHER_USER_ID, 0, 0o666), (0, 0, 0o666)),
    "open by group": (read_file, (0, SUPPLEMENTARY_GROUP_ID, 0o640), (0, 0, 0o640)),
}


def is_permitted(function, directory):
    """Call `function` in `directory` as the other user."""

    def run_child():
        os.chdir(directory)
        os.setgroups([SUPPLEMENTARY_GROUP_ID])
        os.setgid(OTHER_USER_ID)
        os.setuid(OTHER_USER_ID)
        try:
            function()
        except PermissionError:
            os._exit(REFUSAL_EXIT_CODE)

    process = PROCESSES.Process(target=run_child)
    process.start()
    process.join()
    assert_true(
        process.exitcode in (0, REFUSAL_EXIT_CODE), f"unexpected exit code {process.exitcode} of {function.__name__}"
    )
    return process.exitcode == 0


def set_permissions(path, user_id, group_id, mode):
    os.chown(path, user_id, group_id)
    os.chmod(path, mode)


def check_behaviour(pool):
    violation_counts = collections.Counter()
    with mount_container(pool, "first", "--allow-other") as first, mount_container(pool, "second") as second:
        (first / "data").write_bytes(CONTENTS)
        with run_in_background(overwrite_slot, [(first / "data", index) for index in range(0 if IS_CONTROL else 8)]):
            for name, (function, permitting, forbidding) in [*CHECKS.items()] * ROUND_COUNT:
                os.truncate(first / "data", len(CONTENTS))
                set_permissions(first / "data", *permitting)
                assert_true(is_permitted(function, first.path), f"unexpected refusal of a permitted {name}")
                set_permissions(second / "data", *forbidding)
                time.sleep(0.2)
                status = (first / "data").stat()
                assert_equal((status.st_uid, status.st_gid, status.st_mode & 0o777), forbidding, "user, group and mode")
                violation_counts[name] += is_permitted(function, first.path)
    detail = f"forbidden calls of another user that succeeded, of {ROUND_COUNT} each: {dict(violation_counts)}"
    assert_true(violation_counts.total() == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
