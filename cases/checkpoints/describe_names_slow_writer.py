"""`checkpoint describe` must name the writer that delayed a checkpoint, and the server that it waited for.

Fault: a server is paused while the last writer stores its data.
"""

import os
import pickle
import signal
import socket
import sys
from pathlib import Path

from support import assert_equal, assert_true, run_case, run_process

PAUSED_INDEX = 4
WRITER_SCRIPT = """
import os, pickle, signal, sys
import numpy
checkpoint, rank = pickle.load(open("handle", "rb")), int(os.environ["PMI_RANK"])
with checkpoint:
    field = checkpoint.define("field", (3, 1 << 20), "u1")
    field[rank] = numpy.random.default_rng(rank).integers(256, size=1 << 20, dtype="u1")
    # The put has registered the stream. Its only stripe is stored by the close.
    for process_id in sys.argv[1:]:
        os.kill(int(process_id), signal.SIGSTOP)
print(os.getpid())
"""


def parse_table(description, first_column):
    """Return the rows of the table whose header starts with `first_column`."""
    lines = description.partition(f"\n{first_column} ")[2].partition("\n\n")[0].splitlines()[1:]
    return [[cell.strip() for cell in line.split("  ") if cell.strip()] for line in lines]


def parse_seconds(text):
    return float(text.removesuffix(" s"))


def check_behaviour(pool):
    run = pool.open_run()
    checkpoint = run.begin_checkpoint(1, writer_count=4, all_ranks_define=True)
    Path("handle").write_bytes(pickle.dumps(checkpoint))
    for rank, arguments in [(2, []), (0, []), (1, [str(pool.get_server_pid(PAUSED_INDEX))])]:
        environment = os.environ | {"PMI_RANK": str(rank)}
        result = run_process(sys.executable, "-c", WRITER_SCRIPT, *arguments, check=True, env=environment)
    pool.signal_server(PAUSED_INDEX, signal.SIGCONT)
    duration_seconds = checkpoint.commit().duration_seconds

    description = pool.run_command("checkpoint", "describe", "run", "--slowest", "2").stdout
    phases, writers, servers = (parse_table(description, name) for name in ("PHASE", "RANK", "SERVER"))
    assert_equal(len(phases), 6, "the phase count")
    phase_seconds = sum(parse_seconds(row[1]) for row in phases)
    assert_true(abs(phase_seconds - duration_seconds) < 0.01, f"{duration_seconds=}, but:\n{description}")
    assert_true("writers: 3," in description, description)
    assert_equal([row[0] for row in writers], ["1", "0"], "the slowest ranks")
    assert_equal(writers[0][1:3], [socket.gethostname(), result.stdout.strip()], "the slowest host and process")
    assert_true(writers[0][7].startswith(f"server {PAUSED_INDEX} "), description)
    assert_equal(servers[0][0], str(PAUSED_INDEX), "the server with the longest waits")
    return "the paused server and its writer are first"


if __name__ == "__main__":
    run_case(check_behaviour)
