"""One write whose own boxes cross must be stored within the servers' memory limit or be refused.

A team with a quota of 64 MiB writes the grid lines of an empty 4096 x 4096 array with one `write_many`: every second
row and every second column, 16 MiB in all. Each server has an RLIMIT_DATA of 512 MiB.
Expected: the write succeeds or fails with `NoSpace` or `InvalidArgument`. No server exits, also after a restart of the
pool, and another team reads its checkpoint.
Promises: LI1, LI8 (a write that would split too many extents is refused), FM8.
Fault: none. The control sends the rows and the columns as two writes, of which the second is refused.
"""

import subprocess

from access_support import (
    build_memory_limiter,
    create_team,
    link_rust_program,
    list_exited_servers,
    open_team_container,
)
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

TIMEOUT_SECONDS = 900
WRITE_TIMEOUT_SECONDS = 100
limit_memory = build_memory_limiter(512 * MIB)


def check_behaviour(pool):
    program = link_rust_program("crossing_boxes")
    pool.create_cluster(preexec_fn=limit_memory)
    other_path = create_team(pool, "other")
    write_checkpoint(open_team_container(other_path), 1, 16 * MIB)
    grid_path = create_team(pool, "grid", "--quota", "64MiB")
    writer = subprocess.Popen([program, grid_path, *["control"] * IS_CONTROL], stdout=subprocess.PIPE, text=True)
    wait_until(lambda: writer.poll() is not None or len(list_exited_servers(pool)) >= 3, WRITE_TIMEOUT_SECONDS)
    writer.kill()
    result = (writer.stdout.read().splitlines() or ["nothing"])[-1]
    exited_servers = list_exited_servers(pool)
    pool.stop_servers()
    pool.start_servers("--timeout", 40, preexec_fn=limit_memory, check=False)
    wait_until(lambda: list_exited_servers(pool), timeout_seconds=5)
    exited_again = list_exited_servers(pool)
    assert_true(
        not exited_servers and not exited_again,
        f"servers {exited_servers} of {pool.server_count} exited after one write, and servers {exited_again} in the "
        f"next restart of the pool; the write returned {result:.200}",
    )
    with assert_success("a read of the other team"):
        verify_checkpoint(open_team_container(other_path), 1)
    return f"no server exited; the last write returned {result:.200}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
