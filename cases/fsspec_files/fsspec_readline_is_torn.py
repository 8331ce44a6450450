"""One binary `readline` returns the bytes of one epoch, also for a line above 4 KiB.

Another process overwrites a line of 8,000 bytes with single writes. Promises: FS3, FS4. The known issue about
loops says "Use `readline`". Kind: plain use. The control has a line of 4,000 bytes.
"""

import itertools
import time

from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_true, run_case

LINES = [letter * (4000 if IS_CONTROL else 8000) + b"\n" for letter in (b"a", b"b")]


def overwrite_line():
    with FileSystem("run").open("state", "r+b") as file:
        for line in itertools.cycle(LINES):
            file.seek(0)
            file.write(line)
            file.flush()


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe("state", LINES[0])
    process, deadline = start_process(overwrite_line, start_method="spawn"), time.monotonic() + 15
    try:
        with tree.open("state", "rb") as file:
            while time.monotonic() < deadline:
                file.seek(0)
                line = file.readline()
                assert_true(
                    line in LINES,
                    f"the line has {line.count(b'a')} bytes of one write and {line.count(b'b')} of another",
                )
    finally:
        process.kill()
    return "each line is from one write"


if __name__ == "__main__":
    run_case(check_behaviour)
