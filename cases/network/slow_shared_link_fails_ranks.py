"""Writers that share a slow but working link must all complete, because their bytes keep arriving.

400 processes on one host each `put` 64 KiB through an uplink of 4 Mbit/s, which takes about 2 minutes. The control has 200 Mbit/s.
Promises: OB12, FM15, FM8 (K25). Kind: plain use over a congested link.
"""

import os
import re
import subprocess
import time
from collections import Counter

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from support import IS_CONTROL, assert_true, make_values, run_case, run_process

MEGABITS_PER_SECOND = 200 if IS_CONTROL else 4
PROCESS_COUNT = 400
INPUT_BYTES = 64 << 10
QUEUE_PACKET_COUNT = 50


def limit_client_uplink():
    run_process("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1, check=True)
    run_process("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb", "direct_qlen", 100000, check=True)
    run_process(
        "tc",
        "class",
        "add",
        "dev",
        "lo",
        "parent",
        "1:",
        "classid",
        "1:1",
        "htb",
        "rate",
        f"{MEGABITS_PER_SECOND}mbit",
        check=True,
    )
    run_process("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "pfifo", "limit", QUEUE_PACKET_COUNT, check=True)
    set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} meta priority set 1:1")


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    make_values(1, INPUT_BYTES).tofile("input")
    limit_client_uplink()
    start_time = time.monotonic()
    options = {"group": CLIENT_GROUP_ID, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    options["env"] = os.environ | {"TOKIO_WORKER_THREADS": "1"}
    processes = [
        subprocess.Popen(["epochstore", "put", f"run/array-{index}", "input", "--offset", "0"], **options)
        for index in range(PROCESS_COUNT)
    ]
    errors = [re.sub(r"\d+", "N", process.stderr.read().strip()) for process in processes if process.wait() != 0]
    description = f"{len(errors)} of {PROCESS_COUNT} processes failed within {time.monotonic() - start_time:.0f} s"
    assert_true(not errors, f"{description}: {Counter(errors).most_common(2)}")
    return description


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5)
