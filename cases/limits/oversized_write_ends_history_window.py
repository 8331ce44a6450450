"""A write that cannot fit the quota, whatever is reclaimed, must leave the history window as it is.

A container has a history window of 1 h. Live data takes 45% of its quota, and overwritten data 1%. A write of 75% is refused.
Expected: the overwritten version stays readable by its epoch, because dropping it cannot admit the write.
Promises: OB11 and LI2 (`NoSpace` means that nothing changed), OB3 (windows end early only from 60% of a quota).
Fault: none. With CASE_CONTROL=1 the refused write exceeds the whole quota.
"""

import time

import epochstore
from support import IS_CONTROL, MIB, assert_equal, assert_success, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    # With 4+2, the quota holds 100 MiB.
    pool.run_command("container", "create", "run", "--quota", 150 * MIB, "--history-window", 3600)
    container = pool.open_run()
    array = container.open_array("array", create=True)
    old_epoch = array.write(0, b"a" * (45 * MIB))
    array.write(0, b"b" * MIB)
    time.sleep(2)
    other = container.open_array("other", create=True)
    data = b"c" * ((120 if IS_CONTROL else 75) * MIB)
    error = capture_refusal(lambda: other.write(0, data), epochstore.NoSpaceError)
    assert_true(error is not None, "the quota did not refuse the write")
    time.sleep(2)
    with assert_success("a read at an epoch within the history window of 3600 s, after a refused write,"):
        assert_equal(array.read(0, 4, epoch=old_epoch).value, b"aaaa", "the overwritten bytes")
    return "the old version is readable"


if __name__ == "__main__":
    run_case(check_behaviour)
