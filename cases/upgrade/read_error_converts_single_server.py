"""One failed read of the superblock must not let a single server convert its directory before the pool is upgraded.

Only server 0 of a pool of 0.5.0 runs this release. Its first `open` of the superblock returns EIO, and all later ones succeed.
The control has no error.
Promise: UP3. Kind: one transient fault ends a server's downgrade.
"""

import os
import time
from pathlib import Path

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, run_process, wait_until
from upgrade_support import FIXTURE_DIRECTORY

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
long open64_with_error(const char *path, int flags, int mode) __asm__("open64");
long open64_with_error(const char *path, int flags, int mode) {
    static int open_count;
    if (strstr(path, "/superblock") && __sync_fetch_and_add(&open_count, 1) == 0) return errno = EIO, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def check_behaviour(pool):
    pool.directory.mkdir()
    run_process("tar", "-xf", FIXTURE_DIRECTORY / "killed-pool-format-5.tar.xz", cwd=pool.directory, check=True)
    Path("error.c").write_text(LIBRARY_SOURCE)
    run_process("gcc", "-shared", "-fPIC", "-o", "error.so", "error.c", check=True)
    superblock_path, servers = pool.list_data_directories()[0] / "superblock", ServerProcesses(pool)
    expected = superblock_path.read_bytes()
    servers.environment = os.environ | ({} if IS_CONTROL else {"LD_PRELOAD": str(Path("error.so").absolute())})
    servers.start_servers([0])
    wait_until(lambda: "leaves its directories" in pool.read_log(0) or superblock_path.read_bytes() != expected, 10)
    time.sleep(1)
    servers.stop_servers()
    assert_true(superblock_path.read_bytes() == expected, "the only upgraded server has rewritten its superblock")
    return "the directory is unchanged"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
