"""After an attached rank is killed, a prefix of its sequential writes remains, without holes (FS5).

Each round kills a process that writes from the offset 8 MiB of an empty file. In the first round it has written twice
the 64 MiB that a file system may hold (FS21), and some round must leave bytes. Control: the process opens the file
itself.
Kind: a killed client; the blocks of an attached handle commit in any order.
"""

import itertools
import os
import random
import signal
import sys
import time

from files_support import FILE_CREATE, FILE_WRITE, CFileSystem
from support import IS_CONTROL, MIB, assert_true, run_case, run_python

START_OFFSET, ROUND_COUNT = 8 * MIB, 80
DURATION_SECONDS_MAX = 140


def write_until_killed(name, exported, block_count):
    library = CFileSystem()
    file = library.open_file(name, FILE_WRITE) if IS_CONTROL else library.attach_file(bytes.fromhex(exported))
    block = b"x" * MIB
    for index in itertools.count():
        library.write_file(file, START_OFFSET + index * MIB, block)
        if index + 1 == int(block_count):
            os.kill(os.getpid(), signal.SIGKILL)


def check_behaviour(pool):
    library, prefix_lengths, deadline = CFileSystem(), [], time.monotonic() + DURATION_SECONDS_MAX
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, range(ROUND_COUNT)):
        block_count = random.randrange(41, 61) if index else 128
        file = library.open_file(f"data{index}", FILE_WRITE | FILE_CREATE)
        result = run_python(__file__, f"data{index}", library.export_file(file).hex(), block_count)
        assert_true(result.returncode == -signal.SIGKILL, f"unexpected exit of the writer: {result.stderr[-200:]}")
        time.sleep(0.5)
        library.sync_file(file)
        prefix = library.read_file(file, START_OFFSET, block_count * MIB)
        hole_bytes = prefix.count(0)
        prefix_lengths.append(len(prefix))
        assert_true(hole_bytes == 0, f"round {index}: the written part has holes of {hole_bytes} bytes")
        library.set_file_size(file, 0)
    assert_true(any(prefix_lengths), f"the file was empty in all {len(prefix_lengths)} rounds")
    return f"no hole in {len(prefix_lengths)} rounds, of which {sum(map(bool, prefix_lengths))} left bytes"


if __name__ == "__main__":
    write_until_killed(*sys.argv[1:]) if sys.argv[1:] else run_case(check_behaviour)
