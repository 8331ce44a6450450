"""The workload of the cases in which many processes share one slow uplink."""

import os
import re
import subprocess
import time
from collections import Counter

from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from support import assert_true, make_values, run_process

INPUT_BYTES = 64 << 10
QUEUE_PACKET_COUNT = 50


def limit_client_uplink(megabits_per_second):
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
        f"{megabits_per_second}mbit",
        check=True,
    )
    run_process("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "pfifo", "limit", QUEUE_PACKET_COUNT, check=True)
    set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} meta priority set 1:1")


def put_through_uplink(pool, process_count, megabits_per_second):
    """Require that each process completes its `put`, and return a description."""
    pool.run_command("container", "create", "run")
    make_values(1, INPUT_BYTES).tofile("input")
    limit_client_uplink(megabits_per_second)
    start_time = time.monotonic()
    options = {"group": CLIENT_GROUP_ID, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    options["env"] = os.environ | {"TOKIO_WORKER_THREADS": "1"}
    processes = [
        subprocess.Popen(["epochstore", "put", f"run/array-{index}", "input", "--offset", "0"], **options)
        for index in range(process_count)
    ]
    errors = [re.sub(r"\d+", "N", process.stderr.read().strip()) for process in processes if process.wait() != 0]
    description = f"{len(errors)} of {process_count} processes failed within {time.monotonic() - start_time:.0f} s"
    assert_true(not errors, f"{description}: {Counter(errors).most_common(2)}")
    return description
