"""A reader's handle from before `pool recover --accept-loss` must not return older values when it is attached afterwards.

The fault is that of `accepted_loss_leaks_lost_step`. CASE_CONTROL=1 leaves the disks current.
Promises: B2, B5, FM11. Kind: beyond two failures, an operator's procedure.
"""

import pickle

from accepted_loss_leaks_lost_step import FIELD_NAMES, RUN_NAMES, lose_second_step, verify_step

import epochstore
from support import LocalPool, assert_equal, describe_error, run_case


def check_behaviour(pool: LocalPool) -> str:
    with lose_second_step(pool):
        readers = [pool.open_run(name).open_checkpoint(step=2) for name in RUN_NAMES]
        handles = pickle.dumps(readers)
    # The connection learns of the loss before it attaches the handles, as that of a new process does.
    verify_step(pool, 1, (1, 1))
    try:
        for reader in pickle.loads(handles):
            for name in FIELD_NAMES:
                assert_equal(reader[name][:].tolist(), [2, 2], "the attached reader of step 2")
    except epochstore.Error as error:
        return f"the loss is reported with {describe_error(error)}"
    return "the attached readers return no older value"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
