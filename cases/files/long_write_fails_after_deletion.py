"""A write that makes steady progress for longer than the timeout must succeed, also after another file was deleted.

The job opens its new restart file, deletes the old one, computes for 16 s, and then writes one large buffer. The case runs
in its own network namespace, where large packets share 200 Mbit/s, so that 160 MiB take longer than EPOCHSTORE_TIMEOUT=5.
With the default of 30 s, 640 MiB fail in the same way. The control keeps the old file.
Promises: OB12 and CF11 (a call fails only after the timeout without progress), FM15, IO1. Kind: plain use. The commit is
answered with StaleHandle, and the retry timer, which started before the transfer, has expired.
"""

import os

from file_job_support import run_mpi_python
from harness.namespaces import enter_network_namespace
from support import IS_CONTROL, assert_true, run_case, run_process

PROGRAM = """
import sys, time
from mpi4py import MPI

mode = MPI.MODE_CREATE | MPI.MODE_WRONLY
MPI.File.Open(MPI.COMM_WORLD, "epochstore:run/old_restart", mode).Close()
file = MPI.File.Open(MPI.COMM_WORLD, "epochstore:run/new_restart", mode)
if sys.argv[1] == "1":
    MPI.File.Delete("epochstore:run/old_restart")
time.sleep(16)
start_time = time.monotonic()
try:
    file.Write(bytes(160 << 20))
    file.Close()
    print(f"succeeded after {time.monotonic() - start_time:.0f} s")
except MPI.Exception as error:
    print(f"failed after {time.monotonic() - start_time:.0f} s with {error}")
"""

TRAFFIC_CONTROL_COMMANDS = [
    "qdisc add dev lo root handle 1: htb default 20",
    "class add dev lo parent 1: classid 1:10 htb rate 10gbit quantum 65536",
    "class add dev lo parent 1: classid 1:20 htb rate 200mbit burst 256k quantum 65536",
    # Packets below 2,048 bytes, such as probes, bypass the limit.
    "filter add dev lo parent 1: protocol ip u32 match u16 0 0xf800 at 2 flowid 1:10",
]


def check_behaviour(pool):
    for command in TRAFFIC_CONTROL_COMMANDS:
        run_process("tc", *command.split(), check=True)
    os.environ["EPOCHSTORE_TIMEOUT"] = "5"
    output = run_mpi_python(1, PROGRAM, int(not IS_CONTROL), check=False)
    assert_true(output.startswith("succeeded"), f"the write {output}")
    return f"the write {output}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
