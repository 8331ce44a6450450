"""Partitions and packet loss on loopback. They need `nft`, and a private network namespace."""

import contextlib
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence

from harness.processes import Result, run_command, run_process
from harness.servers import FIRST_SERVER_GROUP_ID, ServerProcesses

CLIENT_GROUP_ID = 4999
PARTITION_MATCHES = {
    "isolate": ["meta skgid {groups}", "th sport {ports}", "th dport {ports}"],
    "mute": ["meta skgid {groups}", "th sport {ports}"],
    # Clients still reach both sides, so a deposed leader could serve them stale data.
    "split": ["meta skgid {groups} th dport {other_ports}", "meta skgid {other_groups} th dport {ports}"],
}
PARTITION_KINDS = tuple(PARTITION_MATCHES)


def run_client(source: str, timeout_seconds: float) -> Result | None:
    """Run Python code whose packets match `meta skgid CLIENT_GROUP_ID`. Return None after the timeout."""
    try:
        return run_process(sys.executable, "-c", source, group=CLIENT_GROUP_ID, timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        return None


def replace_table(name: str, **rules_by_hook: Iterable[str]) -> None:
    """Replace the table `inet NAME` atomically. Each chain has the name of its hook."""
    lines = [f"table inet {name}", f"delete table inet {name}", f"table inet {name} {{"]
    for hook, rules in rules_by_hook.items():
        lines += [f"chain {hook} {{ type filter hook {hook} priority 0", *rules, "}"]
    run_command("nft", "-f", "-", input="\n".join([*lines, "}\n"]))


def set_packet_rules(*rules: str) -> None:
    """Replace the rules of the table `faults` for all packets that are sent."""
    replace_table("faults", output=rules)


def format_sets(servers: ServerProcesses, indexes: Sequence[int]) -> tuple[str, str]:
    """Return the servers' group ids and ports, as sets of nftables."""
    return str({FIRST_SERVER_GROUP_ID + index for index in indexes}), str(set(map(servers.get_port, indexes)))


def mark_connections(
    servers: ServerProcesses, sides: Iterable[Sequence[int]], *input_rules: str, mark: int = 1
) -> None:
    """Set `ct mark` on the connections between each side's servers and other processes, in the table `faults`.

    A drop in its chain `input`, unlike one on output, is not reported to the sender's TCP.
    """
    matches = []
    for indexes in sides:
        groups, ports = format_sets(servers, indexes)
        matches += [
            f"meta skgid != {groups} th dport {ports}",
            f"meta skgid {groups} th sport != {ports} th dport != {ports}",
            f"meta skgid {groups} udp dport != {ports}",
        ]
    replace_table("faults", output=[f"{match} ct mark set {mark}" for match in matches], input=input_rules)


@contextlib.contextmanager
def drop_packets(matches: Iterable[str]) -> Iterator[None]:
    """During the block, drop the matching packets on arrival, so that their sender is not told."""
    replace_table("drops", output=[f"{match} meta mark set 1" for match in matches], input=["meta mark 1 drop"])
    yield
    run_command("nft", "delete", "table", "inet", "drops")


def list_loss_matches(port: int, percent: int) -> list[str]:
    """Return matches for `percent` of the packets, in each direction, of the connections that `port` accepts."""
    return [f"th {field} {port} numgen random mod 100 <= {percent - 1}" for field in ("dport", "sport")]


def partition_servers(
    servers: ServerProcesses, kind: str, indexes: Sequence[int]
) -> contextlib.AbstractContextManager[None]:
    """Apply one of PARTITION_KINDS during the block. The servers must have group ids."""
    groups, ports = format_sets(servers, indexes)
    other_groups, other_ports = format_sets(
        servers, [it for it in range(servers.pool.server_count) if it not in indexes]
    )
    return drop_packets(
        match.format(groups=groups, ports=ports, other_groups=other_groups, other_ports=other_ports)
        for match in PARTITION_MATCHES[kind]
    )
