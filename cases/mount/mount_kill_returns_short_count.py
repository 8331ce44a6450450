"""The count that an append returns must equal the bytes that it has stored, also if SIGKILL ends the mount (FS12, FS13).

Control: a record is one FUSE request.
Kind: ordinary fault; the first request commits the whole call, and the kernel returns the sum of the answered requests.
"""

import signal

from mount_termination_returns_short_count import check_counts

from support import LocalPool, run_case


def check_behaviour(pool: LocalPool) -> str:
    return check_counts(pool, signal.SIGKILL)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, needs_mount_namespace=True)
