"""Runs the clients under faults, and then reads back everything that they wrote."""

from __future__ import annotations

import contextlib
import itertools
import random
import time
import uuid
from dataclasses import dataclass
from pathlib import Path

import epochstore
from audit.clients import ClientProcesses
from audit.faults import NETWORK_FAULTS, FaultInjector
from audit.filler import verify_filler, write_filler
from audit.history import CallLog, load_calls, select_calls
from audit.object_client import COLD_ARRAY_NAME, HOT_ARRAY_NAMES
from audit.servers import LocalServers, wait_for_recovery
from audit.workload import (
    COMPRESSIBLE_FILE_NAME,
    GUEST_POOL_FILE_NAME,
    HISTORY_WINDOW_SECONDS,
    INITIAL_SNAPSHOT,
    KEEP_COUNT,
    STOP_FILE_NAME,
    Client,
)
from harness.pool import LocalPool, PoolDirectory

_CLIENT_COUNTS = {
    "objects": 3,
    "rollback_objects": 1,
    "rollback_operator": 1,
    "job": 1,
    "analyst": 2,
    "operator": 1,
    "guest": 1,
    "bulk": 1,
    "files": 2,
    "shared_files": 3,
}
_FIRST_CHECKPOINT_TIMEOUT_SECONDS = 60.0
_FAULT_GAP_SECONDS = 1.5


@dataclass(frozen=True)
class Settings:
    """`python -m audit record --help` describes the fields."""

    directory: Path
    binary: Path
    pool_path: Path | None
    server_count: int
    faults: list[str]
    duration: float
    seed: int
    container_flags: tuple[str, ...] = ()
    has_large_index: bool = False
    is_compressible: bool = False
    failure_count: int = 2


def record_history(settings: Settings) -> None:
    """Log a run in `settings.directory`, which must not exist. A failure of the run is logged too."""
    settings.directory.mkdir(parents=True)
    if settings.is_compressible:
        (settings.directory / COMPRESSIBLE_FILE_NAME).touch()
    log = CallLog(settings.directory, "recorder")
    servers, pool_path = None, settings.pool_path
    with (
        log.record_call("run", seed=settings.seed, unix_time=time.time(), has_own_pool=pool_path is None),
        contextlib.ExitStack() as stack,
    ):
        if pool_path is None:
            has_partitions = not set(settings.faults).isdisjoint(NETWORK_FAULTS)
            flags = ["--groups", settings.server_count] * settings.has_large_index
            local_pool = LocalPool(settings.directory / "pool", settings.server_count, settings.binary)
            servers = LocalServers(log, local_pool, has_partitions, *flags)
            stack.callback(servers.close)
            servers.start_servers(range(servers.count))
            servers.wait_for_recovery()
            pool_path = servers.pool_path
        pool = PoolDirectory(pool_path.parent, settings.binary, pool_path)
        container_prefix = _create_containers(settings, pool)
        own_client = Client(settings.directory, pool_path, container_prefix, settings.seed, log)
        filled_group_count = pool.get_status()["group_count"] if settings.has_large_index else 0
        write_filler(own_client, filled_group_count)
        clients = ClientProcesses(log, settings.directory, pool_path, container_prefix, settings.seed)
        stack.callback(clients.close)
        _wait_for_first_checkpoint(clients, settings.directory)
        injector = FaultInjector(log, clients, servers, settings.seed, settings.has_large_index, settings.failure_count)
        _inject_faults(settings, clients, injector)

        (settings.directory / STOP_FILE_NAME).touch()
        for name in clients.list_running():
            clients.wait_for_exit(name)
        wait_for_recovery(log, pool)
        for role in ("objects", "rollback_objects", "files", "shared_files", "checkpoints"):
            clients.wait_for_exit(clients.start_client(f"final_{role}"))
        verify_filler(own_client, filled_group_count)


def _create_containers(settings: Settings, pool_directory: PoolDirectory) -> str:
    """Return the prefix of their names."""
    pool, prefix = epochstore.connect(pool_directory.pool_path), f"audit-{uuid.uuid4().hex[:8]}"
    flags = ["--history-window", HISTORY_WINDOW_SECONDS, *settings.container_flags]
    for suffix in ("objects", "rollback", "files", "checkpoints"):
        pool_directory.run_command("container", "create", f"{prefix}-{suffix}", *flags)
    for suffix, name in itertools.product(("objects", "rollback"), (*HOT_ARRAY_NAMES, COLD_ARRAY_NAME)):
        pool.container(f"{prefix}-{suffix}").open_array(name, create=True)
    run = pool.container(f"{prefix}-checkpoints")
    run.set_retention(1)
    run.create_snapshot(INITIAL_SNAPSHOT)
    run.set_retention(KEEP_COUNT)
    flags = ["--container", run.name, "--read-only", "--output", settings.directory / GUEST_POOL_FILE_NAME]
    pool_directory.run_command("credential", "create", *flags)
    return prefix


def _wait_for_first_checkpoint(clients: ClientProcesses, directory: Path) -> None:
    """Start the job, so that analysts and later jobs always have a checkpoint to open."""
    clients.start_client("job")
    deadline = time.monotonic() + _FIRST_CHECKPOINT_TIMEOUT_SECONDS
    while not any(commit.is_acknowledged for commit in select_calls(load_calls(directory), "commit")):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no checkpoint was committed within {_FIRST_CHECKPOINT_TIMEOUT_SECONDS} s")
        time.sleep(0.1)


def _inject_faults(settings: Settings, clients: ClientProcesses, injector: FaultInjector) -> None:
    """Inject each fault once, in a seeded order, and repeat that order until the duration has passed."""
    deadline = time.monotonic() + settings.duration
    order = random.Random(settings.seed).sample(settings.faults, len(settings.faults))
    for fault_count in itertools.count():
        for role, count in _CLIENT_COUNTS.items():
            for _ in range(count - len(clients.list_running(role))):
                clients.start_client(role)
        time.sleep(_FAULT_GAP_SECONDS)
        if fault_count >= len(order) and time.monotonic() > deadline:
            return
        if order:
            injector.inject_fault(order[fault_count % len(order)])
