"""A checkpoint must resume within 3 s of a partition of 7 s, also on a kernel before Linux 6.15.

Such a kernel refuses TCP_RTO_MAX_MS and TCP_RTO_MIN_US, as the mock does, so the connections wait out TCP's backoff.
Promises: FM14. Kind: a promise that needs a newer kernel than the documented 5.4.
CASE_CONTROL=1 needs Linux 6.15, and has no mock.
"""

import os
import subprocess
import sys
import time

from harness.compilers import compile_program
from harness.packet_filters import CLIENT_GROUP_ID
from support import IS_CONTROL, assert_equal, assert_true, run_case, run_process

MOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>

int setsockopt(int descriptor, int level, int name, const void *value, socklen_t length) {
    if (level == IPPROTO_TCP && (name == 44 || name == 45)) return errno = ENOPROTOOPT, -1;
    return ((__typeof__(setsockopt) *)dlsym(RTLD_NEXT, "setsockopt"))(descriptor, level, name, value, length);
}
"""
CLIENT_SOURCE = """
import epochstore, sys
from support import MIB, write_checkpoint
run = epochstore.connect().container("run", create=True)
for step in (1, 2):
    write_checkpoint(run, step, MIB)
    print(step, flush=True)
    sys.stdin.readline()
"""
# The packets are dropped on arrival, so that the sender's TCP is not told.
PARTITION_RULES = f"""table inet faults {{
    chain output {{ type filter hook output priority 0\nmeta skgid {CLIENT_GROUP_ID} meta mark set 1\n }}
    chain input {{ type filter hook input priority 0\nmeta mark 1 drop\n }}
}}"""


def check_behaviour(pool):
    mock = "" if IS_CONTROL else str(compile_program("cc", "mock.c", MOCK_SOURCE, "-shared", "-fPIC"))
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": os.environ | {"LD_PRELOAD": mock}}
    client = subprocess.Popen([sys.executable, "-c", CLIENT_SOURCE], group=CLIENT_GROUP_ID, **options)
    assert_equal(client.stdout.readline(), b"1\n", "the first step")
    run_process("nft", "-f", "-", input=PARTITION_RULES, check=True)
    client.stdin.close()
    time.sleep(7)
    run_process("nft", "delete", "table", "inet", "faults", check=True)
    start_time = time.monotonic()
    assert_equal(client.stdout.readline(), b"2\n", "the second step")
    delay_seconds = time.monotonic() - start_time
    summary = f"the checkpoint ended {delay_seconds:.1f} s after the partition"
    assert_true(delay_seconds < 3, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour)
