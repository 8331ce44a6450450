"""One old disk must not let replaced voters form a second pool service, in whatever order the servers start.

Two voters fail and are replaced, and rebuild finishes. A checkpoint and a container are created. After a full stop,
those two and a third voter, which has an old disk, start 65 s before the other five. Until then no listing may lack that
container. Afterwards every checkpoint must remain, and no server exit.

Promises: FM2 (nothing acknowledged is lost if two servers return with old disks), OP5 (servers start in any order),
OP13 (a voter with an old disk catches up before it votes), FM8 (no server exits).
Kind: two earlier failures that are rebuilt, a full stop, and one old disk. CASE_CONTROL=1 leaves the disk current.
"""

import time

from harness.data_directories import restore_disk, save_disk
from harness.servers import start_server
from replica_support import assert_container_never_missing
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    list_complete_steps,
    retry_call,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 0)
    write_checkpoint(pool.open_run(), 1, MIB)
    time.sleep(4)
    *failed_voters, old_voter = pool.get_status()["service_voters"][:3]
    save_disk(pool, old_voter)
    for index in failed_voters:
        pool.kill_server(index)

    def are_voters_replaced():
        voters = pool.get_status()["service_voters"]
        return len(voters) == 5 and not set(voters) & set(failed_voters)

    assert_true(wait_until(are_voters_replaced, 40), "the failed voters are not replaced")
    pool.run_command("wait", "--timeout", 60)
    write_checkpoint(pool.open_run(), 2, MIB)
    pool.run_command("container", "create", "newest")
    time.sleep(4)
    pool.stop_servers()
    if not IS_CONTROL:
        restore_disk(pool, old_voter)
    processes = {index: start_server(pool, index) for index in (*failed_voters, old_voter)}
    assert_container_never_missing("newest", 65)
    processes |= {index: start_server(pool, index) for index in range(pool.server_count) if index not in processes}
    time.sleep(20)
    exited_servers = sorted(index for index, process in processes.items() if process.poll() is not None)
    last_lines = [(pool.directory / f"server-{index}" / "log").read_text().splitlines()[-1] for index in exited_servers]
    assert_true(not exited_servers, f"servers {exited_servers} exited: {last_lines[:1]}")
    run = retry_call(lambda: pool.open_run(timeout=10), "opening the run", 30)
    steps = retry_call(lambda: list_complete_steps(run), "listing the checkpoints", 30)
    assert_true(steps == [1, 2], f"expected the checkpoints [1, 2], got {steps}")
    for step in steps:
        verify_checkpoint(run, step)
    assert_true("newest" in pool.run_command("container", "list").stdout.split(), "the container 'newest' is lost")
    return "both checkpoints are readable"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
