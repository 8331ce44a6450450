"""With `--write-back`, no write is queued in a container without space, also if many ranks open their files at once.

The other opens arrive before the space report that the first has requested. Control: one open precedes them.
Promises: FS1, LI7. Kind: plain use at a quota.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from harness.namespaces import enter_network_namespace
from support import IS_CONTROL, MIB, assert_equal, capture_refusal, run_case

DATA, RANK_COUNT, ROUND_COUNT = os.urandom(MIB // 4), 32, 3


def is_loss_hidden(path):
    """Return whether only `close`, whose result gfortran discards, has reported the refusal."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    write_error = capture_refusal(lambda: os.write(descriptor, DATA), OSError)
    return bool(capture_refusal(lambda: os.close(descriptor), OSError) and not write_error)


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", "100KiB")
    with ThreadPoolExecutor(RANK_COUNT) as executor:
        for round_index in range(ROUND_COUNT):
            with mount_container(pool, f"host-{round_index}", "--write-back") as mount:
                paths = [mount / f"restart-{round_index}-{rank}" for rank in range(RANK_COUNT)]
                for path in paths:
                    os.mknod(path)
                if IS_CONTROL:
                    os.close(os.open(paths[0], os.O_WRONLY))
                assert_equal(sum(executor.map(is_loss_hidden, paths)), 0, "the count of lost writes that succeeded")
    return "each write reports its refusal"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
