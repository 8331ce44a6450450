"""With `set_retention(1)`, a readable checkpoint must remain if the newest one is corrupt before its commit.

After the flush of step 2, the disks of all servers silently damage its fragments. Nothing reads them before the commit.
A refused commit is accepted. The control damages nothing.
Promises: B5, B3. Kind: failures beyond the redundancy.
"""

import os

import epochstore
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    capture_refusal,
    make_values,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

PATTERN_BYTES = 16


def corrupt_fragments(directory, contents):
    """Zero parts of `contents` in the segments of `directory`, and return their count."""
    damage_count = 0
    for path in directory.glob("segment-*"):
        with open(path, "r+b") as file:
            for offset in range(50_000, path.stat().st_size - PATTERN_BYTES, 50_000):
                if any(pattern := os.pread(file.fileno(), PATTERN_BYTES, offset)) and pattern in contents:
                    os.pwrite(file.fileno(), bytes(PATTERN_BYTES), offset)
                    damage_count += 1
            os.fsync(file.fileno())
    return damage_count


def check_behaviour(pool):
    run, values = pool.open_run(timeout=5), make_values(2, 4 * MIB)
    run.set_retention(1)
    write_checkpoint(run, 1, 4 * MIB)
    checkpoint = run.begin_checkpoint(2)
    checkpoint.define("field", values.shape, "u8")[:] = values
    checkpoint.flush()
    if not IS_CONTROL:
        damage_counts = [corrupt_fragments(directory, values.tobytes()) for directory in pool.list_data_directories()]
        assert_true(sum(map(bool, damage_counts)) > 2, f"too few servers are damaged: {damage_counts}")
    capture_refusal(checkpoint.commit, epochstore.DataUnreadableError)
    steps = [checkpoint.step for checkpoint in run.list_checkpoints() if checkpoint.is_complete]
    errors = [capture_refusal(lambda: verify_checkpoint(run, step), epochstore.DataUnreadableError) for step in steps]
    assert_true(not all(errors), f"no readable checkpoint remains among steps {steps}: {errors}")
    return f"one of steps {steps} is readable"


if __name__ == "__main__":
    run_case(check_behaviour)
