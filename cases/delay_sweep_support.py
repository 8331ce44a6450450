"""The pool and the job of the cases that sweep delays. See journal/one-timeout-rule.md.

Each of nine racks is a host with two servers, and the ranks have a further host.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time

from harness.delayed_links import PacketDelays
from harness.routed_links import RoutedServers, Router
from support import MIB, assert_equal, assert_true, write_checkpoint

RACK_COUNT = 9
RACK_SIZE = 2
CHECKPOINT_BYTES = MIB
SUDDEN_GROWTH = 1000
MAP_CHANGE_DELAY_SECONDS = 1
RANK_SOURCE = f"""
import sys, time, epochstore
from support import verify_checkpoint, write_checkpoint
name, seconds_min, step = sys.argv[1], float(sys.argv[2]), 2
open_run = lambda: epochstore.connect().container(name)
run = open_run() if name == "connected" else None
if run:
    verify_checkpoint(run, 1)
input("ready\\n")
start_time, seconds = time.monotonic(), []
try:
    run = run or open_run()
    for call in (
        lambda: verify_checkpoint(run, 1),
        lambda: write_checkpoint(run, 2, {CHECKPOINT_BYTES}),
        lambda: verify_checkpoint(run, 2),
    ):
        call()
        seconds.append(round(time.monotonic() - start_time))
    while time.monotonic() - start_time < seconds_min:
        step += 1
        write_checkpoint(run, step, {CHECKPOINT_BYTES})
        verify_checkpoint(run, step)
        run.set_retention(2)
except epochstore.Error as error:
    sys.exit(f"{{name}} rank, {{seconds=}} and {{time.monotonic() - start_time:.0f}}: {{type(error).__name__}}: {{error}}")
print(f"the {{name}} rank's read, write and read ended after {{seconds}} s, of {{step}} steps")
"""


def get_setting(name, default):
    return type(default)(os.environ.get(name, default))


class DelayedPool:
    def __init__(self, pool, delay_seconds, **delay_options):
        router = Router()
        self.pool, self.racks, (self.client_host,) = pool, router.add_hosts(RACK_COUNT), router.add_hosts(1)
        self.delays = PacketDelays(delay_seconds, **delay_options)
        hosts = [rack for rack in self.racks for _ in range(RACK_SIZE)]
        self.servers, self.ranks = RoutedServers(pool, hosts, ()), []
        names = [f"{host.address}:{7400 + index}@rack{index // RACK_SIZE}" for index, host in enumerate(hosts)]
        pool.run_command("pool", "create", "--output", pool.directory, *names)
        for index in range(len(hosts)):
            self.servers.update_configuration(index, capacity="128MiB", metrics_listen=f"0.0.0.0:{7500 + index}")

    @contextlib.contextmanager
    def run_pool(self):
        """Run the servers during the block."""
        with self.delays.run_forwarding():
            try:
                self.servers.start_servers(range(RACK_COUNT * RACK_SIZE))
                self.pool.run_command("pool", "format", "--groups", RACK_COUNT * RACK_SIZE)
                self.pool.run_command("wait", "--all-up", "--timeout", 90)
                self.status = self.pool.get_status()
                yield self
            finally:
                self.servers.stop_servers(signal_number=signal.SIGKILL)
                for rank in self.ranks:
                    rank.kill()

    def choose_racks(self, rack_count, voter_count):
        """Return `rack_count` racks, of which `voter_count` have a voter. The first is then the leader's."""
        voters = sorted(self.status["service_voters"], key=lambda voter: voter != self.status["service_leader"])
        voter_racks = [voter // RACK_SIZE for voter in voters]
        other_racks = sorted(set(range(RACK_COUNT)) - set(voter_racks))
        return voter_racks[:voter_count] + other_racks[: rack_count - voter_count]

    def start_ranks(self, seconds_min=0):
        """Start one rank that connects at once, and one that connects under the fault. Each works for `seconds_min`."""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        for name in ("connected", "new"):
            write_checkpoint(self.pool.open_run(name), 1, CHECKPOINT_BYTES)
            command = [*self.client_host.command_prefix, sys.executable, "-c", RANK_SOURCE, name, str(seconds_min)]
            self.ranks.append(subprocess.Popen(command, **pipes))
            assert_equal(self.ranks[-1].stdout.readline(), "ready\n", "a rank's first line")

    def run_job(self, faulty_racks=(), may_be_down=False):
        """Let the ranks work while a server of another rack is killed. No call may fail, and no other server be down."""
        for rank in self.ranks:
            print(file=rank.stdin, flush=True)
        time.sleep(MAP_CHANGE_DELAY_SECONDS)
        indexes = set(self.servers.processes) - set(self.status["service_voters"])
        killed_index = max(index for index in indexes if index // RACK_SIZE not in faulty_racks)
        self.servers.stop_servers([killed_index], signal.SIGKILL)
        outputs = [rank.communicate() for rank in self.ranks]
        errors = [output[1].strip()[-900:] for rank, output in zip(self.ranks, outputs, strict=True) if rank.returncode]
        log = "".join(map(self.servers.read_log, self.servers.processes))
        verdicts = set(re.findall(r"marking a server down server=(\d+).* failure_kind=(\w+)", log))
        verdicts = sorted((int(index), kind) for index, kind in verdicts if int(index) != killed_index)
        detail = f"{faulty_racks=} {killed_index=} down={verdicts}"
        assert_true(not errors, f"a call failed with {detail}: {errors}")
        assert_true(
            all(may_be_down and index // RACK_SIZE in faulty_racks for index, _ in verdicts),
            f"a running server was marked down: {detail}",
        )
        return f"{'; '.join(output[0].strip() for output in outputs)}; {detail}"
