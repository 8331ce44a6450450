"""`wait` must return after an extension although a run has filled its quota.

Widening only lowers the container's stored bytes. Promises: OP6, OP16, docs/operations/aggregation.md ("After a return or an
extension, a checkpoint's stripes are widened"). Kind: plain use. The control removes the quota before the extension.
"""

import epochstore
from support import IS_CONTROL, MIB, assert_true, capture_refusal, describe_process, run_case, write_checkpoint


def fill_quota(pool):
    pool.run_command("container", "create", "run", "--quota", "64MiB", "--history-window", 1)
    run, step = pool.open_run(), 0
    for byte_count in (8 * MIB, MIB // 2):
        while not capture_refusal(lambda: write_checkpoint(run, step, byte_count), epochstore.NoSpaceError):
            step += 1
        pool.run_command("wait", "--timeout", 30)
    if IS_CONTROL:
        pool.run_command("container", "set-quota", "run", "none")


def check_behaviour(pool):
    fill_quota(pool)
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 2)
    result = pool.run_command("wait", "--all-up", "--timeout", 25, check=False)
    assert_true(result.returncode == 0, f"`wait` has {describe_process(result)}")
    return "`wait` has returned"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 6))
