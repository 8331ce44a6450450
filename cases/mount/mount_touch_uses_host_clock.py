"""`touch` stores a time of the same clock as a write, so that `make` can compare them.

Fault: the clock of the mount's host is an hour behind. The control has a correct clock.
"""

import os
from unittest import mock

from files_support import mount_container
from support import IS_CONTROL, LocalPool, assert_true, build_mock_environment, run_case


def check_behaviour(pool: LocalPool) -> str:
    environment = build_mock_environment(MOCK_CLOCK_OFFSET_SECONDS=0 if IS_CONTROL else -3600)
    with mock.patch.dict(os.environ, environment), mount_container(pool, "first") as mount:
        (mount / "touched").write_bytes(b"x")
        (mount / "earlier").write_bytes(b"x")
        os.utime(mount / "touched")
        (mount / "later").write_bytes(b"x")
        times = [(mount / name).stat().st_mtime_ns for name in ("earlier", "touched", "later")]
    assert_true(times == sorted(times), f"expected ascending times of a write, a touch and a write, got {times}")
    return "the time of a touch is between those of the adjacent writes"


if __name__ == "__main__":
    run_case(check_behaviour)
