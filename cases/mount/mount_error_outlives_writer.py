"""After a failed writer has closed a file and space has been freed, a new descriptor must be able to rewrite the file.

A reader, such as `tail -f`, keeps the file open meanwhile. Control: a file without a reader.
Kind: an error is stored in shared state and is never cleared.
"""

import contextlib
import os

from file_job_support import fill_pool, mount_container
from support import MIB, assert_true, capture_refusal, run_case, wait_until


def try_rewrite(path):
    with contextlib.suppress(OSError):
        path.write_bytes(b"x" * MIB)
        return path.read_bytes() == b"x" * MIB
    return False


def check_behaviour(pool):
    with mount_container(pool, "host") as directory:
        control_path, log_path = directory / "control", directory / "log"
        control_path.touch()
        log_path.touch()
        with open(log_path, "rb"):
            fill_pool(directory / "filler")
            for path in (control_path, log_path):
                refusal = capture_refusal(lambda: path.write_bytes(os.urandom(16 * MIB)), OSError)
                assert_true(refusal, f"unexpected success of writing {path.name} to a full pool")
            (directory / "filler").unlink()
            assert_true(wait_until(lambda: try_rewrite(control_path), 60), "unexpected failure of the control")
            if not wait_until(lambda: try_rewrite(log_path), 10):
                refusal = capture_refusal(lambda: log_path.write_bytes(b"x"), OSError)
                assert_true(False, f"the pool has space, but a new descriptor of the file gets {refusal!r}")
    return "a new descriptor does not inherit the error"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=["--capacity", "64MiB"])
