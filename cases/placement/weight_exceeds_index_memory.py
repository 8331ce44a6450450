"""A weight whose indexes exceed a server's `index_memory` must be refused, and one that fits must leave the pool writable.

Each of 16 servers uses about half of its index memory. A weight of 10 would make one of them a replica of all groups.
Promises: OP27. Kind: an administrator's mistake.
"""

from rack_support import CHUNK_BYTES
from support import assert_success, assert_true, describe_process, is_command_refusal, run_case, write_checkpoint

SERVER_COUNT, EXTENT_COUNT = 16, 8000


def check_behaviour(pool):
    pool.stop_servers()
    for index in range(SERVER_COUNT):
        pool.update_configuration(index, index_memory="8MiB")
    pool.start_servers()
    array = pool.open_run("index").open_array("data", create=True)
    for chunk in range(SERVER_COUNT):
        array.write_many((chunk * CHUNK_BYTES + index * 64, b"8 bytes.") for index in range(EXTENT_COUNT))
    pool.run_command("wait", "--all-up", "--timeout", 120)
    result = pool.run_command("pool", "set-weight", 10, 0, check=False)
    assert_true(is_command_refusal(result) and "index_memory" in result.stderr, describe_process(result))
    pool.run_command("pool", "set-weight", 1.25, 0)
    pool.run_command("wait", "--timeout", 120)
    with assert_success("a checkpoint"):
        write_checkpoint(pool.open_run(), 1)
    return result.stderr.strip()


if __name__ == "__main__":
    run_case(check_behaviour, SERVER_COUNT, ("--groups", SERVER_COUNT))
