"""An O_APPEND write succeeds while other hosts append short lines to the same file (FS13, FM1, B6).

Two hosts append a line of 100 bytes about every 50 ms, and a third appends 192 MiB in one call. So a short commit can
win between two lines, but a transfer of 192 MiB cannot. No server fails. The file must then have the long append in one
piece, and only whole lines besides. Control: during the long append, the short lines go to another file.
Kind: plain use; an optimistic commit stores all its data again after each conflict, and never wins.
"""

import os
import random
import time

from files_support import mount_container, run_in_background
from support import IS_CONTROL, MIB, CaseFailure, assert_equal, assert_true, run_case

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT
LINE, BLOCK = b"x" * 99 + b"\n", b"y" * (192 * MIB)


def append_lines(stop_event, path):
    descriptor = os.open(path, APPEND_FLAGS)
    while not stop_event.wait(random.uniform(0.04, 0.06)):
        os.write(descriptor, LINE)


def check_behaviour(pool):
    with mount_container(pool, "a") as first, mount_container(pool, "b") as second, mount_container(pool, "c") as third:
        (first / "log").write_bytes(LINE)
        name = "other" if IS_CONTROL else "log"
        with run_in_background(append_lines, [(first / name,), (second / name,)]) as appenders:
            time.sleep(1)
            descriptor, start_time = os.open(third / "log", APPEND_FLAGS), time.monotonic()
            try:
                os.write(descriptor, BLOCK)
            except OSError as error:
                raise CaseFailure(f"the append failed after {time.monotonic() - start_time:.0f} s: {error}") from error
            seconds = time.monotonic() - start_time
            os.write(descriptor, LINE)
        assert_equal([appender.exitcode for appender in appenders], [0, 0], "exit codes of the short appenders")
        before, block, after = (first / "log").read_bytes().partition(BLOCK)
    is_intact = block and all(part == LINE * (len(part) // len(LINE)) for part in (before, after))
    assert_true(is_intact, "the file does not consist of the long append and whole lines")
    return f"the append took {seconds:.1f} s"


if __name__ == "__main__":
    run_case(check_behaviour)
