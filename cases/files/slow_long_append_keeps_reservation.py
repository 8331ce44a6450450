"""A long append on a slow link must succeed beside short ones, although its transfer outlasts one renewal of its reservation.

The long append sends 96 MiB with parity at 100 Mbit/s. A short append runs about every 50 ms (FS13).
Control: there are no short appends.
"""

import subprocess
import sys
import time

from paused_long_append_blocks_others import append_line

from epochstore.files import FileSystem
from harness.routed_links import Router, start_routed_pool
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case

BLOCK_BYTES = 64 * MIB
CLIENT_SOURCE = f"""
import epochstore.files
with epochstore.files.FileSystem(epochstore.connect().container("run")).open("log", "ab") as file:
    file.write(b"y" * {BLOCK_BYTES})
"""


def check_behaviour(pool):
    with start_routed_pool(pool, router.add_hosts(6)):
        files, [host] = FileSystem(pool.open_run()), router.add_hosts(1, mbit_per_second=100)
        append_line(files)
        command = [*host.command_prefix, sys.executable, "-c", CLIENT_SOURCE]
        process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        while process.poll() is None:
            if not IS_CONTROL:
                append_line(files)
            time.sleep(0.05)
        assert_equal(process.communicate()[1].splitlines()[-1:], [], "the errors of the long append")
        before, block, after = files.cat_file("log").partition(b"y" * BLOCK_BYTES)
    assert_true(block and not (before + after).replace(b"line\n", b""), "the file has an incomplete append")
    return "the long append has succeeded"


if __name__ == "__main__":
    router = Router()
    run_case(check_behaviour, creates_cluster=False)
