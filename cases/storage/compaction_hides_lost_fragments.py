"""After a server's segment files were truncated, its restart must find the lost fragments, also if compaction ran first.

The files of one running server lose their second half. Deletions and new checkpoints then make it compact them. After a
restart and `wait --all-up`, two other servers may fail if `status` says so. The control restarts before the compaction.
Promises: OP16, OP17, FM12; docs/operations/aggregation.md: a restart finds lost fragments at once. Kind: one damaged disk and a restart.
"""

import os
import time

from storage_support import run_wait
from support import IS_CONTROL, MIB, assert_success, list_complete_steps, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    run = pool.open_run()
    for step in range(100):
        write_checkpoint(run, step, 4 * MIB)
    run_wait(pool, 60)
    for path in sorted(pool.list_data_directories()[0].glob("segment-*"))[1:-2]:
        os.truncate(path, path.stat().st_size // 2)

    def restart_server():
        pool.kill_server(0)
        pool.start_servers()
        run_wait(pool, 60, "--all-up")

    if IS_CONTROL:
        restart_server()
    for step in range(100):
        if step % 4:
            run.delete_checkpoint(step=step)
    run_wait(pool, 60)
    for step in range(100, 160):
        write_checkpoint(run, step, 4 * MIB)
    time.sleep(5)
    damage_count = pool.read_log(0).count("compaction found a damaged record")
    restart_server()
    status = pool.get_status()
    summary = f"compaction found {damage_count} damaged records; health={status['health']} tolerated_failure_count={status['tolerated_failure_count']}"
    if status["tolerated_failure_count"] < 2:
        return summary
    pool.kill_server(1)
    pool.kill_server(2)
    reader = pool.open_run(timeout=10)
    with assert_success(f"{summary}; after two tolerated failures, a read"):
        for step in list_complete_steps(reader):
            verify_checkpoint(reader, step)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--capacity", "192MiB"))
