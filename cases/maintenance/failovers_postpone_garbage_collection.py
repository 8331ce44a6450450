"""Unreferenced fragments must be deleted after about two minutes, also while one server restarts every 30 s.

Refused conditional writes leave the fragments. Only the five servers that never restart are measured, after 165 s.

Promise: OB18 (unreferenced fragments are deleted after about two minutes).
Kind: one server that crashes repeatedly. CASE_CONTROL=1 restarts it only once.
"""

import time

import epochstore
from support import IS_CONTROL, MIB, CaseFailure, assert_true, capture_refusal, run_case

OBSERVATION_SECONDS = 165
RESTART_INTERVAL_SECONDS = 30


def sum_stored_bytes(pool):
    return sum(server["storage"]["stored_bytes"] for server in pool.get_status()["servers"][1:])


def check_behaviour(pool):
    values = pool.open_run().open_object(1)
    for index in range(64):
        put_value = lambda: values.put_if(str(index), "akey", bytes(MIB), expected_epoch=1)
        assert_true(capture_refusal(put_value, epochstore.ConditionFailedError), "a conditional write succeeded")
    start_time, initial_bytes = time.monotonic(), sum_stored_bytes(pool)
    restart_count = 0
    while (elapsed_seconds := time.monotonic() - start_time) < OBSERVATION_SECONDS:
        if elapsed_seconds >= restart_count * RESTART_INTERVAL_SECONDS and not (IS_CONTROL and restart_count):
            pool.kill_server(0)
            pool.start_servers()
            restart_count += 1
        time.sleep(2)
        if (remaining_bytes := sum_stored_bytes(pool)) <= initial_bytes // 10:
            return f"{initial_bytes // MIB} MiB of fragments were deleted within {elapsed_seconds + 2:.0f} s"
    raise CaseFailure(
        f"{remaining_bytes // MIB} of {initial_bytes // MIB} MiB of unreferenced fragments remain after "
        f"{OBSERVATION_SECONDS} s and {restart_count} restarts of one other server",
    )


if __name__ == "__main__":
    run_case(check_behaviour)
