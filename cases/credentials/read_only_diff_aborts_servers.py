"""A `snapshot diff` must be answered within the servers' memory limit or be refused.

An array of 8192 x 8192 bytes in one chunk has every second row in one snapshot, and after a punch every second column
in another: 8,192 extents in all. A read-only credential compares the two. Each server has an RLIMIT_DATA of 512 MiB.
Expected: no server exits, and another team writes a checkpoint afterwards. The command may fail, or be too slow.
Promises: LI1, LI10, FM8; docs/operations/limits.md (a query result has at most 65,536 entries).
Fault: none. In the control the second snapshot has the other rows instead of columns.
"""

import contextlib
import subprocess

from access_support import (
    build_memory_limiter,
    create_team,
    link_rust_program,
    list_exited_servers,
    open_team_container,
)
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case, run_process, write_checkpoint

TIMEOUT_SECONDS = 900
DIFF_TIMEOUT_SECONDS = 90


def check_behaviour(pool):
    program = link_rust_program("crossing_snapshots")
    pool.create_cluster(preexec_fn=build_memory_limiter(512 * MIB))
    other_path, grid_path = create_team(pool, "other"), create_team(pool, "grid")
    run_process(program, grid_path, *["control"] * IS_CONTROL, check=True)
    assert_true(not list_exited_servers(pool), "unexpected exit of a server during the writes")
    reader_path = pool.create_credential("grid", "--read-only")
    command = ["epochstore", "--pool", reader_path, "snapshot", "diff", "grid", "old", "new"]
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=DIFF_TIMEOUT_SECONDS)
    exited_servers = list_exited_servers(pool)
    log_lines = (line for path in pool.directory.glob("server-*/log") for line in path.read_text().splitlines())
    causes = sorted({line for line in log_lines if "memory allocation" in line})
    assert_true(not exited_servers, f"servers {exited_servers} of {pool.server_count} exited during one diff: {causes}")
    with assert_success("a checkpoint of the other team"):
        write_checkpoint(open_team_container(other_path), 1, MIB)
    return "no server exited"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
