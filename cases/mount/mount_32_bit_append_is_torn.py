"""An append by a traceable 32-bit program must be one atomic commit, like that of a 64-bit program.

Two hosts each append 8 records of 4 MiB with single `write` calls. The control uses the 64-bit system call.
Promise: FS13; docs/use/files.md lists only io_uring, AIO and untraceable callers as unidentified. Kind: plain use on x86-64.
"""

import itertools
import subprocess
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, MIB, assert_true, run_case, run_process

RECORD_MIB = 4

SOURCE = r"""
static char record[RECORD_MIB << 20];

static long call_system(long number_32, long number_64, long first, long second, long third) {
    long result;
#ifdef __i386__
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(number_32), "b"(first), "c"(second), "d"(third) : "memory");
#else
    __asm__ volatile("syscall" : "=a"(result) : "a"(number_64), "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
#endif
    return result;
}

void _start(void) {
    long status = 0;
    for (unsigned index = 0; index < sizeof record; index++) record[index] = LETTER;
    for (int index = 0; index < 8; index++) status |= call_system(4, 1, 1, (long)record, sizeof record) != sizeof record;
    call_system(1, 60, status, 0, 0);
}
"""


def check_behaviour(pool):
    Path("append.c").write_text(SOURCE)
    for letter in "ab":
        flags = [
            "-m64" if IS_CONTROL else "-m32",
            "-static",
            "-nostdlib",
            f"-DLETTER='{letter}'",
            f"-DRECORD_MIB={RECORD_MIB}",
        ]
        run_process("cc", *flags, "-o", f"append-{letter}", "append.c", check=True)
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        files = [open(mount / "log", "ab") for mount in (first, second)]
        writers = [subprocess.Popen([f"./append-{letter}"], stdout=file) for letter, file in zip("ab", files)]
        statuses = [writer.wait(100) for writer in writers]
        letters = (first / "log").read_bytes()[::MIB].decode()
    assert_true(statuses == [0, 0], f"unexpected exit statuses {statuses}")
    is_torn = any(len(list(group)) % RECORD_MIB for _, group in itertools.groupby(letters))
    assert_true(not is_torn, f"records of {RECORD_MIB} MiB are interleaved; the writer of each MiB: {letters}")
    return "every record is contiguous"


if __name__ == "__main__":
    run_case(check_behaviour)
