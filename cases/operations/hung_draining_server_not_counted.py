"""`status` must count a draining server that does not answer, as it counts any other, in the tolerated failures.

A server is drained while it has data, and is then paused. `status` runs at once. The control pauses a server that is up.
Promises: OP18, and the rule in docs/operations/operations.md to stop a server only if `status` tolerates 2 more. Kind: one pause.
"""

import signal
import time

from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint

ROUND_COUNT = 6


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1, 256 * MIB)
    status = pool.get_status()
    index = next(index for index in range(pool.server_count) if index not in status["service_voters"])
    voters, address = status["service_voters"], status["servers"][index]["address"]
    for _ in range(ROUND_COUNT):
        if not IS_CONTROL:
            pool.run_command("pool", "drain", address)
        time.sleep(0.5)
        pool.signal_server(index, signal.SIGSTOP)
        status = pool.get_status()
        summary = " ".join(
            f"{key}={status[key]}" for key in ("health", "tolerated_failure_count", "servers_draining", "servers_down")
        )
        if status["tolerated_failure_count"] == 2:
            for voter in voters[-2:]:
                pool.signal_server(voter, signal.SIGKILL)
            with assert_success(f"with a paused server, {summary}; after two tolerated failures, a read"):
                verify_checkpoint(pool.open_run(timeout=15), 1)
            return f"{summary}, which holds"
        pool.signal_server(index, signal.SIGCONT)
        pool.run_command("pool", "reintegrate", address, check=False)
        pool.run_command("wait", "--all-up", "--timeout", 60)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7)
