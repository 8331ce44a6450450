"""A mount must be able to wait through a pool outage of 45 s, by default or with `--timeout SECONDS`.

Kind: every job that writes during a short outage fails. Control: an outage of 3 s.
"""

import subprocess
import time

from mount_support import mount_container
from support import assert_equal, assert_true, run_case, wait_until


def write_during_outage(pool, path, outage_seconds):
    """Write in a child process, because a descriptor that `cluster start` inherits would block its exec."""
    writer = subprocess.Popen(
        ["dd", f"of={path}", "conv=fsync", "status=none"], stdin=subprocess.PIPE, stderr=subprocess.PIPE
    )
    assert_true(wait_until(path.exists, timeout_seconds=30), f"unexpected absence of {path.name}")
    pool.stop_servers()
    writer.stdin.write(b"state")
    writer.stdin.close()
    time.sleep(outage_seconds)
    pool.start_servers()
    return path.read_bytes() if writer.wait() == 0 else writer.stderr.read()


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    arguments = ["--timeout", "300"] if "--timeout" in pool.run_command("mount", "--help").stdout else []
    with mount_container("run", "mount", *arguments) as mount_point:
        contents = write_during_outage(pool, mount_point / "control", outage_seconds=3)
        assert_equal(contents, b"state", "unexpected failure of the control with outage_seconds=3")
        contents = write_during_outage(pool, mount_point / "restart", outage_seconds=45)
        assert_equal(contents, b"state", f"contents with outage_seconds=45 and mount arguments {arguments}")
    return "a write waits until the pool serves again"


if __name__ == "__main__":
    run_case(check_behaviour)
