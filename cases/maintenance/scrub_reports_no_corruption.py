"""`pool scrub` must not print "found 0 corrupt fragments" for a pass that meets a corrupt fragment.

Each round stores an array, damages one of its fragments on one server, and requests a scrub. The control damages nothing, and expects 0.
Promises: OP15, OP18. Kind: one corrupt fragment at a time.
"""

import os
import re
from pathlib import Path

from support import IS_CONTROL, MIB, assert_true, make_values, run_case

ROUND_COUNT = 30


def damage_bytes(pool, pattern):
    for directory in pool.list_data_directories():
        for path in directory.glob("segment-*"):
            with open(path, "r+b") as file:
                if (offset := file.read().find(pattern)) >= 0:
                    os.pwrite(file.fileno(), bytes(len(pattern)), offset)
                    return os.fsync(file.fileno())
    assert_true(False, "unexpected: no segment has the pattern")


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", "1h")
    for index in range(ROUND_COUNT):
        contents = make_values(index, MIB).tobytes()
        Path("input").write_bytes(contents)
        pool.run_command("put", f"run/array-{index}", "input")
        if not IS_CONTROL:
            damage_bytes(pool, contents[1000:1032])
        output = pool.run_command("pool", "scrub").stdout.strip()
        pool.run_command("wait", "--timeout", 60)
        assert_true(
            (int(re.search(r"found (\d+) corrupt", output)[1]) == 0) == IS_CONTROL,
            f"scrub {index + 1} prints {output!r}; after `wait`, corrupt_fragment_count={pool.get_status()['corrupt_fragment_count']}",
        )
    return f"all {ROUND_COUNT} scrubs report what they meet"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
