"""Writers must move fragments from more slow racks than the pool may mark, and keep the limit per rack.

Three of 16 racks have a tenth of the others' rate. A fast rack, whose servers are substitutes in other groups, is killed
during the checkpoint, and stays down while every byte is verified. In the control all racks are equal.
Promises: OP12, FM1, FM19. Kind: one ordinary fault stalls a job.
"""

import signal
import threading

from harness.loopback_links import BASE_PORT, LoopbackLinks
from rack_support import RackPool, wait_for_status
from ranks_support import create_job_options, run_phases, start_ranks
from support import IS_CONTROL, assert_true, run_case

RACK_COUNT = 16
RACK_SIZE = 2
SLOW_RACK_COUNT = 3
SERVER_COUNT = RACK_COUNT * RACK_SIZE
MEGABITS_PER_SECOND = 40
SLOW_MEGABITS_PER_SECOND = 4
KILL_DELAY_SECONDS = 3
RANK_COUNT = 128
# A slow server's fragments over the mean of the fast ones. Its rate allows 0.1, and equal shares give 1.
SLOW_SHARE_MAX = 0.6


def list_rack_indexes(racks):
    return [index for index in range(SERVER_COUNT) if index // RACK_SIZE in racks]


def check_behaviour(pool):
    servers = RackPool(pool)
    servers.addresses = [f"127.0.0.1:{BASE_PORT + index}" for index in range(SERVER_COUNT)]
    servers.create_pool([index // RACK_SIZE for index in range(SERVER_COUNT)])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    voter_racks = {voter // RACK_SIZE for voter in pool.get_status()["service_voters"]}
    killed_rack, *racks = sorted(set(range(RACK_COUNT)) - voter_racks)
    slow_indexes = [] if IS_CONTROL else list_rack_indexes(racks[:SLOW_RACK_COUNT])
    options = create_job_options(pool, ranks=RANK_COUNT, variables=128, piece_bytes=19_200, timeout=90)
    killer = threading.Timer(
        KILL_DELAY_SECONDS, servers.stop_servers, [list_rack_indexes([killed_rack]), signal.SIGKILL]
    )
    with start_ranks(options, RANK_COUNT) as job:
        run_phases(job, ["connect", "generate", "begin", "attach_define"], 1)
        for index in slow_indexes:
            links.set_server_rate(index, SLOW_MEGABITS_PER_SECOND)
        killer.start()
        seconds = run_phases(job, ["put_flush", "commit"], 1)
        killer.join()
        run_phases(job, ["close"], 1)
    for index in slow_indexes:
        links.set_server_rate(index, MEGABITS_PER_SECOND)
    status = wait_for_status(
        pool, lambda status: all(status["servers"][index]["storage"] for index in servers.processes)
    )
    stored_bytes = {index: status["servers"][index]["storage"]["stored_bytes"] for index in servers.processes}
    slow_bytes = [stored_bytes.pop(index) for index in slow_indexes]
    shares = [round(count * len(stored_bytes) / sum(stored_bytes.values()), 2) for count in slow_bytes]
    description = f"the checkpoint took {seconds:.0f} s, and the slow servers store {shares} of a fast one's bytes"
    assert_true(max(shares, default=0) < SLOW_SHARE_MAX, description)
    with start_ranks(options, RANK_COUNT) as job:
        run_phases(job, ["connect", "open", "read", "verify"], 1)
    return description


if __name__ == "__main__":
    links = LoopbackLinks(SERVER_COUNT, 0, MEGABITS_PER_SECOND, queue_kib=512)
    run_case(check_behaviour, creates_cluster=False)
