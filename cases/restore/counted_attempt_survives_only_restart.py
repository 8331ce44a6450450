"""An attempt with a writer count must commit across a restart of the pool, and fail if a restore has lost an overwrite.

The owner writes every element before the backup, so the coverage shows no loss. Without a count, or with one that omits the
rank, the commit must fail. So it must if the rank has exited before the start, because its close is not permanent.
Promises: FM11, CK1. Kind: a restarted pool, and a restored one. CASE_CONTROL=1 only restarts the pool.
"""

import pickle
import shutil
import subprocess
import sys

from restored_pool_drops_finished_rank_flush import RANK_SOURCE

import epochstore
from support import IS_CONTROL, LocalPool, assert_equal, run_case, run_process

WRITER_COUNTS = (2, 1, None)
# Its last close is its first request after the start.
RUNNING_RANK_SOURCE = RANK_SOURCE + "    rank.flush()\n    print(flush=True)\n    sys.stdin.read()"


def commit_across_start(pool: LocalPool, step: int, rank_source: str, is_restored: bool) -> list[object]:
    """Return the rows of each attempt's checkpoint, or "refused"."""
    runs = [pool.open_run(f"run-{count}") for count in WRITER_COUNTS]
    attempts = [run.begin_checkpoint(step, writer_count=count) for run, count in zip(runs, WRITER_COUNTS, strict=True)]
    handles = []
    for attempt in attempts:
        attempt.define("field", (2, 1024), "u8", fill_value=0)[:] = 2
        handles.append(pickle.dumps(attempt).hex())
        attempt.flush()
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, f"backup-{step}", check=True)
    pool.start_servers()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    ranks = [subprocess.Popen([sys.executable, "-c", rank_source, handle], **pipes) for handle in handles]
    for rank in ranks:
        rank.stdout.readline()
    pool.stop_servers()
    if is_restored:
        shutil.rmtree(pool.directory)
        shutil.move(f"backup-{step}", pool.directory)
    pool.start_servers()
    for rank in ranks:
        rank.communicate()
        assert_equal(rank.returncode, 0, "the exit status of a rank")
    results: list[object] = []
    for run, attempt in zip(runs, attempts, strict=True):
        try:
            attempt.commit()
        except epochstore.ConditionFailedError:
            results.append("refused")
            continue
        with run.open_checkpoint() as checkpoint:
            results.append(checkpoint["field"][:, 0].tolist())
    return results


def check_behaviour(pool: LocalPool) -> str:
    results = commit_across_start(pool, 1, RUNNING_RANK_SOURCE, is_restored=False)
    assert_equal(results, [[1, 2], "refused", "refused"], "the commits after a restart")
    for step, is_restored in enumerate([False] if IS_CONTROL else [False, True], start=2):
        results = commit_across_start(pool, step, RANK_SOURCE, is_restored)
        assert_equal(results, ["refused"] * 3, f"the commits of exited ranks with {is_restored=}")
    return "only the attempt with an exact count and a running rank commits, and only after a restart"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
