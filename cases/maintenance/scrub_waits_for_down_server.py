"""`pool scrub` must return, with any exit status, after a server has paused during it and the pool has marked that server down.

The server is paused once its metrics show that its scrub has begun. The control does not pause it.
Promises: FM8 (every call returns), FM1, OP15. Kind: one paused server.
"""

import re
import signal
import subprocess
import urllib.request

from support import IS_CONTROL, MIB, assert_true, run_case, wait_until, write_checkpoint

SCRUB_TIMEOUT_SECONDS = 100
PAUSED_INDEX = 0


def read_scrubbed_bytes(address):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as response:
        return float(re.search(r"^epochstore_scrubbed_bytes_total (\S+)", response.read().decode(), re.MULTILINE)[1])


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1, 256 * MIB)
    address = pool.get_status()["servers"][PAUSED_INDEX]["metrics_address"]
    scrub = subprocess.Popen(["epochstore", "pool", "scrub"])
    while scrub.poll() is None and read_scrubbed_bytes(address) == 0:
        pass
    if not IS_CONTROL:
        pool.signal_server(PAUSED_INDEX, signal.SIGSTOP)
    has_returned = wait_until(lambda: scrub.poll() is not None, SCRUB_TIMEOUT_SECONDS)
    status = pool.get_status()
    assert_true(
        has_returned,
        f"`pool scrub` still runs {SCRUB_TIMEOUT_SECONDS} s after the pause of server {PAUSED_INDEX}, with "
        f"down_servers={status['down_servers']} and degraded_stripe_count={status['degraded_stripe_count']}",
    )
    return f"`pool scrub` has exit status {scrub.returncode}"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
