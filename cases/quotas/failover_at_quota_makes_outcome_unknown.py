"""A write beyond a full quota must fail with `NoSpace`, also if its leader is paused: no attempt of it can have been admitted.

Promises: LI7 (such a write fails with `NoSpace`), FM1 and FM8. Kind: one paused server. CASE_CONTROL=1 leaves out the pause.
"""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, MIB, assert_true, capture_refusal, run_case

CHUNK_BYTES = 16 * MIB
WRITE_COUNT = 32


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", 1)
    array = pool.open_run().open_array("array", create=True)

    def capture_write_error(index):
        return capture_refusal(lambda: array.write(index * CHUNK_BYTES, b"x" * 100), epochstore.Error)

    if not IS_CONTROL:
        threading.Timer(1, pool.signal_server, (pool.server_count - 1, signal.SIGSTOP)).start()
    with ThreadPoolExecutor(WRITE_COUNT) as executor:
        errors = list(executor.map(capture_write_error, range(WRITE_COUNT)))
    others = [error for error in errors if not isinstance(error, epochstore.NoSpaceError)]
    assert_true(not others, f"{len(others)} of {WRITE_COUNT} writes beyond the quota did not get NoSpace: {others[:1]}")
    return f"all {WRITE_COUNT} writes failed with NoSpace"


if __name__ == "__main__":
    run_case(check_behaviour)
