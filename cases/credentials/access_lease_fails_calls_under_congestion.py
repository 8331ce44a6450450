"""The access lease fails no call on a saturated, lossy link, also after the pool service loses its leader and a voter.

All traffic shares one queue that drops its tail. Kind: two failed servers. In the control none fails.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.namespaces import enter_network_namespace
from harness.packet_filters import set_packet_rules
from support import (
    IS_CONTROL,
    MIB,
    LocalPool,
    assert_equal,
    assert_true,
    make_values,
    run_case,
    run_process,
    write_checkpoint,
)

# Longer than a lease, so every server must renew its own.
LOAD_SECONDS = 25
JOB_COUNT, BYTE_COUNT = 4, 2 * MIB


def check_behaviour(pool: LocalPool) -> str:
    runs = [pool.open_run(f"run{index}") for index in range(JOB_COUNT)]
    status = pool.get_status()
    leader = status["service_leader"]
    queue = ["tbf", "rate", "100mbit", "burst", "128kb", "latency", "100ms"]
    run_process("ip", "link", "set", "lo", "mtu", "9000", check=True)
    run_process("tc", "qdisc", "add", "dev", "lo", "root", *queue, check=True)
    set_packet_rules("meta l4proto udp numgen inc mod 10 == 0 drop")
    deadline = time.monotonic() + LOAD_SECONDS

    def run_job(index: int) -> int:
        step = 0
        while time.monotonic() < deadline:
            step += 1
            write_checkpoint(runs[index], step, BYTE_COUNT)
            actual = runs[index].open_checkpoint()["field"][:]
            assert_true((actual == make_values(step, BYTE_COUNT)).all(), f"step {step} has wrong values")
        return step

    with ThreadPoolExecutor(JOB_COUNT) as executor:
        step_counts = executor.map(run_job, range(JOB_COUNT))
        for index in [] if IS_CONTROL else [leader, min(set(status["service_voters"]) - {leader})]:
            pool.kill_server(index)
        checkpoint_count = sum(step_counts)
    logs = [(pool.directory / f"server-{index}" / "log").read_text() for index in range(pool.server_count)]
    assert_equal(sum("access lease has expired" in log for log in logs), 0, "servers whose lease expired")
    return f"{checkpoint_count} checkpoints were written and read without an error"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=8)
