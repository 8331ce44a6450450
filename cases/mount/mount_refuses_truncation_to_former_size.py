"""`ftruncate` to a size that is not the kernel's end of the file succeeds (FS8; docs/use/files.md, "Unidentified calls").

One rank opens an old output file, another empties it, and the first sets the former size again. Its mount may not trace its callers, as in a
container or under Yama. Its `fstat` has already returned the new size. c6b619c extends the file.
Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

import os

from files_support import mount_container
from mount_support import mount_without_tracing
from support import assert_equal, run_case


def check_behaviour(pool):
    with mount_container(pool, "second") as second, mount_without_tracing() as first:
        (second / "output").write_bytes(bytes(4096))
        descriptor = os.open(first / "output", os.O_RDWR)
        os.truncate(second / "output", 0)
        results = []
        for _ in range(3):
            os.fstat(descriptor)
            try:
                os.ftruncate(descriptor, 4096)
                results.append((second / "output").stat().st_size)
            except OSError as error:
                results.append(error.strerror)
        os.close(descriptor)
    assert_equal(results, [4096] * 3, "results of ftruncate(4096) on an empty file")
    return "ftruncate extends the file"


if __name__ == "__main__":
    run_case(check_behaviour)
