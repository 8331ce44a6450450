"""A checkpoint that begins after `pool recover --accept-loss` and commits across a power failure must be readable.

All servers are killed within 2 s of the command, while the commit waits for a rank's `with` block. They restart with their
current disks, so nothing is lost. CASE_CONTROL=1 omits the command. Promises: B2, CK1. Kind: an operator's procedure, and a power failure.
"""

import multiprocessing
import signal
import time
from collections import Counter

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, LocalPool, assert_equal, list_complete_steps, run_case, wait_until

FIELD_NAMES = [f"field-{index}" for index in range(20)]
PROCESSES = multiprocessing.get_context("fork")


def run_rank(attempt, flushed_event, exit_event) -> None:
    with attempt:
        for name in FIELD_NAMES:
            attempt.define(name, (1 << 15,), "i8", compression="none")[:] = 2
        attempt.flush()
        flushed_event.set()
        exit_event.wait()


def check_behaviour(pool: LocalPool) -> str:
    servers = ServerProcesses(pool).adopt_cluster()
    run = pool.open_run()
    run.set_retention(1)
    with run.begin_checkpoint(1) as attempt:
        for name in FIELD_NAMES:
            attempt.define(name, (1 << 15,), "i8", compression="none")[:] = 1
    # A report that is already pending would be sent earlier than 2 s after the command.
    time.sleep(5)
    if not IS_CONTROL:
        pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    start_time, run = time.monotonic(), pool.open_run()
    attempt, flushed_event, exit_event = run.begin_checkpoint(2), PROCESSES.Event(), PROCESSES.Event()
    PROCESSES.Process(target=run_rank, args=(attempt, flushed_event, exit_event)).start()
    flushed_event.wait(30)
    commit = attempt.start_commit()
    has_candidate = wait_until(lambda: any("candidate" in snapshot.name for snapshot in run.list_snapshots()), 1)
    servers.stop_servers(signal_number=signal.SIGKILL)
    print(f"{has_candidate=}, killed {time.monotonic() - start_time:.1f} s after the command")
    exit_event.set()
    servers.start_servers(range(pool.server_count))
    pool.run_command("wait", "--all-up", "--timeout", 30)
    try:
        commit.wait()
    except epochstore.Error as error:
        return f"the commit is refused: {error}"

    def read_field(name: str) -> int | str:
        try:
            with pool.open_run().open_checkpoint() as checkpoint:
                return int(checkpoint[name][:].min())
        except epochstore.Error as error:
            return type(error).__name__

    label = f"the variables of the committed step 2, with complete steps {list_complete_steps(run)}"
    assert_equal(dict(Counter(map(read_field, FIELD_NAMES))), {2: len(FIELD_NAMES)}, label)
    return "step 2 is readable"


if __name__ == "__main__":
    run_case(check_behaviour)
