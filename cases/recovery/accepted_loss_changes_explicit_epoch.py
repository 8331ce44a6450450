"""After `pool recover --accept-loss`, a read at the epoch of a lost write must fail, and not return older bytes.

The fault is that of `accepted_loss_leaks_lost_step`. CASE_CONTROL=1 leaves the disks current.
Promises: B2, FM11. Kind: beyond two failures, an operator's procedure.
"""

import contextlib
import time

from accepted_loss_leaks_lost_step import lose_second_step

import epochstore
from support import LocalPool, assert_equal, run_case

# Three report intervals. No command shows whether the leaders have reported their log positions.
POSITION_REPORT_DELAY_SECONDS = 6


def check_behaviour(pool: LocalPool) -> str:
    pool.run_command("container", "create", "arrays", "--history-window", 3600)
    arrays = [pool.open_run("arrays").open_array(f"field-{index}", create=True) for index in range(100)]
    for array in arrays:
        array.write(0, b"old")
    with lose_second_step(pool):
        epochs = [array.write(0, b"new") for array in arrays]
        time.sleep(POSITION_REPORT_DELAY_SECONDS)
    for array, epoch in zip(arrays, epochs, strict=True):
        with contextlib.suppress(epochstore.Error):
            assert_equal(array.read(0, 3, epoch=epoch).value, b"new", "the read at a lost epoch")
    return "no read returns older bytes"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
