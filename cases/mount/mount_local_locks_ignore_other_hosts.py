"""Two hosts never hold an exclusive lock of one file at once, which data sieving relies on (FS18; POSIX fcntl()).

A second writable mount with `--local-locks` must be refused while the first runs, also after a rollback, and must start
after the first has exited. If the first is paused, the second takes over, and the first must then write nothing.
Kind: plain use, and a paused client.
"""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

from files_support import mount_container
from support import assert_equal, assert_true, run_case, wait_until

HOLDER_SOURCE = 'exec 3<> "$0" && flock 3 && echo locked && read line && echo stale >&3'


def check_refusal(directory):
    Path(directory).mkdir()
    process = subprocess.Popen(["epochstore", "mount", "run", directory, "--local-locks"], stderr=subprocess.PIPE)
    wait_until(lambda: process.poll() is not None or Path(directory).is_mount(), 30)
    is_mounted = Path(directory).is_mount()
    process.terminate()
    assert_true(not is_mounted, "two mounts grant locks, so both descriptors hold the exclusive lock")
    assert_true(b"another writable mount" in process.communicate()[1], "the refusal does not name its cause")


def check_behaviour(pool):
    pool.open_run()
    pool.run_command("snapshot", "create", "run", "empty")
    with mount_container(pool, "first", "--local-locks"):
        check_refusal("refused")
        pool.run_command("snapshot", "rollback", "run", "empty")
        time.sleep(3)
        check_refusal("refused-after-rollback")
        with mount_container(pool, "snapshot", "--local-locks", "--snapshot", "empty"):
            pass
    with mount_container(pool, "paused", "--local-locks") as paused:
        (paused / "file").write_bytes(b"first\n")
        command = ["sh", "-c", HOLDER_SOURCE, paused / "file"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert_equal(holder.stdout.readline(), b"locked\n", "the output of the lock's holder")
        os.kill(paused.process.pid, signal.SIGSTOP)
        with mount_container(pool, "second", "--local-locks") as second, open(second / "file", "r+b", 0) as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            file.write(b"later\n")
            os.write(holder.stdin.fileno(), b"\n")
            os.kill(paused.process.pid, signal.SIGCONT)
            assert_equal(paused.process.wait(30), 1, "the exit status of the mount that has lost its lease")
            assert_true(holder.wait(30) != 0, "the write under the void lock has succeeded")
            assert_equal((second / "file").read_bytes(), b"later\n", "contents")
    return "one mount at a time grants locks"


if __name__ == "__main__":
    run_case(check_behaviour)
