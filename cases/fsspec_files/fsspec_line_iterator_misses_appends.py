"""The line iterator of a binary file must yield lines that are appended after it has reached the end, as a local file's does.

On c6b619c it does. The control calls `iter` again. Promises: FS2, PY14. Kind: plain use.
"""

import time

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("log", b"first\n")
    with tree.open("log") as file:
        lines = iter(file)
        assert_equal(list(lines), [b"first\n"], "lines before the append")
        with tree.open("log", "ab") as writer:
            writer.write(b"second\n")
        time.sleep(2)
        assert_equal(list(file if IS_CONTROL else lines), [b"second\n"], "lines 2 s after the append")
    return "the iterator yielded the appended line"


if __name__ == "__main__":
    run_case(check_behaviour)
