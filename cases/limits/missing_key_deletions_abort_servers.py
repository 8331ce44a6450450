"""Deletions of keys that do not exist must stay within the servers' memory limit, wait, or be refused.

A team with an empty container and a quota of 1 MiB commits 12 batches, four at a time. Each deletes 200,000 akeys that
have no value. Each server has an RLIMIT_DATA of 512 MiB.
Expected: no server exits, also in a restart of the pool, and another team writes a checkpoint afterwards.
Promises: LI1, LI8, FM8; docs/operations/limits.md (a deletion can take the usage to "about twice the limit").
Fault: none. The control puts those keys instead, which ends with `NoSpace`.
"""

import subprocess

from access_support import (
    build_memory_limiter,
    create_team,
    link_rust_program,
    list_exited_servers,
    open_team_container,
)
from support import IS_CONTROL, MIB, assert_true, retry_call, run_case, wait_until, write_checkpoint

TIMEOUT_SECONDS = 900
limit_memory = build_memory_limiter(512 * MIB)


def check_behaviour(pool):
    program = link_rust_program("missing_keys")
    pool.create_cluster(preexec_fn=limit_memory)
    other_path, keys_path = create_team(pool, "other"), create_team(pool, "keys", "--quota", "1MiB")
    writer = subprocess.Popen([program, keys_path, *["control"] * IS_CONTROL], stdout=subprocess.PIPE, text=True)
    wait_until(lambda: writer.poll() is not None or len(list_exited_servers(pool)) >= 3, timeout_seconds=80)
    writer.kill()
    summary = f"{writer.stdout.read().split().count('true')} of 12 batches were acknowledged"
    exited_servers = list_exited_servers(pool)
    pool.stop_servers()
    pool.start_servers("--timeout", 40, preexec_fn=limit_memory, check=False)
    wait_until(lambda: len(list_exited_servers(pool)) >= 3, timeout_seconds=10)
    exited_again = list_exited_servers(pool)
    assert_true(
        not exited_servers and not exited_again,
        f"servers {exited_servers} of {pool.server_count} exited, and servers {exited_again} in the next restart of "
        f"the pool; {summary}",
    )
    pool.run_command("container", "delete", "keys")
    retry_call(lambda: write_checkpoint(open_team_container(other_path), 1, MIB), "a checkpoint", timeout_seconds=40)
    return f"no server exited; {summary}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
