"""`snapshot diff` must list every changed box, also if the base snapshot was taken during a large `put`.

The base has the array's old contents, and the target has the new ones, which differ in every byte. The control takes the base
before the `put` starts.
Promise: OB10. Kind: plain use, two commands that overlap.
"""

import re
import subprocess
import time

from support import IS_CONTROL, MIB, assert_true, make_values, run_case

BLOCK_BYTES = 64 * MIB
BLOCK_COUNT = 4


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    pool.run_command("put", "run/input", "-", input="old contents")
    if IS_CONTROL:
        pool.run_command("snapshot", "create", "run", "base")
    put = subprocess.Popen(["epochstore", "put", "run/input", "-"], stdin=subprocess.PIPE)
    for index in range(BLOCK_COUNT - 1):
        put.stdin.write(make_values(index, BLOCK_BYTES).tobytes())
    put.stdin.flush()
    time.sleep(3)
    if not IS_CONTROL:
        pool.run_command("snapshot", "create", "run", "base")
    put.communicate(make_values(BLOCK_COUNT, BLOCK_BYTES).tobytes())
    assert_true(put.returncode == 0, f"`put` has exit status {put.returncode}")
    pool.run_command("snapshot", "create", "run", "target")
    assert_true(pool.run_command("get", "run/input", "--snapshot", "base").stdout == "old contents", "wrong base")
    output = pool.run_command("snapshot", "diff", "run", "base", "target").stdout
    ranges = sorted(
        (int(start), int(end)) for start, end in re.findall(r"^written +input +\[(\d+)\.\.(\d+)\]", output, re.M)
    )
    changed_bytes, listed_bytes, offset = BLOCK_COUNT * BLOCK_BYTES, 0, 0
    for start, end in ranges:
        listed_bytes += max(0, min(end, changed_bytes) - max(start, offset))
        offset = max(offset, end)
    assert_true(listed_bytes == changed_bytes, f"the diff lists {listed_bytes} of {changed_bytes} changed bytes")
    return f"the diff lists all {changed_bytes} changed bytes"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
