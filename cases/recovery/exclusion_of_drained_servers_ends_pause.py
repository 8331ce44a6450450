"""One `pool exclude` of the stopped, drained servers must let the pool survive two failures that it could not mark down.

Three of twelve servers are drained, and killed directly after `wait`. Once they are down, two further servers are killed.
Promises: OP8, FM1. Kind: two failures beside servers without data.
"""

from support import MIB, assert_success, assert_true, run_case, verify_checkpoint, wait_until, write_checkpoint

DRAINED_INDEXES, FAILED_INDEXES = [9, 10, 11], [0, 1]


def check_behaviour(pool):
    run = pool.open_run()
    write_checkpoint(run, 1, MIB)
    pool.run_command("pool", "drain", *DRAINED_INDEXES)
    pool.run_command("wait", "--timeout", 90)
    for index in DRAINED_INDEXES:
        pool.kill_server(index)
    is_paused = lambda: set(DRAINED_INDEXES) <= set(pool.get_status()["down_servers"])
    assert_true(wait_until(is_paused, 30), "the drained servers are not down")
    for index in FAILED_INDEXES:
        pool.kill_server(index)
    result = pool.run_command("pool", "exclude", *DRAINED_INDEXES, check=False)
    assert_true(result.returncode == 0, f"the exclusion was refused: {result.stderr}")
    with assert_success("a checkpoint after the exclusion"):
        write_checkpoint(run, 2, MIB)
        verify_checkpoint(run, 1)
    return "the pool serves again"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
