"""Whenever the processes of an import are killed, its checkpoint must be absent or whole, and a repetition must finish it.

Each round runs three identical imports of a pinned checkpoint into a run that has an open attempt with an incremental
variable. It kills them at a later time than the previous round, or when the commit's candidate appears.
"""

import time

import numpy

from archives_support import assert_only_checkpoints, finish_transfers, start_transfer
from support import MIB, assert_equal, assert_true, list_complete_steps, make_values, run_case, wait_until

ROUND_COUNT = 24
VALUES = make_values(1, MIB)


def put_variables(checkpoint, values):
    checkpoint.define("field", VALUES.shape, "u8")[:] = values
    checkpoint.define("sum", VALUES.shape, "u8", incremental=True, fill_value=3)[: values.size // 2] = values[::2]
    checkpoint.flush()


def verify_variables(run):
    with run.open_checkpoint(1) as checkpoint:
        expected = numpy.concatenate([VALUES[::2], numpy.full(VALUES.size // 2, 3, "u8")])
        assert_true(numpy.array_equal(checkpoint["field"][:], VALUES), "field differs")
        assert_true(numpy.array_equal(checkpoint["sum"][:], expected), "sum differs")


def start_imports(pool, run):
    return [start_transfer(pool, "import", "archive", run.name, "--take-over") for _ in range(3)]


def check_behaviour(pool):
    source = pool.open_run("source")
    with source.begin_checkpoint(1) as checkpoint:
        put_variables(checkpoint, VALUES)
    source.pin_checkpoint()
    source.export_checkpoint("archive")
    start_time = time.monotonic()
    finish_transfers(start_imports(pool, pool.open_run()))
    import_seconds, candidate_count = time.monotonic() - start_time, 0
    assert_only_checkpoints(pool.open_run())

    for round_index in range(ROUND_COUNT):
        run = pool.open_run(f"run-{round_index}")
        attempt = run.begin_checkpoint(0)
        attempt.define("sum", VALUES.shape, "u8", incremental=True, fill_value=3)[:] = 5
        attempt.flush()
        processes = start_imports(pool, run)
        if round_index % 3 == 0:
            wait_until(run.list_snapshots, 60, poll_seconds=0)
        else:
            time.sleep(import_seconds * round_index / ROUND_COUNT)
        for process in processes:
            process.kill()
            process.wait()
        candidate_count += any("candidate" in snapshot.name for snapshot in run.list_snapshots())
        if list_complete_steps(run):
            verify_variables(run)
        finish_transfers(start_imports(pool, run))
        verify_variables(run)
        states = [(entry.step, entry.is_complete, entry.is_pinned) for entry in run.list_checkpoints()]
        assert_equal(states, [(0, False, False), (1, True, True)], f"round {round_index}")
        assert_equal(
            sorted(item.name.split("-")[0] for item in run.list_snapshots()), ["checkpoint", "pinned"], "snapshots"
        )
    return f"{candidate_count} of {ROUND_COUNT} kills left a candidate"


if __name__ == "__main__":
    run_case(check_behaviour)
