"""A backup that waits for an accepted loss must not continue the backup before it, whose state the pool has lost.

The seven non-voters of twelve servers return with old disks. The operator accepts the loss and deletes the last backup's snapshot.
Promises: B2, B5, FM11. Kind: beyond two failures, an operator's procedure.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from backups_support import find_backup_snapshot
from harness.servers import ServerProcesses
from support import assert_equal, assert_true, capture_refusal, run_case, run_process

KEY_COUNT = 400
# The voters vary. Any seven other servers have all replicas of about 20 groups.
GROUP_COUNT = 300


def write_values(run, value):
    for index in range(KEY_COUNT):
        run.open_object(1).put(str(index), "akey", value)


def read_values(run):
    return [run.open_object(1).get(str(index), "akey").value.value for index in range(KEY_COUNT)]


def check_behaviour(pool):
    servers, indexes, directory = ServerProcesses(pool).adopt_cluster(), range(pool.server_count), Path("backups")
    pool.run_command("container", "create", "run", "--history-window", 3600)
    run = pool.open_run()
    write_values(run, b"old")
    old_indexes = sorted(set(indexes) - set(servers.get_status()["service_voters"]))
    time.sleep(4)
    for index in old_indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"old-{index}", check=True)
    write_values(run, b"new")
    run.create_backup(directory)
    time.sleep(4)
    servers.stop_servers()
    for index in old_indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"old-{index}", servers.list_directories(index)[0])
    servers.start_servers(indexes)
    pool.run_command("wait", "--timeout", 8, check=False)

    with ThreadPoolExecutor(1) as executor:
        run = pool.open_run(timeout=120)
        snapshot = find_backup_snapshot(run)
        backup = executor.submit(run.create_backup, directory)
        time.sleep(2)
        assert_true(not backup.done(), "the backup has not waited for the groups with old disks")
        pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
        # A backup that has started after the command deletes it too.
        capture_refusal(lambda: run.delete_snapshot(snapshot), epochstore.NotFoundError)
        refusal = capture_refusal(backup.result, epochstore.Error)
    if refusal:
        run.create_backup(directory)
    expected = read_values(run)
    assert_true(b"old" in expected, "no write is lost")
    run.pool.restore_backup(directory, "restored")
    actual = read_values(pool.open_run("restored"))
    assert_equal(actual.count(b"old"), expected.count(b"old"), "the count of old values in the restore")
    assert_true(actual == expected, "the restore differs from the container")
    run.pool.restore_backup(directory, "before", number=1)
    assert_equal(set(read_values(pool.open_run("before"))), {b"new"}, "the values of the backup before the loss")
    return f"the backup after the loss has the {expected.count(b'old')} old values; its first call gave {refusal!r}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12, cluster_arguments=("--groups", GROUP_COUNT))
