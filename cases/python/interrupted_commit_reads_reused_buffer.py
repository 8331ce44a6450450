"""Once `commit` has ended with KeyboardInterrupt, the library must no longer read a zero-copy buffer, or must not commit.

The servers are paused while a job commits, and Ctrl-C interrupts the call. The job then reuses its array, which has halo cells, as it may when
"the next flush or commit returns". The control copies the array in the put.
Promises: CK1 (bit for bit), CK6, PY4; CF5 has the same rule for C, "also with an error". Kind: Ctrl-C during a short stall.
"""

import os
import signal
import threading
import time

import numpy

from harness.process_faults import pause_servers
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    capture_refusal,
    list_complete_steps,
    make_values,
    run_case,
    wait_until,
)

ROW_COUNT, COLUMN_COUNT = 48, MIB


def check_behaviour(pool):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    run = pool.open_run(put_buffer_bytes=128 * MIB if IS_CONTROL else 8 * MIB)
    expected = make_values(1, ROW_COUNT * COLUMN_COUNT).view("u1").reshape(ROW_COUNT, COLUMN_COUNT)
    field = numpy.pad(expected, [(0, 0), (1, 1)])[:, 1:-1]
    checkpoint = run.begin_checkpoint(1)
    variable = checkpoint.define("field", field.shape, "u1")
    checkpoint.flush()
    with pause_servers(pool):
        variable.put(slice(None), field, zero_copy=not IS_CONTROL)
        threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
        threading.Timer(
            3, lambda: [pool.signal_server(index, signal.SIGCONT) for index in range(pool.server_count)]
        ).start()
        try:
            checkpoint.commit()
        except KeyboardInterrupt:
            pass
        field[:] = ~expected
        time.sleep(0.1)
    reader = pool.open_run()
    if not wait_until(lambda: list_complete_steps(reader), 20):
        return f"the interrupted commit has created no checkpoint: {capture_refusal(checkpoint.commit, Exception)}"
    wrong_count = numpy.count_nonzero(reader.open_checkpoint()["field"][:] != expected)
    assert_true(wrong_count == 0, f"{wrong_count} of {field.size} committed elements have values from after the call")
    is_stored = wait_until(lambda: pool.get_container_status()["live_bytes"] >= field.size, 20)
    assert_true(is_stored, "the values were compressed, so they did not exceed the put buffer")
    return "the checkpoint has the values of the put"


if __name__ == "__main__":
    run_case(check_behaviour)
