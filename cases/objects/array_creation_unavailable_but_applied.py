"""An array creation that fails with `Unavailable` must not have created the array.

Clients with a timeout of 0.5 s create arrays with unique names, while three or all servers pause for longer than that.
The control has no pauses. Promise: OB11 (`Unavailable` means that nothing changed). Kind: outages beyond the timeout.
"""

import itertools
import random
import threading
import time

import epochstore
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_true, capture_refusal, describe_error, run_case

THREAD_COUNT, DURATION_SECONDS = 12, 20 if IS_CONTROL else 150


def create_arrays(prefix, errors):
    run = epochstore.connect(timeout=0.5).container("run")
    for index in itertools.count():
        try:
            run.open_array(f"{prefix}-{index}", create=True)
        except epochstore.UnavailableError as error:
            errors[f"{prefix}-{index}"] = error
        except (epochstore.OutcomeUnknownError, epochstore.ConditionFailedError):
            pass
        time.sleep(0.002)


def check_behaviour(pool):
    run, errors, refused_count, deadline = pool.open_run(), {}, 0, time.monotonic() + DURATION_SECONDS
    for index in range(THREAD_COUNT):
        threading.Thread(target=create_arrays, args=[f"array-{index}", errors], daemon=True).start()
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0.5, 1))
        with pause_servers(pool, [] if IS_CONTROL else random.sample(range(pool.server_count), random.choice([3, 6]))):
            time.sleep(random.uniform(0.6, 2.5))
        time.sleep(0.3)
        while errors:
            name, error = errors.popitem()
            refused_count += 1
            is_created = capture_refusal(lambda: run.open_array(name), epochstore.NotFoundError) is None
            assert_true(
                not is_created, f"the array of refused creation {refused_count} exists: {describe_error(error)}"
            )
    return f"none of {refused_count} refused creations has an array"


if __name__ == "__main__":
    run_case(check_behaviour)
