"""A start without the drained servers must not lose a change that a silent voter has logged.

Seven of 14 servers are drained. After a power loss the pool starts with three voters and the drained servers, and creates a
container. At the next start two of those voters have old disks, and the third and the drained servers are absent. The control
gives no server an old disk.
Promises: OP5, FM8.
"""

import contextlib
import signal

import epochstore
from harness.data_directories import rotate_directories
from harness.processes import run_command, signal_processes
from rack_support import RackPool, wait_for_status
from support import IS_CONTROL, assert_equal, retry_call, run_case

SERVER_COUNT = 14
DRAINED_SERVERS = range(7)
REMAINING_SERVERS = set(range(7, SERVER_COUNT))
# Exceeds the 5 s for which a majority of the voters waits for the others.
START_TIMEOUT_SECONDS = 12


def cut_power(servers):
    signal_processes(servers.processes.values(), signal.SIGSTOP)
    servers.stop_servers(signal_number=signal.SIGKILL)


def exchange_disks(directories):
    for directory in directories:
        rotate_directories([directory, directory.with_name(f"{directory.name}-old")])


def list_containers(timeout_seconds):
    return epochstore.connect(timeout=timeout_seconds).list_containers()


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", SERVER_COUNT)
    pool.run_command("pool", "drain", *DRAINED_SERVERS)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    status = wait_for_status(pool, lambda status: len(REMAINING_SERVERS.intersection(status["service_voters"])) == 5)
    leader, voters = status["service_leader"], set(status["service_voters"])
    late_voter, restored_voter, *_ = voters - {leader}
    restored_voters = [leader, restored_voter]
    cut_power(servers)
    directories = [servers.list_directories(index)[0] for index in restored_voters]
    for directory in directories:
        run_command("cp", "-a", "--sparse=always", directory, f"{directory}-old")

    servers.start_servers([late_voter, *restored_voters, *DRAINED_SERVERS])
    retry_call(lambda: pool.open_run("later"), "the creation of the container", 60)
    cut_power(servers)
    if not IS_CONTROL:
        exchange_disks(directories)

    servers.start_servers(REMAINING_SERVERS - {late_voter})
    with contextlib.suppress(epochstore.UnavailableError):
        assert_equal(list_containers(START_TIMEOUT_SECONDS), ["later"], "the containers after the early start")

    # With four outdated voters, the pool would wait for an operator.
    cut_power(servers)
    if not IS_CONTROL:
        exchange_disks(directories)
    servers.start_servers(range(SERVER_COUNT))
    assert_equal(list_containers(60), ["later"], "the containers after the start of all servers")
    return "the container exists"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
