"""A disk drain must keep full redundancy, also if the destination has corrupt second copies that a scrub has read.

One disk of one server is damaged, taken out, and rebuilt on the server's other disk. The operator adds it again, first in the list, runs `pool scrub` and
`wait`, and then drains and removes the other disk. With `status` tolerating two failures, two other servers stop. The control does not
damage the disk.
Promises: OP7, OP10, OP15, OP18, FM12. Kind: corruption on one disk, and documented procedures.
"""

import os
import signal

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    make_values,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

CHECKPOINT_BYTES = 64 * MIB
PATTERN_BYTES = 16


def damage_data_fragments(directory):
    """Overwrite only bytes of the checkpoint's values, so that all segment metadata stays intact."""
    contents = make_values(1, CHECKPOINT_BYTES).tobytes()
    for path in directory.glob("segment-*"):
        with open(path, "r+b") as file:
            for offset in range(50_000, path.stat().st_size - PATTERN_BYTES, 200_000):
                pattern = os.pread(file.fileno(), PATTERN_BYTES, offset)
                if any(pattern) and pattern in contents:
                    os.pwrite(file.fileno(), bytes(PATTERN_BYTES), offset)
            os.fsync(file.fileno())


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, CHECKPOINT_BYTES)
    intact_directory, damaged_directory = servers.list_directories(0)

    def restart_server(directories, draining_directories=()):
        servers.stop_servers([0])
        servers.update_configuration(0, directories=directories, draining_directories=draining_directories)
        servers.start_servers([0])
        pool.run_command("wait", "--all-up", "--timeout", 90)

    restart_server([intact_directory])
    if not IS_CONTROL:
        damage_data_fragments(damaged_directory)
    restart_server([damaged_directory, intact_directory])
    for _ in range(2):
        scrub_output = pool.run_command("pool", "scrub").stdout.strip()
        pool.run_command("wait", "--all-up", "--timeout", 90)
    restart_server([damaged_directory], [intact_directory])
    assert_true(
        wait_until(lambda: "can be removed" in str(pool.get_status()["problems"]), 90),
        "unexpected: the drain does not end",
    )
    restart_server([damaged_directory])
    assert_true(
        wait_until(lambda: pool.get_status()["tolerated_failure_count"] == 2, 60),
        "unexpected: redundancy is not restored",
    )
    servers.stop_servers([1, 2], signal.SIGKILL)
    with assert_success(
        f"the second scrub prints {scrub_output!r}, and `status` tolerates 2 failures; after those, a read"
    ):
        verify_checkpoint(pool.open_run(timeout=15), 1)
    return "the checkpoint survives two failures"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8, "--targets", 2))
