"""An abort must return, with or without an error, while another client repeats a rollback. The run then continues.

The job has timeout=3, and its abort gets 25 s.
Promises: FM8 (every call returns), B6, OB12. Kind: plain use; two clients. The control makes only one rollback.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, MIB, LocalPool, assert_true, retry_call, run_case, write_checkpoint

ABORT_SECONDS_MAX = 25


def check_behaviour(pool: LocalPool) -> str:
    operator = pool.open_run()
    operator.create_snapshot("base")

    def begin_attempt():
        checkpoint = pool.open_run(timeout=3).begin_checkpoint(1)
        checkpoint.define("field", 4, "i8")[:] = 1
        checkpoint.flush()
        return checkpoint

    checkpoint = retry_call(begin_attempt, "a beginning with timeout=3", 60)
    operator.roll_back("base")
    with ThreadPoolExecutor(1) as executor:
        abort, start_time = executor.submit(checkpoint.abort), time.monotonic()
        while not IS_CONTROL and not abort.done():
            assert_true(
                time.monotonic() - start_time < ABORT_SECONDS_MAX,
                f"abort with timeout=3 was pending for {ABORT_SECONDS_MAX} s",
            )
            operator.roll_back("base")
    result = f"abort returned after {time.monotonic() - start_time:.1f} s with error={abort.exception()!r}"
    write_checkpoint(operator, 1, MIB)
    return result


if __name__ == "__main__":
    run_case(check_behaviour)
