"""After `pool recover --accept-loss`, a read at the epoch of a lost write must fail, and not return older bytes.

The fault is that of `accepted_loss_leaks_lost_step`. CASE_CONTROL=1 leaves the disks current.
Promises: B2, FM11. Kind: beyond two failures, an operator's procedure.
"""

import contextlib

from accepted_loss_leaks_lost_step import FIELD_NAMES, lose_second_step

import epochstore
from support import LocalPool, assert_equal, run_case


def check_behaviour(pool: LocalPool) -> str:
    arrays = [pool.open_run("arrays").open_array(name, create=True) for name in FIELD_NAMES]
    for array in arrays:
        array.write(0, b"old")
    with lose_second_step(pool):
        epochs = [array.write(0, b"new") for array in arrays]
    for array, epoch in zip(arrays, epochs, strict=True):
        with contextlib.suppress(epochstore.Error):
            assert_equal(array.read(0, 3, epoch=epoch).value, b"new", "the read at a lost epoch")
    return "no read returns older bytes"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
