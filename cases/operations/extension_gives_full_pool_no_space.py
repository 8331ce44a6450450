"""After a full pool of checkpoints is doubled, at least a quarter of the space that `status` calls available must be writable.

Six servers are filled with retained checkpoints. The operator extends the pool, as the alert advises, and runs `wait --all-up`, which
"returns when they hold their share". The control fills the pool with byte arrays instead.
Promises: OP6 and `pool extend` ("Each takes its share of the data"), OP18. Kind: plain use and a documented procedure.
"""

from pathlib import Path

import epochstore
from support import IS_CONTROL, MIB, assert_true, capture_refusal, make_values, run_case, write_checkpoint

WRITE_BYTES = 8 * MIB
WRITE_COUNT_MAX = 100


def count_accepted_puts(pool, prefix, count):
    for index in range(count):
        result = pool.run_command("put", f"arrays/{prefix}-{index}", "input", check=False)
        if result.returncode != 0:
            assert_true("no space" in result.stderr, f"unexpected error {result.stderr!r}")
            return index
    return count


def check_behaviour(pool):
    Path("input").write_bytes(make_values(0, WRITE_BYTES).tobytes())
    pool.run_command("container", "create", "arrays")
    run = pool.open_run()
    if IS_CONTROL:
        count_accepted_puts(pool, "old", WRITE_COUNT_MAX)
    else:
        for step in range(WRITE_COUNT_MAX):
            if capture_refusal(lambda: write_checkpoint(run, step, 2 * WRITE_BYTES), epochstore.NoSpaceError):
                break
    pool.run_command("wait", "--timeout", 90)
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", pool.server_count)
    pool.run_command("wait", "--all-up", "--timeout", 120)
    available_bytes = pool.get_status()["available_bytes"]
    expected_count = available_bytes // 4 // WRITE_BYTES
    accepted_count = count_accepted_puts(pool, "new", expected_count)
    stored_mib = [server["storage"]["stored_bytes"] // MIB for server in pool.get_status()["servers"]]
    detail = (
        f"`status` shows {available_bytes // MIB} MiB available, {accepted_count} of {expected_count} puts of "
        f"{WRITE_BYTES // MIB} MiB are accepted, and the servers store {stored_mib} MiB"
    )
    assert_true(accepted_count == expected_count, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 12, "--capacity", "80MiB"))
