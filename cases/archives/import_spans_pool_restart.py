"""An import must commit although the whole pool restarts between its closing round and its candidate.

The network delays the import's last read until the pool has restarted, so the importer reconnects without seeing a new
epoch. It then delays the candidate until the horizon is a time at which the pool was stopped. Control: no restart.
Promises: CK30, CK33. Kind: a restart of the whole pool, and two delayed messages.
"""

import sys
import threading
import time

import epochstore
from harness.namespaces import enter_network_namespace
from request_delay_support import CANDIDATE_REQUESTS, GROUP_REQUEST, RequestDelay, is_commit_request, is_pool_update
from support import (
    IS_CONTROL,
    assert_equal,
    assert_true,
    capture_refusal,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

HISTORY_SECONDS = 6
IMPORT_SOURCE = 'import epochstore; epochstore.connect(timeout=120).container("run").import_checkpoint("archive")'
# The length and the bytes of the dkey of the writers' states, in a pool of one group.
WRITER_DKEY = b"\x05w\0\0\0\0"


def check_behaviour(pool):
    write_checkpoint(pool.open_run("source"), 1)
    pool.run_command("checkpoint", "export", "source", "archive")
    pool.run_command("container", "create", "run", "--history-window", HISTORY_SECONDS)
    arrivals, releases = ({stage: threading.Event() for stage in ("read", "candidate")} for _ in range(2))

    def wait_for_release(message):
        is_read = message[0] == GROUP_REQUEST and not is_commit_request(message) and WRITER_DKEY in message
        if is_read or any(is_pool_update(message, variant) for variant in CANDIDATE_REQUESTS):
            stage = "read" if is_read else "candidate"
            arrivals[stage].set()
            releases[stage].wait()

    delay = RequestDelay(pool)
    delay.delay_requests(wait_for_release)
    importer = delay.start_process(sys.executable, "-c", IMPORT_SOURCE)
    assert_true(arrivals["read"].wait(30), "the import did not read the writers' states")
    old_epoch = pool.open_run().open_object(1).put("dkey", "akey", b"old")
    if not IS_CONTROL:
        pool.stop_servers()
        time.sleep(HISTORY_SECONDS)
        pool.start_servers()
    releases["read"].set()
    assert_true(arrivals["candidate"].wait(30), "the import did not request its candidate")
    values = pool.open_run().open_object(1)

    def has_horizon_passed():
        values.put("dkey", "akey", b"new")
        return capture_refusal(lambda: values.get("dkey", "akey", epoch=old_epoch), epochstore.EpochReclaimedError)

    assert_true(wait_until(has_horizon_passed, 30), "the horizon did not advance")
    releases["candidate"].set()
    error = importer.communicate()[1].splitlines()[-1:]
    assert_equal(importer.returncode, 0, f"exit status of the import ({error})")
    verify_checkpoint(pool.open_run(), 1)
    return "the import has committed"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
