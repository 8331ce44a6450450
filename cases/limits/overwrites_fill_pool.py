"""An attempt that overwrites and flushes one variable of 16 MiB must not exhaust a pool of 768 MiB.

The first run is the control, with one overwrite. The previous release passes.
Kind: unreachable data is never reclaimed.
"""

import numpy

from support import MIB, assert_success, assert_true, make_values, run_case, wait_until

BYTE_COUNT = 16 * MIB


def check_behaviour(pool):
    for name, put_count in (("control", 2), ("run", 48)):
        run = pool.open_run(name)
        with assert_success(f"an attempt with {put_count} puts of one variable"), run.begin_checkpoint(1) as checkpoint:
            variable = checkpoint.define("field", BYTE_COUNT // 8, "u8")
            for seed in range(put_count):
                variable[:] = make_values(seed, BYTE_COUNT)
                checkpoint.flush()
        assert_true(numpy.array_equal(run.open_checkpoint()["field"][:], make_values(seed, BYTE_COUNT)), "wrong values")
        is_bounded = wait_until(lambda: pool.get_container_status(name)["live_bytes"] < 4 * BYTE_COUNT, 30)
        assert_true(is_bounded, f"live_bytes={pool.get_container_status(name)['live_bytes']} for {BYTE_COUNT} bytes")
    return "overwritten elements are released"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=["--capacity", "128MiB"])
