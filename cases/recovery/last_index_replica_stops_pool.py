"""After `pool recover --accept-loss`, a pool must commit new checkpoints if each group has one intact index replica.

All ten servers lose power, and three that are no voters return with empty disks. Some groups then have one log. The documents say
that such a group does not serve, but every commit needs every group, so only formatting helps. The control empties two disks.
Promises: docs/operations/operations.md, "Accept a loss". Kind: failures beyond the redundancy, and the documented procedure.
"""

import shutil
import signal

from rack_support import RackPool
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint

SERVER_COUNT = 10
# Enough for any three servers to share the index of a group.
GROUP_COUNT = 300


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", GROUP_COUNT)
    write_checkpoint(pool.open_run("old"), 1)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    voters = pool.get_status()["service_voters"]
    servers.stop_servers(range(SERVER_COUNT), signal.SIGKILL)
    for index in [index for index in range(SERVER_COUNT) if index not in voters][: 2 if IS_CONTROL else 3]:
        shutil.rmtree(pool.directory / f"data-{index}-0")
    servers.start_servers(range(SERVER_COUNT))
    if pool.run_command("wait", "--all-up", "--timeout", 20, check=False).returncode != 0:
        pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
        pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    detail = f"{pool.get_status()['unserved_group_count']} of {GROUP_COUNT} groups are not served"
    with assert_success(f"{detail}; the first checkpoint of a new run"):
        write_checkpoint(pool.open_run("new", timeout=8), 1, MIB)
        verify_checkpoint(pool.open_run("new", timeout=8), 1)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
