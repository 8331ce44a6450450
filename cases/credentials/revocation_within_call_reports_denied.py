"""A call that fails with `PermissionDenied` must have changed nothing, also if its credential ends between two of its steps.

A client repeats a call while the administrator revokes its credential. The control revokes it between two calls.
Promise: OB11. Kind: plain use, a race.
"""

import random
import threading
from collections import Counter

import epochstore
from support import IS_CONTROL, assert_true, list_complete_steps, run_case, write_checkpoint

# For each call, a function that makes it, and one that returns whether it has taken effect.
CALLS = {
    "set_retention": (lambda run, index: run.set_retention(index), lambda run, index: run.get_retention() == index),
    "commit": (write_checkpoint, lambda run, index: index in list_complete_steps(run)),
    "create_snapshot": (
        lambda run, index: run.create_snapshot(str(index)),
        lambda run, index: str(index) in [snapshot.name for snapshot in run.list_snapshots()],
    ),
}


def check_behaviour(pool):
    applied_counts, connection = Counter(), epochstore.connect()
    for round_index in range(40):
        for name, (make_call, is_applied) in CALLS.items():
            container_name = f"{name}-{round_index}"
            observer = connection.container(container_name, create=True)
            observer.set_retention(1)
            path = pool.create_credential(container_name)
            run = epochstore.connect(path).container(container_name)
            revocation = threading.Timer(random.uniform(0, 0.05), pool.run_command, ("credential", "revoke", path))
            revocation.start()
            if IS_CONTROL:
                revocation.join()
            try:
                for index in range(2, 100_000):
                    make_call(run, index)
            except epochstore.PermissionDeniedError:
                applied_counts[name] += is_applied(observer, index)
            except epochstore.OutcomeUnknownError:
                pass
            revocation.join()
    assert_true(
        not +applied_counts, f"calls of 40 that raised PermissionDenied and took effect: {dict(applied_counts)}"
    )
    return "no denied call took effect"


if __name__ == "__main__":
    run_case(check_behaviour)
