"""Helpers for the cases on network faults and host names.

They need root, `ip`, `nft` and `tc`. All their rules are in a private network namespace.
"""

import ctypes
import subprocess
import sys
import time
from pathlib import Path

from operator_support import ServerProcesses
from support import run_process

CLONE_NEWNET = 0x40000000
CLIENT_GROUP_ID = 4999
FIRST_SERVER_GROUP_ID = 5000


def enter_network_namespace():
    """Give this process a private loopback interface. Call it before any thread or server starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare failed")
    run_process("ip", "link", "set", "lo", "up", check=True)


def set_packet_rules(*rules):
    """Replace the nftables rules for all packets that are sent in the namespace."""
    chain = "chain output { type filter hook output priority 0; " + "".join(f"{rule}\n" for rule in rules) + "}"
    script = f"table inet faults\ndelete table inet faults\ntable inet faults {{ {chain}; }}\n"
    run_process("nft", "-f", "-", input=script, check=True)


def run_client(source, timeout_seconds):
    """Run Python code in a process whose packets match `meta skgid CLIENT_GROUP_ID`. Return None after the timeout."""
    try:
        return run_process(sys.executable, "-c", source, group=CLIENT_GROUP_ID, timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        return None


class NetworkServers(ServerProcesses):
    """Runs server I with the group id FIRST_SERVER_GROUP_ID + I, so that packet rules can select its connections."""

    environment = None

    def start_servers(self, indexes, binary=None):
        for index in indexes:
            directory = self.get_server_directory(index)
            with open(directory / "log", "a") as log_file:
                self.processes[index] = subprocess.Popen(
                    ["epochstore", "server", "--config", directory / "server.toml"],
                    stdout=log_file,
                    stderr=log_file,
                    env=self.environment,
                    group=FIRST_SERVER_GROUP_ID + index,
                )

    def get_port(self, index):
        return int(self.load_configuration(index)["listen"].rsplit(":", 1)[1])


class NamedServers(NetworkServers):
    """Servers with the host names `storeI` and one port. A private /etc/hosts maps each name to a loopback address.

    The case must have entered a mount namespace and a network namespace.
    """

    PORT = 8400

    def create_pool(self):
        indexes = range(self.pool.server_count)
        self.hosts_path = Path("hosts").absolute()
        self.hosts_path.touch()
        run_process("mount", "--bind", self.hosts_path, "/etc/hosts", check=True)
        names = [f"store{index}:{self.PORT}" for index in indexes]
        self.run_command("pool", "create", "--output", self.pool.directory, "--data-dir", "data", *names)
        for index in indexes:
            self.get_server_directory(index).mkdir()
            configuration = f'key_file = "../server-key.toml"\ndirectories = ["data"]\nadvertise = "{names[index]}"\n'
            (self.get_server_directory(index) / "server.toml").write_text(configuration)
        self.addresses = {}
        self.assign_addresses({index: f"127.0.1.{index + 1}" for index in indexes})
        self.start_servers(indexes)
        time.sleep(1)
        self.run_command("pool", "format")
        self.run_command("wait", "--all-up", "--timeout", 60)
        return self

    def assign_addresses(self, addresses):
        """Give stopped servers other IP addresses, and update their host names at the same time."""
        self.addresses |= addresses
        with open(self.hosts_path, "r+") as file:
            file.write("".join(f"{address:16} store{index}\n" for index, address in self.addresses.items()))
        for index, address in addresses.items():
            self.update_configuration(index, listen=f"{address}:{self.PORT}")
