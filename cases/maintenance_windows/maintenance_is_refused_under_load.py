"""`pool maintain` must succeed while a job writes checkpoints and servers pause for 0.15 s.

No server is marked down or slow. The control pauses no server.
Promises: OP28, OP16. Kind: a refused procedure.
"""

import time

from harness.namespaces import enter_network_namespace
from rack_support import RackPool, run_checkpoints
from substitute_support import pause_servers_in_turn
from support import assert_true, run_case

RACKS = [index // 2 for index in range(22)]


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(RACKS, "--groups", 8)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    version = pool.get_status()["map_version"]
    with run_checkpoints(pool) as durations, pause_servers_in_turn(servers, range(len(RACKS)), 1):
        counts = []
        for _ in range(8):
            time.sleep(2)
            status = pool.get_status()
            counts.append((status["misplaced_stripe_count"], status["health"]))
        summary = f"misplaced {counts}, {status['map_version'] - version} new maps, {len(durations)} checkpoints"
        results = [pool.run_command("pool", "maintain", "rack3", "--for", "1h", check=False)]
    assert_true(results[0].returncode == 0, f"{summary}: {results[0].stderr}")
    return summary


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
