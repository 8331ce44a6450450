"""Checkpoints must succeed while three voters of the pool service, with its leader, are CASE_DELAY_SECONDS late.

All three must be replaced as voters. At 2 s that stalls a step for about the default timeout, so the client has twice that.
Promises: FM1, FM3. Kind: late servers fail a job.
"""

import itertools
import os
import signal
import time

from harness.delayed_links import PacketDelays
from harness.routed_links import RoutedServers, Router
from rack_support import wait_for_status
from support import assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint

SERVER_COUNT = 24
DELAY_SECONDS = float(os.environ.get("CASE_DELAY_SECONDS", 2))
REPLACEMENT_SECONDS_MAX = 90


def check_behaviour(pool):
    hosts, delays = Router().add_hosts(SERVER_COUNT), PacketDelays(DELAY_SECONDS)
    servers = RoutedServers(pool, hosts, ())
    pool.run_command("pool", "create", "--output", pool.directory, *(f"{host.address}:7400" for host in hosts))
    for index in range(SERVER_COUNT):
        servers.update_configuration(index, capacity="128MiB")
    with delays.run_forwarding():
        servers.start_servers(range(SERVER_COUNT))
        pool.run_command("pool", "format", "--groups", SERVER_COUNT)
        status = wait_for_status(pool, lambda status: len(status["service_voters"]) == 5)
        run = pool.open_run(timeout=60)
        late_voters = sorted(status["service_voters"], key=lambda index: index != status["service_leader"])[:3]
        run.set_retention(1)
        for index in late_voters:
            delays.start_delay(hosts[index])
        start_time, durations = time.monotonic(), []
        for step in itertools.count():
            step_time = time.monotonic()
            with assert_success(f"step {step}"):
                write_checkpoint(run, step)
                verify_checkpoint(run, step)
            durations.append(time.monotonic() - step_time)
            if all("discarding the state of a replaced voter" in servers.read_log(index) for index in late_voters):
                break
            assert_true(time.monotonic() < start_time + REPLACEMENT_SECONDS_MAX, "a late server is still a voter")
        seconds = time.monotonic() - start_time
        servers.stop_servers(signal_number=signal.SIGKILL)
    return f"the voters were replaced after {seconds:.0f} s, and the slowest step took {max(durations):.1f} s"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
