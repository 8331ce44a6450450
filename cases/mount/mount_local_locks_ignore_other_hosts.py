"""Two hosts never hold an exclusive lock of one file at once, which data sieving relies on (FS18; POSIX fcntl()).

Both mounts have `--local-locks`. Control: both descriptors are of one mount.
Kind: plain use; the kernel grants the lock without a request.
"""

import fcntl

from files_support import mount_container
from support import IS_CONTROL, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    with (
        mount_container(pool, "first", "--local-locks") as first,
        mount_container(pool, "second", "--local-locks") as second,
        open(first / "file", "wb") as file,
        open((first if IS_CONTROL else second) / "file", "wb") as other_file,
    ):
        fcntl.flock(file, fcntl.LOCK_EX)
        error = capture_refusal(lambda: fcntl.flock(other_file, fcntl.LOCK_EX | fcntl.LOCK_NB), OSError)
    assert_true(error, "both descriptors hold the exclusive lock")
    return "the second lock is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
