"""A running rack with more than two members of a group must not be excluded, even if the group has no data on it yet.

A write that commits between the exclusion's check and its new map would lose three fragments.
Promises: OP8, OP27. Kind: an administrator's mistake.
"""

from rack_support import RackPool
from support import assert_equal, assert_true, describe_process, is_command_refusal, run_case

SERVER_COUNT, RACK_SIZE = 12, 3


def check_behaviour(pool):
    RackPool(pool).create_pool([index // RACK_SIZE for index in range(SERVER_COUNT)], "--groups", SERVER_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 120)
    result = pool.run_command("pool", "exclude", "--domain=rack3", check=False)
    assert_true(is_command_refusal(result) and "losses" in result.stderr, f"the exclusion: {describe_process(result)}")
    assert_equal(pool.get_status()["servers_excluded"], 0, "servers_excluded")
    return "the exclusion is refused"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
