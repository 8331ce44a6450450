"""`cluster stop` must stop all servers, or fail, after the running cluster's directory was renamed.

An operator who trusts its exit status then copies or deletes the directories of running servers. The control does not rename.
Promise: OP20. Kind: an operator's mistake.
"""

from support import IS_CONTROL, assert_true, describe_process, is_command_refusal, run_case


def check_behaviour(pool):
    directory = pool.directory if IS_CONTROL else pool.directory.rename(pool.directory.with_name("renamed"))
    try:
        result = pool.run_command("cluster", "stop", "--dir", directory, check=False)
    finally:
        directory.rename(pool.directory)
    running_count = sum(map(pool.is_server_running, range(pool.server_count)))
    detail = f"`cluster stop` has {describe_process(result)}, and {running_count} servers still run"
    assert_true(running_count == 0 or is_command_refusal(result), detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
