"""An ordinary array named `incremental/...` that is written during its container's first beginning must not be deleted.

The network delays the first, second or third commit of the beginning, while another process creates or replaces the array.
Either that write or the beginning may be refused. The control names the array `daily/monday`.
Promises: FM11. Kind: one delayed message.
"""

import itertools
import sys
from pathlib import Path

import epochstore
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay, is_commit_request
from support import IS_CONTROL, assert_equal, assert_true, capture_refusal, run_case

ARRAY_NAME = "daily/monday" if IS_CONTROL else "incremental/monday"
JOB_SOURCE = """
import sys, epochstore
for step in (1, 2):
    epochstore.connect().container(sys.argv[1]).begin_checkpoint(step).commit()
"""


def write_array(pool, run):
    refusal = capture_refusal(
        lambda: run.open_array(ARRAY_NAME, create=True).write(0, b"data"), epochstore.InvalidArgumentError
    )
    return refusal is None


def replace_array(pool, run):
    return pool.run_command("put", f"{run.name}/{ARRAY_NAME}", "input", check=False).returncode == 0


def check_behaviour(pool):
    Path("input").write_bytes(b"data")
    delay, written_count = RequestDelay(pool), 0
    for commit_index, write in itertools.product(range(3), [write_array, replace_array]):
        run, indexes = pool.open_run(f"{write.__name__}-{commit_index}"), itertools.count()
        delay.delay_requests(lambda message: is_commit_request(message) and next(indexes) >= commit_index)
        job = delay.start_process(sys.executable, "-c", JOB_SOURCE, run.name)
        delay.wait_for_request()
        is_written = write(pool, run)
        delay.release_requests()
        error = job.communicate()[1]
        if job.returncode != 0:
            assert_true(is_written and "whose name a run reserves" in error, f"the job of {run.name} failed: {error}")
        if is_written:
            result = pool.run_command("get", f"{run.name}/{ARRAY_NAME}", check=False)
            assert_equal(result.stdout, "data", f"the acknowledged array of {run.name} ({result.stderr.strip()})")
        written_count += is_written
    assert_true(written_count >= 2, "a write before the first commit of the beginning was refused")
    return f"all {written_count} acknowledged arrays are kept"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5)
