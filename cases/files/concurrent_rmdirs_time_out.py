"""Of concurrent removals of one empty directory, one must succeed and the others not find it, while servers answer 0.6 s late.

Their conditional commits block each other in several groups, and each has the others aborted after 250 ms, before they have
all votes. In the control, each client removes a directory of its own.
Promises: B6, FS7, OB12. Kind: late servers fail a call.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from epochstore.files import FileSystem
from harness.delayed_links import DELAY_GROWTH, PacketDelays
from harness.routed_links import Router, start_routed_pool
from support import IS_CONTROL, assert_equal, assert_success, run_case

SERVER_COUNT = 8
LATE_SERVER_COUNT = 3
DELAY_SECONDS = 0.6
CLIENT_COUNT = 4
# The groups of a directory depend on its inode number.
DIRECTORY_COUNT = 3


def remove_directory(tree, path):
    """Return whether this call has removed it."""
    with assert_success(f"the removal of {path}"):
        try:
            tree.rmdir(path)
        except FileNotFoundError:
            return False
    return True


def check_behaviour(pool):
    hosts = router.add_hosts(SERVER_COUNT)
    with start_routed_pool(pool, hosts):
        trees, paths = [], []
        for client_index in range(CLIENT_COUNT):
            tree = FileSystem(pool.open_run())
            for index in range(DIRECTORY_COUNT):
                trees.append(tree)
                paths.append(f"/output-{index}/scratch-{client_index * IS_CONTROL}")
                tree.makedirs(paths[-1], exist_ok=True)
        for index in sorted(set(range(SERVER_COUNT)) - set(pool.get_status()["service_voters"]))[:LATE_SERVER_COUNT]:
            delays.start_delay(hosts[index])
        time.sleep(DELAY_SECONDS / DELAY_GROWTH)
        start_time = time.monotonic()
        with ThreadPoolExecutor(len(paths)) as executor:
            removal_count = sum(executor.map(remove_directory, trees, paths))
        seconds = time.monotonic() - start_time
    assert_equal(removal_count, len(set(paths)), "the count of successful removals")
    return f"the removals took {seconds:.0f} s"


if __name__ == "__main__":
    router = Router()
    with PacketDelays(DELAY_SECONDS).run_forwarding() as delays:
        run_case(check_behaviour, creates_cluster=False)
