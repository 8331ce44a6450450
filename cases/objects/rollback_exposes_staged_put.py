"""After a rollback to a snapshot taken during a large `put`, every handle must read the snapshot's contents.

The handles are opened before the `put`, after it, and after the rollback. The control takes the snapshot before the `put`.
Promises: OB7, OB9, OB13. Kind: plain use.
"""

import subprocess
import time

from support import IS_CONTROL, MIB, assert_success, assert_true, make_values, run_case

BLOCK_BYTES = 64 * MIB
OLD_CONTENTS = b"old contents"


def check_behaviour(pool):
    run = pool.open_run()
    handles = {"before the `put`": run.open_array("input", create=True)}
    handles["before the `put`"].write(0, OLD_CONTENTS)
    if IS_CONTROL:
        run.create_snapshot("hourly")
    put = subprocess.Popen(["epochstore", "put", "run/input", "-"], stdin=subprocess.PIPE)
    for index in range(3):
        put.stdin.write(make_values(index, BLOCK_BYTES).tobytes())
    put.stdin.flush()
    time.sleep(3)
    if not IS_CONTROL:
        run.create_snapshot("hourly")
    put.communicate(make_values(3, BLOCK_BYTES).tobytes())
    assert_true(put.returncode == 0, f"`put` has exit status {put.returncode}")
    handles["after the `put`"] = run.open_array("input")
    run.roll_back("hourly")
    handles["after the rollback"] = run.open_array("input")
    for label, array in handles.items():
        with assert_success(f"a read through the handle from {label}"):
            size, contents = array.get_size().value, bytes(array.read(0, len(OLD_CONTENTS)).value)
        message = f"the snapshot has {OLD_CONTENTS!r}, but the handle from {label} reads {contents!r} and size={size}"
        assert_true((size, contents) == (len(OLD_CONTENTS), OLD_CONTENTS), message)
    return "every handle reads the snapshot's contents"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
