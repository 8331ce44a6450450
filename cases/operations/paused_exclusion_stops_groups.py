"""A group must serve after one more crash, although a quarter of the pool is already down and rebuilt.

Three of twelve servers fail one after another, and are rebuilt. A fourth then fails, and is not marked down.
Kind: four crashes, each after a complete rebuild. The control omits the first.
"""

from support import IS_CONTROL, MIB, assert_success, assert_true, run_case, wait_until, write_checkpoint


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 0)
    run = pool.open_run(timeout=5)
    write_checkpoint(run, 1, MIB)
    for index in range(int(IS_CONTROL), 3):
        pool.kill_server(index)
        assert_true(wait_until(lambda: index in pool.get_status()["down_servers"], 30), "a server is not marked down")
        pool.run_command("wait", "--timeout", 60)
    pool.kill_server(3)
    with assert_success("a checkpoint after the last crash"):
        write_checkpoint(run, 2, MIB)
    return "the pool serves"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
