"""A request that has timed out must not undo a later acknowledged call (FM6, OB2, CK18).

The network delays one client's deletion of a snapshot, and its unpin of a checkpoint, beyond its timeout. Another client
repeats each, and then creates a new snapshot of that name and pins the checkpoint again. The requests then arrive, and
retention runs. The control delays nothing.
"""

import sys
import time

from harness.namespaces import enter_network_namespace
from request_delay_support import CHANGE_CHECKPOINT, DELETE_SNAPSHOT, RequestDelay, is_pool_update
from support import IS_CONTROL, assert_equal, list_complete_steps, run_case, write_checkpoint

CLIENT_SOURCE = """
import epochstore, sys
run = epochstore.connect(timeout=2).container("run")
try:
    run.delete_snapshot("daily") if sys.argv[1] == "delete" else run.unpin_checkpoint(1)
except epochstore.OutcomeUnknownError:
    pass
"""


def check_behaviour(pool):
    run, delay = pool.open_run(), RequestDelay(pool)
    for step in (1, 2):
        write_checkpoint(run, step)
    run.pin_checkpoint(1)
    run.create_snapshot("daily")
    if not IS_CONTROL:
        delay.delay_requests(
            lambda data: is_pool_update(data, DELETE_SNAPSHOT) or is_pool_update(data, CHANGE_CHECKPOINT)
        )
    for process in [delay.start_process(sys.executable, "-c", CLIENT_SOURCE, call) for call in ("delete", "unpin")]:
        assert_equal(process.communicate()[1], "", "the errors of the delayed client")
    if "daily" in [snapshot.name for snapshot in run.list_snapshots()]:
        run.delete_snapshot("daily")
    run.unpin_checkpoint(1)
    run.create_snapshot("daily")
    run.pin_checkpoint(1)
    delay.release_requests()
    time.sleep(2)
    run.set_retention(1)
    has_snapshot = "daily" in [snapshot.name for snapshot in run.list_snapshots()]
    assert_equal(
        (has_snapshot, list_complete_steps(run)), (True, [1, 2]), "whether the new snapshot exists, and the steps"
    )
    return "the new snapshot and the pinned checkpoint exist"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
