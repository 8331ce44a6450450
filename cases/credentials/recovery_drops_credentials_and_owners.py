"""After `pool recover` has kept the newest catalog, a valid credential must be listed, and must still own its snapshot.

A read-only credential and its snapshot are newer than the surviving voter's disk, and running servers have the newest catalog. The control
leaves that disk current. Most servers have restarted, so the credential is registered again.
Promises: OP14, SE3, and `credential list` in docs/operations/security.md. Kind: four voters lose their state, and the survivor has an old disk.
"""

import shutil
import signal
import time

from harness.data_directories import restore_disk, save_disk
from harness.servers import start_server
from support import IS_CONTROL, assert_true, describe_process, run_case, wait_until


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    time.sleep(4)
    voters = pool.get_status()["service_voters"]
    save_disk(pool, voters[0])
    credential_path = pool.create_credential("run", "--read-only", "--label", "analyst")
    pool.run_command("snapshot", "create", "run", "analysis", "--expires-in", "1h", "--pool", credential_path)
    time.sleep(1)
    # All voters stop before any can be marked down, because recovery refuses a log that is older than the pool map.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for index in voters:
            pool.signal_server(index, signal_number)
    wait_until(lambda: not any(map(pool.is_server_running, voters)), 10)
    time.sleep(0.5)
    if not IS_CONTROL:
        restore_disk(pool, voters[0])
    for index in voters[1:]:
        shutil.rmtree(pool.list_data_directories()[index] / "pool")
    for index in voters:
        start_server(pool, index)
    time.sleep(3)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    pool.run_command("credential", "register", credential_path, "--label", "analyst")
    is_listed = "analyst" in pool.run_command("credential", "list").stdout
    deletion = pool.run_command("snapshot", "delete", "run", "analysis", "--pool", credential_path, check=False)
    assert_true(
        is_listed and deletion.returncode == 0,
        f"the credential works, is_listed={is_listed}, and the deletion of its own snapshot has {describe_process(deletion)}",
    )
    return "the credential is listed, and owns its snapshot"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7)
