"""An append is stored once, also if another thread reopens the log with `dup2` during the call (FS13, FS6).

One thread appends records of 8 MiB. Another opens the same path again and replaces the descriptor, as a handler of SIGHUP
does. Control: the new descriptor is only closed. Kind: plain concurrent use.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from support import IS_CONTROL, MIB, assert_equal, run_case

FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT


def check_behaviour(pool):
    record = os.urandom(8 * MIB)
    with mount_container(pool, "first") as first, ThreadPoolExecutor(1) as executor:
        for index in range(10):
            path = first / f"log-{index}"
            descriptor, replacement = os.open(path, FLAGS), os.open(path, FLAGS)
            expected = os.write(descriptor, b"header")
            append = executor.submit(os.write, descriptor, record)
            time.sleep(0.002 * 1.6**index)
            if not IS_CONTROL:
                os.dup2(replacement, descriptor)
            os.close(replacement)
            expected += append.result()
            os.close(descriptor)
            assert_equal(path.stat().st_size, expected, "size of the log")
    return "each record is stored once"


if __name__ == "__main__":
    run_case(check_behaviour)
