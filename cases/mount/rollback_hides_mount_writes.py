"""After a rollback, a mount's acknowledged write beyond the file's first chunk is visible on return (FS13).

The writer keeps the file open across the rollback, and writes at 1.5 GiB again. Its mount is then killed, so the size is
never corrected. A refusal of the write also passes. Control: no rollback.
Kind: a rollback and a killed mount; the writer's cached reservation exceeds the stored one.
"""

import os

from files_support import mount_container
from support import IS_CONTROL, MIB, assert_equal, run_case

OFFSET = 1536 * MIB


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        descriptor = os.open(first / "data", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"header", 0)
        pool.run_command("snapshot", "create", "run", "before")
        os.pwrite(descriptor, b"old", OFFSET)
        if not IS_CONTROL:
            pool.run_command("snapshot", "rollback", "run", "before")
        try:
            os.pwrite(descriptor, b"new", OFFSET)
        except OSError as error:
            return f"the write is refused: {error}"
        size_after_write = (second / "data").stat().st_size
        first.process.kill()
        first.process.wait()
        sizes = (size_after_write, (second / "data").stat().st_size)
    assert_equal(sizes, (OFFSET + 3, OFFSET + 3), "(size after the write, size after the writer's death)")
    return "the size includes the write"


if __name__ == "__main__":
    run_case(check_behaviour)
