"""An attempt must fail if `pool recover --accept-loss` has given up the flush of a rank that has exited.

The seven non-voters of twelve servers return with old disks. Each of 4 runs has an open attempt, whose owner is idle meanwhile.
Promises: B5, FM11, CK1. Kind: beyond two failures, an operator's procedure. CASE_CONTROL=1 leaves the disks current, and accepts no loss.
"""

import pickle
import shutil
import time
from collections import Counter

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, run_process, run_python

RUN_COUNT, VARIABLE_COUNT = 4, 60
NAMES = [f"field-{index}" for index in range(VARIABLE_COUNT)]
RANK_SOURCE = f"""
import pickle, sys
for handle in sys.argv[1:]:
    rank = pickle.loads(bytes.fromhex(handle))
    for index in range({VARIABLE_COUNT}):
        rank[f"field-{{index}}"][0] = 1
"""
# The only counted rank closes after the restart, so neither the restart nor the writer count fails the commit.
COUNTED_RANK_SOURCE = """
import pickle, sys
for handle in sys.argv[1:]:
    pickle.loads(bytes.fromhex(handle)).close()
"""


def read_rows(checkpoint, name):
    try:
        return str(checkpoint[name][:, 0].tolist())
    except epochstore.Error as error:
        return type(error).__name__


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    old_indexes = sorted(set(indexes) - set(servers.get_status()["service_voters"]))
    connection, attempts, handles = epochstore.connect(timeout=10), [], []
    for index in range(RUN_COUNT):
        run, is_incremental = connection.container(f"run-{index}", create=True), index % 2 == 1
        with run.begin_checkpoint(0) as attempt:
            for name in NAMES:
                attempt.define(name, (2, 4), "u8", fill_value=0, incremental=is_incremental)[:] = 9
        attempts.append(run.begin_checkpoint(1, writer_count=2))
        for name in NAMES:
            attempts[-1].define(name, (2, 4), "u8", fill_value=0, incremental=is_incremental)
        handles.append(pickle.dumps(attempts[-1]).hex())
        attempts[-1].flush()
    time.sleep(4)
    for index in old_indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"old-{index}", check=True)
    run_python("-c", RANK_SOURCE, *handles, check=True)
    time.sleep(4)
    servers.stop_servers()
    for index in [] if IS_CONTROL else old_indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"old-{index}", servers.list_directories(index)[0])
    servers.start_servers(indexes)
    is_refused = pool.run_command("wait", "--timeout", 8, check=False).returncode != 0
    if not IS_CONTROL:
        pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    pool.run_command("wait", "--timeout", 8, check=False)
    run_python("-c", COUNTED_RANK_SOURCE, *handles, check=IS_CONTROL)
    outcomes = Counter()
    for index, attempt in enumerate(attempts):
        try:
            for name in NAMES:
                attempt[name][1] = 2
            attempt.commit()
            with pool.open_run(f"run-{index}", timeout=3).open_checkpoint() as checkpoint:
                results = [read_rows(checkpoint, name) for name in NAMES]
        except epochstore.Error as error:
            results = [type(error).__name__]
        outcomes.update(("incremental" if index % 2 else "plain", result) for result in results)
    detail = f"is_refused={is_refused}; the rows of the committed checkpoints, expected [1, 2]: {dict(outcomes)}"
    assert_true(
        all(outcome == "[1, 2]" or (outcome.endswith("Error") and not IS_CONTROL) for _, outcome in outcomes), detail
    )
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
