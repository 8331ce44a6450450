"""Helpers for cases that edit server configurations and restart single servers, as an operator does."""

import json
import os
import signal
import subprocess
import tomllib

from support import run_process

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def rotate_directories(directories):
    temporary_directory = directories[0].rename(directories[0].with_name("detached"))
    for destination, source in zip(directories, directories[1:] + [temporary_directory]):
        source.rename(destination)


class ServerProcesses:
    """Runs the servers of a `LocalPool` as children of the case, so that each starts and stops without a wait."""

    def __init__(self, pool, binary="epochstore"):
        self.pool, self.binary, self.processes = pool, binary, {}

    def adopt_cluster(self):
        """Stop the servers of `cluster start`, and start them as children."""
        self.run_command("cluster", "stop", "--dir", self.pool.directory)
        self.start_servers(range(self.pool.server_count))
        self.run_command("wait", "--all-up", "--timeout", 90)
        return self

    def run_command(self, *arguments, check=True, **options):
        return run_process(self.binary, *arguments, check=check, **options)

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout or "null")

    def get_server_directory(self, index):
        return self.pool.directory / f"server-{index}"

    def load_configuration(self, index):
        return tomllib.loads((self.get_server_directory(index) / "server.toml").read_text())

    def update_configuration(self, index, **values):
        configuration = self.load_configuration(index) | values
        lines = [f"{key} = {json.dumps(value, default=str)}\n" for key, value in configuration.items()]
        (self.get_server_directory(index) / "server.toml").write_text("".join(lines))

    def list_directories(self, index):
        return [self.get_server_directory(index) / path for path in self.load_configuration(index)["directories"]]

    def read_log(self, index):
        return (self.get_server_directory(index) / "log").read_text(errors="replace")

    def start_servers(self, indexes, binary=None):
        for index in indexes:
            directory = self.get_server_directory(index)
            with open(directory / "log", "a") as log_file:
                command = [str(binary or self.binary), "server", "--config", directory / "server.toml"]
                self.processes[index] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def stop_servers(self, indexes=None, signal_number=signal.SIGTERM):
        indexes = list(self.processes if indexes is None else indexes)
        processes = [self.processes.pop(index) for index in indexes if index in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def list_exited_servers(self):
        return [index for index, process in self.processes.items() if process.poll() is not None]
