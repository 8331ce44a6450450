"""After a process has removed or replaced a file, its open handle must fail instead of serving data that it read ahead.

The control waits 1.5 s after the removal.
Promises: FS3 (a read fails once the file is removed or replaced), FS6 (removals and reads are linearizable); the header's
"Its open handles fail with EPOCHSTORE_ERROR_NOT_FOUND from then on". Kind: plain use, in one thread.
"""

import time

from files_support import FILE_CREATE, FILE_WRITE, CFileSystem, LibraryError
from support import IS_CONTROL, MIB, assert_true, run_case

READ_BYTES = 4096


def check_behaviour(pool):
    pool.open_run()
    tree = CFileSystem()
    file = tree.open_file("input", FILE_WRITE | FILE_CREATE)
    tree.write_file(file, 0, b"x" * MIB)
    tree.close_file(file)
    file = tree.open_file("input")
    for index in range(8):
        tree.read_file(file, index * READ_BYTES, READ_BYTES)
    tree.call_function("remove_file", tree.handle, b"input")
    time.sleep(1.5 * IS_CONTROL)
    try:
        data = tree.read_file(file, 8 * READ_BYTES, READ_BYTES)
    except LibraryError as error:
        return f"the read fails: {error}"
    assert_true(False, f"the read returned {len(data)} bytes after the same connection had removed the file")


if __name__ == "__main__":
    run_case(check_behaviour)
