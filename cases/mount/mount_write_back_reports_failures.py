"""With `--write-back`, a lost write must fail each sync, close and rename, so that it never replaces a good file.

Promise: FS25. Kind: ordinary fault. The pool is paused for longer than the mount's timeout.
"""

import errno
import os
from functools import partial

from files_support import mount_container
from harness.process_faults import pause_servers
from support import assert_equal, retry_call, run_case


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def check_behaviour(pool):
    with mount_container(pool, "host", "--write-back", "--timeout", "5") as host:
        (host / "output").mkdir()
        (host / "restart").write_bytes(b"good")
        (host / "unrelated").touch()
        path = host / "output/restart.tmp"
        writers = [os.open(path, os.O_RDWR | os.O_CREAT) for _ in range(2)]
        reader = os.open(path, os.O_RDONLY)
        os.write(writers[0], b"synced")
        os.fsync(writers[0])
        with pause_servers(pool):
            os.write(writers[0], b" and lost")
            assert_equal(get_errno(os.close, writers[0]), errno.EIO, "the error of the close")
        retry_call(partial((host / "probe").write_bytes, b"probe"), "a write after the outage", 60)

        calls = {
            "read": (os.pread, writers[1], 100, 0),
            "write": (os.write, writers[1], b"later"),
            "fsync": (os.fsync, writers[1]),
            "close": (os.close, writers[1]),
            "rename": (os.rename, path, host / "restart"),
            "rename of the directory": (os.rename, host / "output", host / "complete"),
        }
        errors = {name: get_errno(*call) for name, call in calls.items()}
        assert_equal(errors, dict.fromkeys(calls, errno.EIO), "errors after the lost write")
        assert_equal((host / "restart").read_bytes(), b"good", "the previous file")
        assert_equal(os.pread(reader, 6, 0), b"synced", "the bytes of a read-only descriptor")
        (host / "unrelated").rename(host / "renamed")

        path.write_bytes(b"rewritten")
        path.rename(host / "restart")
        (host / "output").rename(host / "complete")
        assert_equal(os.pread(reader, 100, 0), b"rewritten", "the file after its truncation")
        os.close(reader)
    return "each call reports the loss, until the file is rewritten"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
