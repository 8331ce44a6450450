"""`array list` must succeed while another client deletes an array of the container.

The other client repeatedly creates and deletes one temporary array. In the control it only overwrites that array.
Promises: OB1 (a read is evaluated at one epoch), FM8 (every error has a documented cause). Kind: plain use.
"""

import threading

from support import IS_CONTROL, assert_true, describe_process, run_case

LISTING_COUNT = 60


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    for index in range(50):
        pool.run_command("put", f"run/array-{index}", "-", input="x")

    def replace_temporary_array():
        while True:
            pool.run_command("put", "run/temporary", "-", input="x")
            if not IS_CONTROL:
                pool.run_command("array", "delete", "run/temporary")

    threading.Thread(target=replace_temporary_array, daemon=True).start()
    results = [pool.run_command("array", "list", "run", check=False) for _ in range(LISTING_COUNT)]
    failures = [describe_process(result) for result in results if result.returncode != 0]
    assert_true(not failures, f"{len(failures)} of {LISTING_COUNT} listings fail, first {failures[:1]}")
    return f"all {LISTING_COUNT} listings succeed"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
