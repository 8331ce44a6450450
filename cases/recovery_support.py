"""Helpers for the cases on the recovery of the pool service."""

import signal
import subprocess
import sys
import time

from support import MIB, assert_success, assert_true, verify_checkpoint, wait_until, write_checkpoint


def get_pool_directory(servers, index):
    return servers.list_directories(index)[0] / "pool"


def wait_for_voters(servers, absent_indexes):
    """Wait until five servers other than `absent_indexes` are the voters, and all groups are served. Return the voters."""

    def is_settled():
        status = servers.get_status() or {"service_voters": []}
        return len(set(status["service_voters"]) - set(absent_indexes)) == 5 and status["unserved_group_count"] == 0

    assert_true(wait_until(is_settled, 60), f"the voters {absent_indexes} are not replaced")
    return servers.get_status()["service_voters"]


def run_recovery(pool, *arguments):
    return pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", *arguments, check=False)


def describe_exits(servers):
    indexes = servers.list_exited_servers()
    return (
        f"servers {indexes} exited with {servers.read_log(indexes[0]).splitlines()[-1][-150:]!r}"
        if indexes
        else "no server exited"
    )


DELETING_CLIENT_COUNT = 10
DELETING_CLIENT_SOURCE = """
import os, sys, threading, time
import epochstore
container = epochstore.connect(timeout=20).container("snapshots", create=True)
names = [container.create_snapshot(f"snapshot-{os.getpid()}-{index}").name for index in range(60)]
print("ready", flush=True)
if sys.stdin.readline():
    for name in names:
        threading.Thread(target=container.delete_snapshot, args=(name,), daemon=True).start()
time.sleep(60)
"""


def depose_leader(servers, has_uncommitted_entries):
    """Stop the pool service's leader, and let the other voters replace it. Return it and the former other voters.

    The other four voters hang, optionally while clients delete snapshots. Then all five crash, and the four restart.
    """
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    clients = [
        subprocess.Popen([sys.executable, "-c", DELETING_CLIENT_SOURCE], **options)
        for _ in range(DELETING_CLIENT_COUNT)
    ]
    assert_true(all(client.stdout.readline() for client in clients), "unexpected failure of a client")
    status = servers.get_status()
    leader = status["service_leader"]
    followers = [voter for voter in status["service_voters"] if voter != leader]
    for index in followers:
        servers.processes[index].send_signal(signal.SIGSTOP)
    for client in clients:
        client.stdin.write(b"delete\n" if has_uncommitted_entries else b"")
        client.stdin.close()
    time.sleep(1)
    for client in clients:
        client.kill()
    servers.stop_servers([leader, *followers], signal.SIGKILL)
    servers.start_servers(followers)
    wait_for_voters(servers, [leader])
    return leader, followers


def assert_pool_serves(servers):
    """Write and verify a checkpoint that has data in most groups. Return a description of the status."""
    status = servers.get_status()
    description = ", ".join(
        f"{name}={status[name]}" for name in ("health", "down_servers", "unserved_group_count", "group_count")
    )
    with assert_success(f"with {description}, a checkpoint"):
        run = servers.pool.open_run(timeout=10)
        write_checkpoint(run, 2, 32 * MIB)
        verify_checkpoint(run, 2)
    return description
