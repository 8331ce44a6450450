"""A core dump on a mount has the process's memory, also if the process was in a `write` call to another file (FS13).

A program is blocked in `write` to a pipe, with a buffer that starts with zeros, and gets SIGABRT. Its working directory
is on the mount. The dump must contain a table that follows an unused and a zeroed page. Control: the program is blocked
in `pause`.
The host's `core_pattern` must be relative. Otherwise the case fails as SKIPPED, or with CASE_ALLOW_SKIP=1 passes as
SKIPPED.
Kind: plain use; the mount takes the kernel's writes for the interrupted call, and stores that call's buffer instead.
"""

import os
import select
import signal
import subprocess
import time
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, assert_true, run_case, run_process

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
    char *table = (char *)aligned_alloc(4096, 1 << 20) + 8192, *field = malloc(1 << 20);
    memset(table, 0, 4096);
    for (int index = 0; index < 4096; index++) sprintf(table + 4096 + 16 * index, "table row %5d", index);
    memset(field, 0, 8192);
    memset(field + 8192, 'F', (1 << 20) - 8192);
    return argument_count > 1 ? pause() : write(1, field, 1 << 20);
}
"""


def check_behaviour(pool):
    pattern = Path("/proc/sys/kernel/core_pattern").read_text()
    if pattern.startswith(("|", "/", "@")):
        detail = f"SKIPPED, nothing was checked: core_pattern={pattern!r} is not relative to the working directory"
        assert_true(os.environ.get("CASE_ALLOW_SKIP") == "1", f"{detail}; set CASE_ALLOW_SKIP=1 to accept that")
        return detail
    Path("main.c").write_text(SOURCE)
    run_process("cc", "-O0", "-o", "main", "main.c", check=True)
    with mount_container(pool, "first") as mount:
        process.stdin.write(f"cd '{mount.path}' && exec ../main {'pause' if IS_CONTROL else ''}\n".encode())
        process.stdin.flush()
        assert_true(IS_CONTROL or select.select([process.stdout], [], [], 60)[0], "the program did not begin its write")
        time.sleep(1)
        process.send_signal(signal.SIGABRT)
        process.wait(100)
        (dump,) = [path.read_bytes() for path in mount.path.iterdir()]
    missing_count = sum(b"table row %5d\0" % index not in dump for index in range(4096))
    detail = f"the dump of {len(dump)} bytes lacks {missing_count} of 4096 table rows"
    assert_true(missing_count == 0, detail)
    return detail


if __name__ == "__main__":
    # `run_case` disables core dumps for its later children, so the program's shell starts first.
    process = subprocess.Popen(
        ["sh", "-c", "ulimit -S -c 32768 && exec sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    run_case(check_behaviour)
