"""The faults. Each returns once the pool has recovered, and only those inside an `outage` exceed the redundancy."""

from __future__ import annotations

import contextlib
import random
import time
from collections.abc import Iterator

from audit.clients import ClientProcesses
from audit.history import CallLog
from audit.servers import LocalServers
from harness.data_directories import corrupt_disk, restore_disk
from harness.packet_filters import PARTITION_KINDS, drop_packets, list_loss_matches, partition_servers
from harness.process_faults import throttle_server

CLIENT_FAULTS = ("kill-client", "pause-client", "kill-job", "pause-job", "replace-job")
DISK_FAULTS = ("empty-disk", "old-disk", "corrupt-disk")
SLOW_FAULTS = ("slow-process", "slow-link", "lossy-link")
NETWORK_FAULTS = (*PARTITION_KINDS, "slow-link", "lossy-link", "congestion", "flap")
SERVER_FAULTS = (
    "kill",
    "pause",
    "kill-leader",
    "pause-leader",
    "kill-twice",
    "staggered",
    "drain",
    "kill-all",
    "kill-many",
    *DISK_FAULTS,
    "slow-process",
    *NETWORK_FAULTS,
)
CLIENT_PAUSE_SECONDS = 6.0
_LINK_MBIT_RATE = 200
_SLOW_LINK_MBIT_RATE = 20
_LOSS_PERCENT = 15
_SLOW_STATE_TIMEOUT_SECONDS = 10.0
_FLAP_COUNT = 6
_WITNESS_FAILURE_COUNT_MAX = 2


def _disconnect_servers(
    servers: LocalServers, kind: str, indexes: list[int]
) -> contextlib.AbstractContextManager[None]:
    return servers.pause_servers(indexes) if kind == "pause" else partition_servers(servers, kind, indexes)


class FaultInjector:
    """Injects one fault at a time. Without `servers`, it has client faults only.

    With `has_prior_failover`, another server restarts or starts to drain just before each server fault.
    `failure_count` servers fail together. A group with a witness tolerates only two, so a fault with three has either
    no prior failover or one server less.
    """

    def __init__(
        self,
        log: CallLog,
        clients: ClientProcesses,
        servers: LocalServers | None,
        seed: int,
        has_prior_failover: bool,
        failure_count: int,
    ) -> None:
        self._has_prior_failover, self._failure_count_max = has_prior_failover, failure_count
        self._failure_count = failure_count
        self._log, self._clients, self._servers = log, clients, servers
        self._generator = random.Random(seed)

    def inject_fault(self, name: str) -> None:
        if name in CLIENT_FAULTS:
            with self._log.record_call("fault", name=name):
                self._inject_client_fault(name)
            return
        assert self._servers is not None, f"fault {name} needs a local pool"
        assert self._servers.has_group_ids or name not in NETWORK_FAULTS, f"fault {name} needs a network namespace"
        first_index = self._generator.randrange(self._servers.count)
        # Neighbours share the most groups.
        indexes = [(first_index + step) % self._servers.count for step in range(self._servers.count)]
        if self._generator.random() < 0.5:
            self._generator.shuffle(indexes)
        with self._log.record_call("fault", name=name, first_indexes=indexes[:4]):
            with self._start_prior_failover(self._servers, name, indexes[2]):
                self._inject_server_fault(self._servers, name, indexes)
            self._servers.wait_for_recovery()

    @contextlib.contextmanager
    def _start_prior_failover(self, servers: LocalServers, name: str, index: int) -> Iterator[None]:
        """Change some groups' replicas, and enter the block before their backfills, with no server down."""
        self._failure_count = self._failure_count_max
        if not self._has_prior_failover or (
            self._failure_count > _WITNESS_FAILURE_COUNT_MAX
            and name not in SLOW_FAULTS
            and self._generator.random() < 0.5
        ):
            yield
            return
        self._failure_count = _WITNESS_FAILURE_COUNT_MAX
        # A drain leaves a pool with one server less, which the other faults and the smallest pools cannot spare.
        is_drain = servers.count > 8 and name not in ("drain", "kill-twice") and self._generator.random() < 0.5
        if is_drain:
            servers.run_pool_command("drain", servers.get_address(index))
        else:
            servers.kill_servers([index])
            servers.wait_for_down_count(1)
            servers.start_servers([index])
            servers.wait_for_down_count(0)
        time.sleep(self._generator.uniform(0.5, 2))
        yield
        if is_drain:
            servers.run_pool_command("reintegrate", servers.get_address(index))

    def _inject_client_fault(self, name: str) -> None:
        roles = (
            ["job"]
            if name.endswith("job")
            else [self._generator.choice(["objects", "objects", "rollback_objects", "analyst"]), "shared_files"]
        )
        for client in [client for role in roles for client in self._clients.list_running(role)[:1]]:
            if name.startswith("kill"):
                self._clients.kill_client(client)
                continue
            with self._clients.pause_client(client):
                if name == "replace-job":
                    self._clients.start_client("job")
                time.sleep(CLIENT_PAUSE_SECONDS)

    def _inject_server_fault(self, servers: LocalServers, name: str, indexes: list[int]) -> None:
        if name.endswith("-leader"):
            name, leader_index = name.removesuffix("-leader"), servers.find_service_leader()
            indexes = sorted(indexes, key=lambda index: index != leader_index)
        victims = servers.select_failing_servers(indexes, self._failure_count)
        # From below the failure detector's delay to beyond the start of rebuild.
        seconds = self._generator.choice([0.2, 1.0, 3.0, 8.0])
        if name == "pause" or name in PARTITION_KINDS:
            with _disconnect_servers(servers, name, victims):
                time.sleep(seconds + 1)
        elif name in SLOW_FAULTS:
            self._fail_beside_slow_server(servers, name, indexes[0], indexes[1:], seconds)
        elif name == "congestion":
            # Payloads wait for grants and replies are paced, so these clients stop while they hold a share of a link.
            with servers.limit_links(dict.fromkeys(indexes, _LINK_MBIT_RATE)):
                for client_fault in ("pause-client", "kill-client", "replace-job"):
                    self._inject_client_fault(client_fault)
        elif name == "flap":
            for _ in range(_FLAP_COUNT):
                kind = self._generator.choice(("pause", *PARTITION_KINDS))
                with _disconnect_servers(
                    servers, kind, self._generator.sample(victims, self._generator.randint(1, len(victims)))
                ):
                    time.sleep(self._generator.uniform(0.2, 2.5))
                time.sleep(self._generator.uniform(0.05, 1.5))
        elif name == "drain":
            servers.run_pool_command("drain", indexes[0])
            time.sleep(seconds)
            servers.run_pool_command("reintegrate", indexes[0])
        elif name == "kill-twice":
            servers.kill_servers(victims)
            servers.wait_for_recovery()
            # Automatic exclusion pauses at a quarter of the pool, or at three servers.
            later_count = min(len(victims), max(3, servers.count // 4) - len(victims))
            remaining_indexes = [index for index in indexes if index not in victims]
            later_indexes = servers.select_failing_servers(remaining_indexes, later_count)
            servers.kill_servers(later_indexes)
            time.sleep(seconds)
            servers.start_servers(victims + later_indexes)
        elif name == "staggered":
            self._fail_in_turn(servers, victims, seconds)
        elif name == "kill-all":
            with self._log.record_call("outage"):
                servers.kill_servers(indexes)
                time.sleep(min(seconds, 1))
                servers.start_servers(indexes[2:])
                servers.wait_for_recovery()
            # After a restart of all servers, a group needs two of its four logs, whatever the parity count.
            for index in indexes[:2]:
                servers.empty_disk(index)
            servers.start_servers(indexes[:2])
        elif name == "kill-many":
            killed_indexes = indexes[
                : self._generator.randint(len(victims) + 1, max(len(victims) + 1, servers.count // 2))
            ]
            with self._log.record_call("outage"):
                servers.kill_servers(killed_indexes)
                self._clients.wait_for_exit(self._clients.start_client("probe"))
                # Sometimes beyond the clients' timeout, so that their calls fail too.
                time.sleep(self._generator.choice([0, 0, 33]))
                servers.start_servers(killed_indexes)
                servers.wait_for_recovery()
        else:
            self._restart_servers(servers, name, victims, seconds)

    def _fail_beside_slow_server(
        self, servers: LocalServers, name: str, slow_index: int, candidates: list[int], seconds: float
    ) -> None:
        """A slow server is no failure, so others lose their disks during or after the move of that server's roles."""
        condition: contextlib.AbstractContextManager[None]
        if name == "slow-process":
            condition = throttle_server(servers, slow_index)
        elif name == "lossy-link":
            condition = drop_packets(list_loss_matches(servers.get_port(slow_index), _LOSS_PERCENT))
        else:
            rates = dict.fromkeys(range(servers.count), _LINK_MBIT_RATE)
            condition = servers.limit_links(rates | {slow_index: _SLOW_LINK_MBIT_RATE})
        with condition:
            servers.wait_for_slow_state(slow_index, _SLOW_STATE_TIMEOUT_SECONDS)
            time.sleep(self._generator.choice([0, 0.3, 3.0]))
            victims = servers.select_failing_servers(candidates, self._failure_count)
            self._restart_servers(servers, "empty-disk", victims, seconds)

    def _fail_in_turn(self, servers: LocalServers, victims: list[int], seconds: float) -> None:
        """Kill each server during or just after the previous one's failover. Their disks become old or empty."""
        for index in victims:
            servers.save_disk(index)
        delays = [self._generator.choice([0.05, 0.1, 0.3, 2.0]) for _ in victims[1:]]
        for index, delay in zip(victims, [*delays, seconds], strict=True):
            servers.kill_servers([index])
            time.sleep(delay)
        for index in victims:
            restore_disk(servers, index)
            if self._generator.random() < 0.5:
                servers.empty_disk(index)
        servers.start_servers(victims)

    def _restart_servers(self, servers: LocalServers, name: str, victims: list[int], seconds: float) -> None:
        if name == "old-disk":
            for index in victims:
                servers.save_disk(index)
            time.sleep(self._generator.uniform(1, 5))
        servers.kill_servers(victims)
        for index in victims:
            if name == "old-disk":
                restore_disk(servers, index)
            elif name == "empty-disk":
                servers.empty_disk(index)
            elif name == "corrupt-disk":
                corrupt_disk(servers, index, random.Random(self._generator.random()))
        time.sleep(seconds)
        servers.start_servers(victims)
        if name == "corrupt-disk":
            # Corruption counts as a failure of its server until it has been found.
            servers.wait_for_recovery()
            servers.run_pool_command("scrub")
