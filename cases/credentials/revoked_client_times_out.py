"""A revoked credential's calls must fail with `PermissionDenied`, also if a server has failed since its last call.

Expected: each of 48 puts on an open connection fails with `PermissionDenied`, which tells the job to stop, and not with
`Unavailable` or `OutcomeUnknown` after the timeout, which tell it to try again.
Promises: SE5, FM1, FM8 (every error has a documented cause).
Fault: one server is killed before the revocation. In the control the client makes a call between the two.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import epochstore
from access_support import create_team, open_team_container
from support import IS_CONTROL, assert_true, capture_refusal, run_case, wait_until

KEY_COUNT = 48


def check_behaviour(pool):
    path = create_team(pool, "run")
    target = open_team_container(path).open_object(1)

    def put_values():
        def put_value(index):
            return type(capture_refusal(lambda: target.put(str(index), "value", b"data"), epochstore.Error)).__name__

        with ThreadPoolExecutor(KEY_COUNT) as executor:
            return dict(Counter(executor.map(put_value, range(KEY_COUNT))))

    put_values()
    time.sleep(3)
    pool.kill_server(5)
    wait_until(lambda: pool.get_status()["servers"][5]["state"].lower() == "down", timeout_seconds=20)
    if IS_CONTROL:
        put_values()
    pool.run_command("credential", "revoke", path)
    start_time = time.monotonic()
    errors = put_values()
    summary = f"the puts ended after {time.monotonic() - start_time:.0f} s with {errors}"
    assert_true(errors == {"PermissionDeniedError": KEY_COUNT}, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour)
