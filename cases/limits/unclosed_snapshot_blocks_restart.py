"""One team's snapshot must not make another team's data unavailable after a restart.

A team pins the epoch that its last write returned, with `copy_snapshot`. The pool then restarts without one server.
Expected: the snapshot is refused or harmless, and the other team reads its checkpoint.
Promises: FM1, FM2, SE2.
Fault: a restart of the pool in which one server does not return. The control pins with `create_snapshot`.
"""

from access_support import create_team, link_rust_program, open_team_container
from support import IS_CONTROL, MIB, assert_success, run_case, run_process, verify_checkpoint, write_checkpoint

TIMEOUT_SECONDS = 900


def check_behaviour(pool):
    program = link_rust_program("unclosed_snapshot")
    log_path, other_path = create_team(pool, "log"), create_team(pool, "other")
    write_checkpoint(open_team_container(other_path), 1, 16 * MIB)
    run_process(program, log_path, *["control"] * IS_CONTROL, check=True)
    pool.stop_servers()
    pool.start_servers("--skip", 5, "--timeout", 30, check=False)
    with assert_success("the other team's read after the restart"):
        verify_checkpoint(open_team_container(other_path, timeout=20), 1)
    return "the other team read its checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour)
