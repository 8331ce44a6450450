"""A pool whose voters have the newest map, but lack the failovers that followed it."""

import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.packet_filters import format_sets, replace_table
from rack_support import GroupedRackPool
from recovery_support import get_pool_directory
from support import IS_CONTROL, assert_true, describe_error, wait_until

SERVER_COUNT = 12
GROUP_COUNT = 48
VALUE_COUNT = 300


def write_values(pool, value):
    values = pool.open_run().open_object(1)
    for index in range(VALUE_COUNT):
        values.put(str(index), "akey", value)


def verify_new_values(pool):
    values = pool.open_run().open_object(1)

    def read_value(index):
        try:
            entry = values.get(str(index), "akey").value
            value = entry and bytes(entry.value)
            return None if value == b"new" else f"wrong value {value}"
        except epochstore.Error as error:
            return describe_error(error)

    with ThreadPoolExecutor(VALUE_COUNT) as executor:
        failures = list(filter(None, executor.map(read_value, range(VALUE_COUNT))))
    assert_true(not failures, f"{len(failures)} of {VALUE_COUNT} reads fail: {sorted(set(failures))}")


def is_every_server_up(servers):
    status = servers.get_status()
    return status is not None and not status["down_servers"]


def restart_before_failovers(pool, failed_count):
    """Kill `failed_count` servers, and copy the others' `pool/` directories before the failovers are recorded.

    Then overwrite all values, and restart all servers with the copies. In the control run, they keep their directories.
    """
    servers = GroupedRackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", GROUP_COUNT)
    write_values(pool, b"old")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    status = pool.get_status()
    leader, voters = status["service_leader"], status["service_voters"]
    others = [index for index in range(SERVER_COUNT) if index not in voters]
    failed_servers = [others.pop(1) for _ in range(failed_count)]

    # This delays the failovers, as the copy of a large index does.
    rule = f"meta skgid {format_sets(servers, others)[0]} tcp dport {servers.get_port(leader)} drop"
    replace_table("drops", output=[rule])
    log_length = len(servers.read_log(leader))
    servers.stop_servers(failed_servers, signal.SIGKILL)
    pattern = re.compile("marking a server down.*" * failed_count + "map_version=", re.DOTALL)
    assert_true(
        wait_until(lambda: pattern.search(servers.read_log(leader), log_length), 20, poll_seconds=0.01), "no new map"
    )
    time.sleep(0.2)
    # The other servers' stored catalogs would reveal any later change of the catalog.
    with servers.pause_servers(voters + others):
        for index in voters + others:
            shutil.copytree(get_pool_directory(servers, index), pool.directory / f"old-{index}")
    replace_table("drops", output=[])
    write_values(pool, b"new")
    servers.stop_servers(signal_number=signal.SIGKILL)
    for index in [] if IS_CONTROL else voters + others:
        shutil.rmtree(get_pool_directory(servers, index))
        shutil.move(pool.directory / f"old-{index}", get_pool_directory(servers, index))
    servers.start_servers(range(SERVER_COUNT))
    assert_true(wait_until(lambda: is_every_server_up(servers), 60), "the servers do not register")
