"""A `put` that exits with status 0 must have stored its whole input, also if the container was rolled back meanwhile.

A snapshot is taken during a large `put`, and the container is rolled back to it later during the same `put`. Either the
`put` fails and the old contents stay, or the array equals the input.
Promises: OB13, OB7. Kind: plain use, two commands that overlap.
"""

import subprocess
import time

import numpy

from support import IS_CONTROL, MIB, assert_true, make_values, run_case

BLOCK_BYTES = 64 * MIB
OLD_CONTENTS = b"old contents"


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    pool.run_command("put", "run/input", "-", input=OLD_CONTENTS.decode())
    put = subprocess.Popen(["epochstore", "put", "run/input", "-"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    blocks = [make_values(index, BLOCK_BYTES).tobytes() for index in range(6)]

    def send_blocks(selected_blocks):
        for block in selected_blocks:
            put.stdin.write(block)
        put.stdin.flush()
        time.sleep(3)

    send_blocks(blocks[:3])
    pool.run_command("snapshot", "create", "run", "hourly")
    send_blocks(blocks[3:5])
    if not IS_CONTROL:
        pool.run_command("snapshot", "rollback", "run", "hourly")
    put.communicate(blocks[5])
    contents = subprocess.run(["epochstore", "get", "run/input"], capture_output=True, check=True).stdout
    expected = b"".join(blocks) if put.returncode == 0 else OLD_CONTENTS
    if contents != expected:
        zero_count = int((numpy.frombuffer(contents, "u8", len(contents) // 8) == 0).sum()) * 8
        message = f"`get` returns {len(contents)} bytes instead of {len(expected)}, of which {zero_count} are zeros"
        assert_true(False, f"`put` has exit status {put.returncode}, but {message}")
    return f"`put` has exit status {put.returncode}, and the array has the expected {len(expected)} bytes"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
