"""A restart of all servers under a running job may cost time, but no call may fail.

Each rack is killed at a random time within the spread, and started 3 s later. A change of a weight precedes that. Afterwards all groups
must soon be served, and no running server may stay down. CASE_SCENARIO is a comma-separated list of:
  spread=SECONDS  the time between the first and the last kill
  stopped         one voter's rack is silent throughout
  throttled       another voter's rack has a tenth of its processor time
  starved         another voter runs for only 0.1 s in every 2.5 s
  burst           three voters' racks are killed together, in the middle of the spread
CASE_SEED chooses the times. Promises: FM1, FM8. Kind: a restart fails a job.
"""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.namespaces import enter_network_namespace
from harness.processes import signal_processes
from harness.racks import RackServers
from ranks_support import create_job_options, run_phases, start_ranks
from support import assert_equal, assert_true, run_case, wait_until

SCENARIO = dict(item.partition("=")[::2] for item in os.environ.get("CASE_SCENARIO", "spread=3,stopped").split(","))
RACK_COUNT = 9
RACK_SIZE = int(os.environ.get("CASE_RACK_SIZE", 2))
DOWN_SECONDS = 3
SERVICE_SECONDS_MAX = 25


def list_rack(rack):
    return range(rack * RACK_SIZE, (rack + 1) * RACK_SIZE)


def run_job(options, stop_event, end_times):
    with start_ranks(options, options.ranks, keep_count=2) as job:
        run_phases(job, ["connect"], 0)
        for step in itertools.count(1):
            is_last = stop_event.is_set()
            run_phases(job, ["generate", "begin", "attach_define", "put_flush", "commit"], step)
            run_phases(job, ["close", "open", "read", "verify", "close"], step)
            end_times.append(time.monotonic())
            if is_last:
                return


@contextlib.contextmanager
def throttle_servers(servers, indexes, run_seconds, pause_seconds):
    """Unlike `throttle_server`, this follows a server through its restart."""
    stop_event = threading.Event()

    def repeat_pauses():
        while not stop_event.wait(run_seconds):
            processes = list(filter(None, map(servers.processes.get, indexes)))
            signal_processes(processes, signal.SIGSTOP)
            stop_event.wait(pause_seconds)
            signal_processes(processes, signal.SIGCONT)

    with ThreadPoolExecutor(1) as executor:
        task = executor.submit(repeat_pauses)
        try:
            yield
        finally:
            stop_event.set()
        task.result()


def restart_racks(servers, kill_seconds):
    events = [(seconds, False, rack) for rack, seconds in kill_seconds.items()]
    events += [(seconds + DOWN_SECONDS, True, rack) for rack, seconds in kill_seconds.items()]
    start_time = time.monotonic()
    for seconds, is_start, rack in sorted(events):
        time.sleep(max(0, start_time + seconds - time.monotonic()))
        if is_start:
            servers.start_servers(list_rack(rack))
        else:
            servers.stop_servers(list_rack(rack), signal.SIGKILL)


def check_behaviour(pool):
    rng, spread_seconds = random.Random(int(os.environ.get("CASE_SEED", 1))), float(SCENARIO["spread"])
    servers = RackServers(pool).create_pool([index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    options = create_job_options(pool, ranks=8, variables=8, workload="blocks")
    voters = sorted(pool.get_status()["service_voters"])
    rng.shuffle(voters)
    voter_racks = [voter // RACK_SIZE for voter in voters]
    stopped_servers = list_rack(voter_racks[0]) if "stopped" in SCENARIO else []
    racks = [rack for rack in range(RACK_COUNT) if rack * RACK_SIZE not in stopped_servers]
    rng.shuffle(racks)
    fractions = [0, 1, *(rng.random() for _ in racks[2:])]
    kill_seconds = {rack: spread_seconds * fraction for rack, fraction in zip(racks, fractions, strict=True)}
    if "burst" in SCENARIO:
        kill_seconds |= dict.fromkeys(voter_racks[2:], spread_seconds / 2)

    stop_event, end_times = threading.Event(), []
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as faults:
        job = executor.submit(run_job, options, stop_event, end_times)
        faults.callback(stop_event.set)
        assert_true(wait_until(lambda: end_times or job.done(), 60), "the job has no first checkpoint")
        pool.run_command("pool", "set-weight", 0.5, rng.randrange(len(servers.racks)))
        faults.enter_context(servers.pause_servers(stopped_servers))
        if "throttled" in SCENARIO:
            faults.enter_context(throttle_servers(servers, list_rack(voter_racks[1]), 0.02, 0.18))
        if "starved" in SCENARIO:
            faults.enter_context(throttle_servers(servers, [voters[1]], 0.1, 2.4))
        restart_racks(servers, kill_seconds)
        start_time = time.monotonic()
        stop_event.set()
        job.result()
        job_seconds = time.monotonic() - start_time
        faulty_servers = {*stopped_servers, *(list_rack(voter_racks[1]) if "throttled" in SCENARIO else [])}
        faulty_servers |= {voters[1]} if "starved" in SCENARIO else set()

        def is_recovered():
            status = servers.get_status()
            return status and not status["unserved_group_count"] and set(status["down_servers"]) <= faulty_servers

        assert_true(wait_until(is_recovered, SERVICE_SECONDS_MAX), "a group is not served, or a healthy server is down")
    assert_equal(servers.list_exited_servers(), [], "servers that have exited")
    pool.run_command("wait", "--all-up", "--timeout", 120)
    longest_seconds = max(later - earlier for earlier, later in itertools.pairwise(end_times))
    return f"the slowest of {len(end_times)} steps took {longest_seconds:.1f} s, and the job ended {job_seconds:.1f} s after the last start"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
