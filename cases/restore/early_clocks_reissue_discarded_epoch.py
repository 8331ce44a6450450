"""A read at a saved epoch that a restore has discarded must fail, although the clocks were set back at the restore.

Promises: B2, FM11. Kind: a restored pool with wrong clocks. CASE_CONTROL=1 has right clocks.
"""

from early_clocks_redirect_exported_reader import restore_with_early_clocks

import epochstore
from support import CaseFailure, LocalPool, run_case


def check_behaviour(pool: LocalPool) -> str:
    _, epoch = restore_with_early_clocks(pool)
    try:
        value = pool.open_run().open_object(1).get("dkey", "akey", epoch=epoch).value
    except epochstore.EpochReclaimedError:
        return "the read is refused"
    raise CaseFailure(f"the discarded epoch reads {value!r} instead of b'2'")


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
