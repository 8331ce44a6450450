"""`pool exclude` must count a failed server that is not marked down yet.

Three of twelve servers have failed and were rebuilt, so a fourth failure stays unmarked. Otherwise that state lasts up to seconds.
The operator excludes two running servers, and stops them if that is accepted. The control has no fourth failure.
Promise: OP8. Kind: a safety check ignores a crashed server.
"""

import time

from support import (
    IS_CONTROL,
    MIB,
    LocalPool,
    assert_success,
    assert_true,
    describe_process,
    is_command_refusal,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)


def check_behaviour(pool: LocalPool) -> str:
    status = pool.get_status()
    indexes = [
        server["id"]
        for server in status["servers"]
        if server["led_group_count"] == 0 and server["id"] not in status["service_voters"]
    ]
    rebuilt_indexes, failed_index, excluded_indexes = indexes[:3], indexes[3], indexes[4:6]
    for index in rebuilt_indexes:
        pool.kill_server(index)
        pool.run_command("wait", "--timeout", 60)
    write_checkpoint(pool.open_run(), 1, 8 * MIB)
    time.sleep(2)
    if not IS_CONTROL:
        pool.kill_server(failed_index)
    result = pool.run_command("pool", "exclude", *excluded_indexes, check=False)
    detail = f"without server {failed_index}, the exclusion of {excluded_indexes} has {describe_process(result)}"
    if is_command_refusal(result) and not IS_CONTROL:
        return detail
    assert_true(result.returncode == 0, detail)
    for index in excluded_indexes:
        pool.kill_server(index)
    pool.run_command("pool", "exclude", *rebuilt_indexes)
    with assert_success(f"{detail}; a read"):
        verify_checkpoint(pool.open_run(timeout=15), 1)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12, cluster_arguments=("--groups", 1))
