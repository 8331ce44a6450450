"""Of two concurrent restores with one destination, the later must succeed, and the earlier must report the takeover.

Both are delayed at the snapshot that dates the restored directories, and the earlier one continues first.
Promises: OP31. Fault: two delayed requests. The control runs only the later process.
"""

import os
from pathlib import Path

from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay, is_pool_update
from support import IS_CONTROL, assert_equal, assert_true, run_case

RECORD_SNAPSHOT = 13
CONTENTS = os.urandom(1000)


def start_delayed_restore(pool, directory):
    delay = RequestDelay(pool)
    delay.delay_requests(lambda message: is_pool_update(message, RECORD_SNAPSHOT) and b"unfinished-restore" in message)
    process = delay.start_process("epochstore", "backup", "restore", directory, "restored")
    delay.wait_for_request()
    return delay, process


def finish_restore(delay, process):
    delay.release_requests()
    errors = process.communicate()[1]
    return process.returncode, errors


def check_behaviour(pool):
    run, directory = pool.open_run(), Path("backups")
    run.open_array("data", create=True).write(0, CONTENTS)
    run.create_backup(directory)
    earlier = None if IS_CONTROL else start_delayed_restore(pool, directory)
    later = start_delayed_restore(pool, directory)
    if earlier:
        errors = finish_restore(*earlier)[1]
        assert_true("another process has taken over" in errors, f"the earlier restore reported {errors!r}")
    status, errors = finish_restore(*later)
    assert_equal(status, 0, f"exit status of the later restore ({errors.strip()})")
    restored = pool.open_run("restored")
    assert_equal(restored.open_array("data").read().value, CONTENTS, "restored bytes")
    assert_equal(restored.list_snapshots(), [], "snapshots of the restored container")
    return "the later restore succeeded"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
