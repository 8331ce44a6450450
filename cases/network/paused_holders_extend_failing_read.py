"""A read that needs a paused holder must fail within about one timeout on a prompt network.

Three of eight servers are paused. Their kernels still accept connections, which must not count as a queue that advances.
The client first closes its silent connections, so that it tests their links with further connects.
Promises: OB12, FM4. Kind: more failures than parities.
"""

import time

import epochstore
from harness.servers import ServerProcesses
from support import MIB, assert_true, capture_refusal, make_values, run_case

CLIENT_TIMEOUT_SECONDS = 15
READ_COUNT = 2


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    array = pool.open_run(timeout=CLIENT_TIMEOUT_SECONDS).open_array("data", create=True)
    array.write(0, make_values(0, 4 * MIB).tobytes())
    indexes = sorted(set(range(pool.server_count)) - set(pool.get_status()["service_voters"]))
    durations = []
    with servers.pause_servers(indexes):
        for _ in range(READ_COUNT):
            start_time = time.monotonic()
            error = capture_refusal(
                lambda: array.read(0, 4 * MIB), epochstore.DataUnreadableError, epochstore.UnavailableError
            )
            assert_true(error, f"unexpected success of a read without servers {indexes}")
            durations.append(round(time.monotonic() - start_time))
    description = f"with timeout={CLIENT_TIMEOUT_SECONDS} s, the reads failed after {durations} s"
    assert_true(max(durations) < 3 * CLIENT_TIMEOUT_SECONDS, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
