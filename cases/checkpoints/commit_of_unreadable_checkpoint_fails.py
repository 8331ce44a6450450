"""A commit fails if the pool knows that its checkpoint is unreadable, and the job can then write it again.

The pool has nine racks of four. One rack and one more server die between a flush and the commit. The control stops only the rack.
Promises: P5, I9. Kind: failures beyond the redundancy.
"""

import signal

import epochstore
from rack_support import RackPool
from support import (
    IS_CONTROL,
    MIB,
    assert_equal,
    assert_true,
    capture_refusal,
    list_complete_steps,
    make_values,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

SERVER_COUNT, RACK_SIZE = 36, 4
STREAM_COUNT = 48


def check_behaviour(pool):
    servers = RackPool(pool).create_pool([index // RACK_SIZE for index in range(SERVER_COUNT)])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    run, values = pool.open_run(timeout=15), make_values(1, STREAM_COUNT * 2 * MIB)
    checkpoint = run.begin_checkpoint(1)
    field, length = checkpoint.define("field", values.shape, "u8"), len(values) // STREAM_COUNT
    # Each flush ends a stream, and the streams are in random groups.
    for start in range(0, len(values), length):
        field[start : start + length] = values[start : start + length]
        checkpoint.flush()
    servers.stop_servers([0, 1, 2, 3] if IS_CONTROL else [0, 1, 2, 3, 18], signal.SIGKILL)
    error = capture_refusal(checkpoint.commit, epochstore.DataUnreadableError)
    if not IS_CONTROL:
        assert_true(isinstance(error, epochstore.DataUnreadableError), f"the commit's error is {error!r}")
        assert_equal(list_complete_steps(run), [], "the complete steps")
        write_checkpoint(run, 1, values.nbytes)
    verify_checkpoint(run, 1)
    return f"the first commit's error is {error!r}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
