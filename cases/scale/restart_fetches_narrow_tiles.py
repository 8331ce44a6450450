"""Ranks with small columns of a storm must store them compressed, and a restart on other ranks must fetch little else.

Each rank has two logical units, so its encoder is behind before its link has had any work. The restart is repeated with
two servers killed. In the control it has the writers' decomposition.
Promises: CK25. Kind: plain use is slow.
"""

from pathlib import Path

import epochstore
from bench.ranks.fields import write_fields
from bench.results import BENCH_DIRECTORY
from ranks_support import create_job_options, run_phases, start_ranks, write_job_checkpoint
from support import IS_CONTROL, assert_true, run_case

WRITER_COUNT = 25
READER_COUNT = WRITER_COUNT if IS_CONTROL else 16
VARIABLE_COUNT = 400
PIECE_BYTES = 19_200
RATIO_MIN = 3.3
FETCHED_BYTES_PER_STORED_BYTE_MAX = 1.9


def count_received_bytes():
    """Return the IP bytes of this network namespace."""
    lines = Path("/proc/thread-self/net/netstat").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("IpExt:"))
    return int(values[names.index("InOctets")])


def run_restart(options):
    """Return the bytes that crossed the network."""
    with start_ranks(options, READER_COUNT) as job:
        initial_bytes = count_received_bytes()
        run_phases(job, ["connect", "open", "read"], 1)
        byte_count = count_received_bytes() - initial_bytes
        run_phases(job, ["verify", "close"], 1)
    return byte_count


def check_behaviour(pool):
    fields_path = Path("fields").absolute()
    write_fields(BENCH_DIRECTORY / "fields/supercell.tar.xz", fields_path)
    options = create_job_options(
        pool, ranks=WRITER_COUNT, variables=VARIABLE_COUNT, piece_bytes=PIECE_BYTES, fields_path=fields_path
    )
    write_job_checkpoint(options, 1)
    with epochstore.connect().container(options.container).open_checkpoint() as checkpoint:
        stored_bytes = sum(checkpoint.load_stored_sizes().values())
    ratio = WRITER_COUNT * VARIABLE_COUNT * PIECE_BYTES / stored_bytes
    amplification = run_restart(options) / stored_bytes
    description = f"the ratio is {ratio:.2f}, and the restart moved {amplification:.2f} bytes per stored byte"
    assert_true(ratio >= RATIO_MIN and amplification <= FETCHED_BYTES_PER_STORED_BYTE_MAX, description)
    pool.kill_running_servers([0, 1])
    run_restart(options)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
