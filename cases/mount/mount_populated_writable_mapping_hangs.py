"""Populating a writable shared mapping returns, with an error or with the documented failure of a later call (FS15, FM8).

A program maps a file with MAP_SHARED and PROT_WRITE, and passes MAP_POPULATE or calls `mlock`. It then stores a byte
and calls `msync`. One of these steps must fail or raise SIGBUS within 20 s, and the file must be unchanged. Control:
the mapping is not populated.
Kind: plain use; the mount refuses each page read, and the kernel repeats the read without a limit.
"""

import subprocess
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, MIB, assert_true, run_case, run_process

SOURCE = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>

enum { LENGTH = 1 << 20, EXIT_REFUSED = 3 };

int main(int argument_count, char **arguments) {
    int flags = MAP_SHARED | (strcmp(arguments[2], "MAP_POPULATE") == 0 ? MAP_POPULATE : 0);
    char *mapping = mmap(0, LENGTH, PROT_READ | PROT_WRITE, flags, open(arguments[1], O_RDWR), 0);
    if (mapping == MAP_FAILED || (strcmp(arguments[2], "mlock") == 0 && mlock(mapping, LENGTH))) return EXIT_REFUSED;
    mapping[0] = 'y';
    return msync(mapping, LENGTH, MS_SYNC) ? EXIT_REFUSED : 0;
}
"""
CONTENTS, CALL_SECONDS_MAX = b"x" * MIB, 20
OUTCOMES = {0: "msync succeeded", 3: "refused", -7: "SIGBUS"}


def check_behaviour(pool):
    Path("main.c").write_text(SOURCE)
    run_process("cc", "-o", "main", "main.c", check=True)
    outcomes = {}
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for variant in ("MAP_POPULATE", "mlock"):
            (second / variant).write_bytes(CONTENTS)
            try:
                status = run_process(
                    "./main", first / variant, "none" if IS_CONTROL else variant, timeout=CALL_SECONDS_MAX
                ).returncode
                outcomes[variant] = OUTCOMES.get(status, f"exit status {status}")
            except subprocess.TimeoutExpired:
                outcomes[variant] = f"no return within {CALL_SECONDS_MAX} s"
            assert_true((second / variant).read_bytes() == CONTENTS, f"the mapping with {variant} changed the file")
    assert_true(set(outcomes.values()) <= {"refused", "SIGBUS"}, f"outcomes: {outcomes}")
    return f"outcomes: {outcomes}"


if __name__ == "__main__":
    run_case(check_behaviour)
