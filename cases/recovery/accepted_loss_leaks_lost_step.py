"""After `pool recover --accept-loss`, an incremental checkpoint must not contain the values of a lost and deleted one.

The seven non-voters of twelve servers return with disks from before step 2, so only some groups keep its writes. A new job restarts
from step 1, and changes one element of each variable in step 3. A long history window keeps aggregation from moving the data of
step 1 to stripes that the old disks lack. CASE_CONTROL=1 leaves the disks current.
Promise: docs/operations/operations.md, "Lost checkpoints and snapshots are gone". Kind: beyond two failures, an operator's procedure.
"""

import contextlib
import shutil
from collections import Counter
from collections.abc import Iterator

from harness.servers import ServerProcesses
from operator_support import delete_step_snapshots
from support import IS_CONTROL, LocalPool, assert_equal, run_case, run_process

FIELD_NAMES = [f"field-{index}" for index in range(30)]
RUN_NAMES = ["run", "checkpoints"]


def write_step(pool: LocalPool, step: int, selection: slice) -> None:
    for run_name in RUN_NAMES:
        with pool.open_run(run_name).begin_checkpoint(step) as checkpoint:
            for name in FIELD_NAMES:
                checkpoint.define(name, (2,), "i8", incremental=True)[selection] = step


def verify_step(pool: LocalPool, step: int, expected_values: tuple[int, int]) -> None:
    for run_name in RUN_NAMES:
        with pool.open_run(run_name).open_checkpoint(step=step) as checkpoint:
            counts = Counter(tuple(checkpoint[name][:].tolist()) for name in FIELD_NAMES)
        assert_equal(dict(counts), {expected_values: len(FIELD_NAMES)}, f"the variables of step {step} of {run_name}")


@contextlib.contextmanager
def lose_second_step(pool: LocalPool) -> Iterator[list[int]]:
    """Write steps 1 and 2, and lose step 2 after the block. Yield the indexes of the servers that get old disks."""
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    for run_name in RUN_NAMES:
        pool.run_command("container", "create", run_name, "--history-window", 3600)
    write_step(pool, 1, slice(None))
    verify_step(pool, 1, (1, 1))
    status = servers.get_status()
    old_indexes = sorted(set(indexes) - set(status["service_voters"]))
    for index in old_indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"old-{index}", check=True)
    write_step(pool, 2, slice(None))
    yield old_indexes
    # After a failover, the copies lack the recorded configurations, and such groups do not serve.
    if IS_CONTROL or servers.get_status()["map_version"] != status["map_version"]:
        old_indexes.clear()
    servers.stop_servers()
    for index in old_indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"old-{index}", servers.list_directories(index)[0])
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 8, check=False)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    delete_step_snapshots(pool, 2)
    pool.run_command("wait", "--timeout", 60)


def check_behaviour(pool: LocalPool) -> str:
    with lose_second_step(pool) as old_indexes:
        verify_step(pool, 2, (2, 2))
    verify_step(pool, 1, (1, 1))
    write_step(pool, 3, slice(0, 1))
    verify_step(pool, 3, (3, 1))
    return f"step 3 continues from step 1, with old disks on servers {old_indexes}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
