"""The background scrub must reach every fragment, also if the servers restart before a pass has ended.

The interval is 20 s, so a pass starts 20 s after a start and takes 10 s. The servers restart every 26 s, five times, which leaves
30 s of scrubbing. The newest fragments of one server are corrupt, and must be found. The control restarts them every 34 s.
Promises: OP15, FM12. Kind: one corrupt disk, and periodic restarts.
"""

import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, make_values, run_case

INTERVAL_SECONDS = 20
UPTIME_SECONDS = 34 if IS_CONTROL else 26
ROUND_COUNT = 5
MARKER = b"the last write" * 4


def corrupt_marked_fragment(servers):
    for index in range(servers.pool.server_count):
        for path in servers.list_directories(index)[0].glob("segment-*"):
            if (offset := path.read_bytes().find(MARKER)) >= 0:
                with open(path, "r+b") as file:
                    file.seek(offset)
                    file.write(b"X")
                return
    assert_true(False, "unexpected absence of the marker in the segment files")


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    array = pool.open_run().open_array("array", create=True)
    array.write(0, make_values(1, 96 * MIB).tobytes())
    array.write(96 * MIB, bytes(1000) + MARKER + make_values(2, MIB // 2).tobytes())
    time.sleep(3)
    servers.stop_servers()
    for index in indexes:
        servers.update_configuration(index, scrub_interval_seconds=INTERVAL_SECONDS)
    scrubbed_mib = []
    for round_index in range(ROUND_COUNT):
        servers.start_servers(indexes)
        time.sleep(5)
        # A start verifies the last batches of the log, so the corruption follows the first start.
        if round_index == 0:
            corrupt_marked_fragment(servers)
        time.sleep(UPTIME_SECONDS - 5)
        status = servers.get_status()
        scrubbed_mib.append(status["scrubbed_bytes"] // MIB)
        if status["corrupt_fragment_count"] > 0:
            return f"the corruption is found after passes of {scrubbed_mib} MiB"
        servers.stop_servers()
    assert_true(
        False,
        f"the corruption is not found after partial passes of {scrubbed_mib} MiB, with {status['stored_bytes'] // MIB} MiB stored",
    )


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
