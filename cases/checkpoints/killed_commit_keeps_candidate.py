"""A new job must release the data of an attempt whose job was killed inside its commit.

docs/use/checkpoints.md: a job's first attempt reclaims the data of unfinished attempts. The control is killed before its
commit. The overlapping puts lengthen the commit's coverage check, so that the case can kill the job during it.
Kind: a takeover omits one of a dead job's resources.
"""

import subprocess
import sys

from support import MIB, assert_equal, assert_true, list_complete_steps, run_case, wait_until, write_checkpoint

WRITER_SOURCE = """
import sys, epochstore, numpy

checkpoint = epochstore.connect().container(sys.argv[1]).begin_checkpoint(1)
variable = checkpoint.define("field", 64 << 20, "u1")
values = numpy.frombuffer(numpy.random.default_rng(1).bytes(64 << 20), "u1")
for key in (slice(0, None, 2), slice(1, None, 2), slice(0, None, 3)):
    variable[key] = values[key]
checkpoint.flush()
print("flushed", flush=True)
input()
checkpoint.commit()
"""


def kill_job(pool, run, should_start_commit):
    arguments = [sys.executable, "-c", WRITER_SOURCE, run.name]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert_equal(process.stdout.readline(), "flushed\n", "unexpected output")
    is_stored = wait_until(lambda: pool.get_container_status(run.name)["live_bytes"] >= 64 * MIB, timeout_seconds=40)
    assert_true(is_stored, "the attempt stores under 64 MiB")
    if should_start_commit:
        print(file=process.stdin, flush=True)
        while process.poll() is None and len(run.list_snapshots()) == 1:
            pass
    process.kill()
    process.wait()


def check_behaviour(pool):
    for name, should_start_commit in (("control", False), ("run", True)):
        run = pool.open_run(name)
        run.set_retention(1)
        write_checkpoint(run, 0)
        kill_job(pool, run, should_start_commit)
        write_checkpoint(pool.open_run(name), 2)
        assert_equal(list_complete_steps(run), [2], "complete steps")
        is_released = wait_until(lambda: pool.get_container_status(name)["live_bytes"] < MIB, timeout_seconds=40)
        live_bytes, names = pool.get_container_status(name)["live_bytes"], [item.name for item in run.list_snapshots()]
        assert_true(is_released, f"live_bytes={live_bytes} for one checkpoint of 64 bytes; snapshots={names}")
    return "the killed attempts are released"


if __name__ == "__main__":
    run_case(check_behaviour)
